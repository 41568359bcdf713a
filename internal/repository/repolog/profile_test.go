package repolog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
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

func TestFailedRequestCausesReadsOnlyIfTheProfileMayLoseWrites(t *testing.T) {
	for profile, expectsReads := range map[objstore.Profile]bool{objstore.AWSProfile: false, objstore.GenericProfile: true} {
		synctest.Test(t, func(t *testing.T) {
			var isArmed, hasReadSlot, hasReadPack atomic.Bool
			observed := objstore.Intercept(objstore.WithProfile(objstore.NewMemory(), profile),
				func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					response, err := send(ctx)
					if request.Kind == objstore.KindGet && err == nil && isArmed.Load() {
						_, isSlot := keys.ParseSlotKey(request.Key)
						_, isUpload := keys.ParseUploadKey(request.Key)
						hasReadSlot.CompareAndSwap(false, isSlot)
						hasReadPack.CompareAndSwap(false, isUpload)
					}
					return response, err
				})
			log := openLog(t, newRestartingStore(observed, func(request objstore.Request) bool { return isArmed.Load() && request.Kind == objstore.KindPut }, func() {}), Options{})
			createBranches(t, log, 1, 2)
			isArmed.Store(true)

			push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(3, object.ID{}, newID(3))}}
			result, err := log.Submit(t.Context(), repostate.Operation{Pack: &repostate.Pack{Size: 4}, Push: push}, objstore.NewBody([]byte("pack")))

			require.NoError(t, err)
			require.True(t, result.Verdict.IsAccepted())
			assert.Equal(t, expectsReads, hasReadSlot.Load(), profile.Name)
			assert.Equal(t, expectsReads, hasReadPack.Load(), profile.Name)
		})
	}
}

// One failed attempt is no interruption with this profile, but a request whose retry fails too is.
func TestRestoreDuringAnOutageIsDetectedWithTheProfileAWS(t *testing.T) {
	for _, isPush := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 3)
			var isUnavailable atomic.Bool
			failing := objstore.Intercept(objstore.WithProfile(memory, objstore.AWSProfile),
				func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if isUnavailable.Load() {
						return objstore.Response{}, objstore.ErrTransient
					}
					return send(ctx)
				})
			log := openLog(t, new(objstore.Retrier).Wrap(storetest.NewRecorder(failing, testLatency)), Options{})
			syncLog(t, log)
			isUnavailable.Store(true)
			require.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 3)))
			time.AfterFunc(20*testLatency, func() { isUnavailable.Store(false) })

			var err error
			if isPush {
				_, err = submitPush(t.Context(), log, newBranchUpdate(4, object.ID{}, newID(4)))
			} else {
				_, err = log.ReadState(t.Context(), Fresh)
			}

			require.ErrorContains(t, err, "lost slot 3", "isPush is %t", isPush)
			assert.NotContains(t, listKeys(t, memory, keys.LogRoot), keys.GetSlotKey(testRepository, 4))
		})
	}
}
