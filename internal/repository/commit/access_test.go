package commit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

func TestUploadIsNotSentAfterARevocation(t *testing.T) {
	errRevoked := errors.New("the token is revoked")
	for name, revokingKind := range map[string]objstore.Kind{"before the first attempt": objstore.KindList, "before a retry": objstore.KindPut} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := objstore.NewMemory()
				var isRevoked atomic.Bool
				committer := openCommitter(t, new(objstore.Retrier).Wrap(objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if request.Kind == revokingKind && !isRevoked.Swap(true) {
						return objstore.Response{}, objstore.ErrTransient
					}
					return send(ctx)
				})), repolog.Options{})
				_, err := committer.StartWrite(t.Context(), Request{CheckAccess: func(context.Context) error {
					if isRevoked.Load() {
						return errRevoked
					}
					return nil
				}}).CommitOperation(t.Context(), newPush(1, 1, 0, 1))
				require.ErrorContains(t, err, errRevoked.Error())
				page, listErr := memory.List(t.Context(), objstore.ListQuery{Prefix: keys.UploadsRoot})
				require.NoError(t, listErr)
				assert.Empty(t, page.Objects)
				// A failed attempt may have stored the upload, so the error must then not read as a refusal.
				assert.Equal(t, revokingKind == objstore.KindPut, errors.Is(err, repolog.ErrOutcomeUnknown))
				assert.Equal(t, revokingKind != objstore.KindPut, errors.Is(err, errRevoked))
			})
		})
	}
}
