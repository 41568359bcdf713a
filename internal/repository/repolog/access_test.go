package repolog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestUploadIsNotSentAfterARevocation(t *testing.T) {
	errRevoked := errors.New("the token is revoked")
	for name, revokingKind := range map[string]objstore.Kind{"before the first attempt": objstore.KindList, "before a retry": objstore.KindPut} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := objstore.NewMemory()
				var isRevoked atomic.Bool
				log := openLog(t, new(objstore.Retrier).Wrap(objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if request.Kind == revokingKind && !isRevoked.Swap(true) {
						return objstore.Response{}, objstore.ErrTransient
					}
					return send(ctx)
				})), Options{})
				_, err := submitPush(WithAccessCheck(t.Context(), func(context.Context) error {
					if isRevoked.Load() {
						return errRevoked
					}
					return nil
				}), log, newBranchUpdate(1, object.ID{}, newID(1)))
				require.ErrorContains(t, err, errRevoked.Error())
				assert.Empty(t, listKeys(t, memory, keys.UploadsRoot))
				// A failed attempt may have stored the upload, so the error must then not read as a refusal.
				assert.Equal(t, revokingKind == objstore.KindPut, errors.Is(err, ErrOutcomeUnknown))
				assert.Equal(t, revokingKind != objstore.KindPut, errors.Is(err, errRevoked))
			})
		})
	}
}
