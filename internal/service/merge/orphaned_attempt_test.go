package merge_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Both calls are canceled while the attempt for their requests checks the credential of the second one, which takes 20 s.
func TestAttemptOfCanceledCallsObeysLaterChanges(t *testing.T) {
	type fixture struct {
		builder, other *maintenancetest.Instance
		isRevoked      atomic.Bool
	}
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for name, test := range map[string]struct {
		applyChange         func(*testing.T, *fixture)
		expectedMergedCount int
	}{
		"no change":               {func(*testing.T, *fixture) {}, 2},
		"a credential is revoked": {func(_ *testing.T, f *fixture) { f.isRevoked.Store(true) }, 0},
		"the instance stops":      {func(_ *testing.T, f *fixture) { f.builder.Stop() }, 0},
		"a source is deleted": {func(t *testing.T, f *fixture) {
			f.other.Push(testRepository, "1", readBranch(t, f.other, "1"), maintenancetest.Commit{})
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const callTimeout, checkDuration = time.Second, 20 * time.Second
				memory := newStore(t)
				store := storetest.NewRecorder(memory, 10*time.Millisecond)
				f := &fixture{builder: maintenancetest.StartInstance(t, store), other: maintenancetest.StartInstance(t, store)}
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				var checkCount atomic.Int64
				var calls sync.WaitGroup
				startedAt := time.Now()
				for _, branch := range []string{"0", "1"} {
					request := newRequest(f.builder, repostate.BySquash, branch)
					if request.Actor = branch; branch == "0" {
						request.CheckCredential = func(ctx context.Context, actor string, _ repostate.MergeCredential) error {
							if actor == "1" && checkCount.Add(1) == 2 {
								ctxtime.Sleep(ctx, checkDuration)
							}
							if actor == "1" && f.isRevoked.Load() {
								return errors.New("the credential is revoked")
							}
							return ctx.Err()
						}
					}
					calls.Go(func() {
						if _, err := sendRequest(ctx, f.builder, request); err != nil && test.expectedMergedCount == 0 {
							assert.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
						}
					})
					time.Sleep(time.Millisecond)
				}
				time.Sleep(callTimeout + callTimeout/2)
				require.EqualValues(t, 2, checkCount.Load())
				test.applyChange(t, f)
				calls.Wait()
				assert.Less(t, time.Since(startedAt), checkDuration+time.Second)
				resultByActor, _ := readOutcomes(t, memory)
				assert.Len(t, resultByActor, test.expectedMergedCount)
			})
		})
	}
}
