package repolog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestWrittenSlotsAreReadOnlyIfTheProfileMayLoseThem(t *testing.T) {
	for profile, expectsReads := range map[objstore.Profile]bool{objstore.AWSProfile: false, objstore.GenericProfile: true} {
		synctest.Test(t, func(t *testing.T) {
			var hasReadSlot atomic.Bool
			log := openLog(t, objstore.Intercept(objstore.WithProfile(objstore.NewMemory(), profile),
				func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					response, err := send(ctx)
					if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && request.Kind == objstore.KindGet && err == nil {
						hasReadSlot.Store(true)
					}
					return response, err
				}), Options{})
			for branch := range 5 {
				_, err := submitPush(t.Context(), log, newBranchUpdate(branch, object.ID{}, newID(branch)))
				require.NoError(t, err)
			}
			assert.Equal(t, expectsReads, hasReadSlot.Load(), profile.Name)
		})
	}
}
