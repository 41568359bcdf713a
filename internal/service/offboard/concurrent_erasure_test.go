package offboard_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/offboard"
)

// The sync of the push applies the erasure, so its Log is the one that has cached the earlier slots.
func TestPushThatAppliesTheErasureStoresNoErasedSlot(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		eraser := maintenancetest.StartInstance(t, store)
		repo := server.Open(erasedName)
		require.Empty(t, purgeNamespace(t, eraser, false))
		_, err := repo.Log.Submit(t.Context(), repostate.Operation{Actor: personalText, Delete: &repostate.Delete{}}, nil)
		require.NoError(t, err)
		require.NoError(t, eraser.EraseLog(t.Context(), erasedName))

		result, err := ingest.NewService(ingest.Options{}).Push(t.Context(), repo, newBranchCreation("main", ""))
		require.NoError(t, err)
		require.Zero(t, result.Verdict)
		time.Sleep(time.Minute)
		requireNoPersonalText(t, store)
	})
}

func newBranchCreation(branch, idempotencyKey string) ingest.Request {
	commit := maintenancetest.NewCommit(branch)
	return ingest.Request{
		Actor: "tester", RequestID: repostate.NewRequestID("tester", idempotencyKey),
		Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, New: commit.ID}}, Pack: bytes.NewReader(commit.Pack),
	}
}

// The state holds the receipts of the last 64 pushes. Earlier ones are found in their slots.
func TestResentPushDoesNotRecreateAnErasedRepository(t *testing.T) {
	for _, laterPushCount := range []int{0, 63, 64, 70} {
		t.Run(fmt.Sprint(laterPushCount), func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				pushWithKey := func(instance *maintenancetest.Instance, branch string) (repolog.Result, error) {
					instance.Sync(erasedName)
					return ingest.NewService(ingest.Options{}).Push(t.Context(), instance.Open(erasedName), newBranchCreation(branch, branch))
				}
				for index := range 1 + laterPushCount {
					result, err := pushWithKey(server, fmt.Sprint(personalText, "-keyed-", index))
					require.NoError(t, err)
					require.Zero(t, result.Verdict)
				}
				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

				for _, instance := range []*maintenancetest.Instance{server, maintenancetest.StartInstance(t, store)} {
					_, err := pushWithKey(instance, personalText+"-keyed-0")
					require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
				}
				requireErased(t, store)
				result, err := pushWithKey(server, "main")
				require.NoError(t, err)
				require.Zero(t, result.Verdict)
				requireOneBranch(t, store)
			})
		})
	}
}

// The paused instance writes slot 8, so its requests include those of the tail and of a checkpoint.
func TestPushCanPauseAcrossAnErasureAtEveryRequest(t *testing.T) {
	for requestCount, isFinished := 0, false; !isFinished; requestCount++ {
		t.Run(fmt.Sprint(requestCount), func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				pushBranches(server, "branch", 3)
				pusher, done := maintenancetest.StartInstance(t, store), make(chan struct{})
				request := newBranchCreation("late", "")
				request.Precondition.ObservedSlot = &pusher.Sync(erasedName).Slot
				pause := pusher.PauseAfterRequests(requestCount)
				var result repolog.Result
				var err error
				go func() {
					defer close(done)
					result, err = ingest.NewService(ingest.Options{}).Push(t.Context(), pusher.Open(erasedName), request)
				}()
				select {
				case <-pause.Reached:
				case <-time.After(time.Minute):
					isFinished = true
					return
				}
				wasApplied := server.Sync(erasedName).Refs.Len() == 8
				require.Empty(t, purgeNamespace(t, server, true))
				pushBranch(server, erasedName, "main")
				pause.Resume()
				if <-done; err == nil {
					require.Equal(t, wasApplied, result.Verdict.IsAccepted())
				} else if wasApplied {
					require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
				}
				requireOneBranch(t, store)
				requireNoPersonalText(t, store)
			})
		})
	}
}

func TestErasureThatAnotherOneOvertakesSucceeds(t *testing.T) {
	for requestCount, isFinished := 0, false; !isFinished; requestCount++ {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			require.Empty(t, purgeNamespace(t, server, false))
			eraser, done := maintenancetest.StartInstance(t, store), make(chan struct{})
			pause := eraser.PauseAfterRequests(requestCount)
			var remainders []*offboard.Remainder
			var err error
			go func() {
				defer close(done)
				remainders, err = newPurger(eraser).EraseLogs(t.Context(), []reponame.Name{erasedName})
			}()
			select {
			case <-pause.Reached:
				require.Empty(t, eraseNamespace(t, store, "globex"))
				pause.Resume()
			case <-done:
				isFinished = true
			}
			<-done
			require.NoError(t, err)
			for _, remainder := range remainders {
				t.Errorf("after %d requests: %s", requestCount, remainder.Error)
			}
			requireErased(t, store)
		})
	}
}
