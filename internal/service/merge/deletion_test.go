package merge_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// createPackedFork is forkWithPointer with packs that a cold instance must read from the store.
func createPackedFork(t *testing.T, instance *maintenancetest.Instance, status repostate.MergeStatus) {
	forkWithPointer(t, instance, "model")
	if base := readMain(instance); status == repostate.Conflict {
		instance.Push(testRepository, "main", base, maintenancetest.NewCommit("conflicting", base))
	}
	purgeRepositories(instance)
}

func purgeRepositories(instance *maintenancetest.Instance) {
	for _, name := range []reponame.Name{testFork, testRepository} {
		instance.RequireCollect(name, maintenance.Policy{Exhaustive: true})
	}
}

// interruptMergeAtEveryStep calls interrupt before each store request of a merge from a fork, in separate runs.
// Each call must report its result, or change nothing and be rejected with one of expectedCodes.
func interruptMergeAtEveryStep(t *testing.T, interrupt func(*maintenancetest.Instance), expectedCodes ...repostate.VerdictCode) {
	for _, expectedStatus := range []repostate.MergeStatus{repostate.Merged, repostate.Conflict} {
		for requestCount, wasPaused := 1, true; wasPaused; requestCount++ {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				other, paused := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
				createPackedFork(t, other, expectedStatus)
				paused.Sync(testRepository)
				pause, done := paused.PauseAfterRequests(requestCount), make(chan struct{})
				var results []merge.Result
				var err error
				go func() {
					defer close(done)
					results, err = sendKeyedRequest(t, paused)
				}()
				select {
				case <-done:
					wasPaused = false
				case <-pause.Reached:
					time.Sleep(time.Second)
					interrupt(other)
				}
				pause.Resume()
				<-done
				logged, _ := readOutcomes(t, store)
				description := fmt.Sprintf("status %v, pause after %d requests: %v", expectedStatus, requestCount, err)
				if rejection, isRejected := errors.AsType[*repoadmin.RejectionError](err); isRejected {
					assert.Contains(t, expectedCodes, rejection.Verdict.Code, description)
					assert.Zero(t, logged["agent"], description)
				} else if assert.NoError(t, err, description) {
					assert.Equal(t, expectedStatus, results[0].Status, description)
				}
			})
		}
	}
}

func TestMergeFromAForkIsRejectedAfterADeletion(t *testing.T) {
	t.Parallel()
	for _, name := range []reponame.Name{testRepository, testFork} {
		for description, runNextStep := range map[string]func(*maintenancetest.Instance){
			"purged": purgeRepositories,
			"recreated": func(other *maintenancetest.Instance) {
				purgeRepositories(other)
				other.Push(name, "unrelated", maintenancetest.Commit{}, maintenancetest.NewCommit("unrelated"))
			},
		} {
			t.Run(string(name)+" "+description, func(t *testing.T) {
				t.Parallel()
				interruptMergeAtEveryStep(t, func(other *maintenancetest.Instance) {
					other.Submit(name, repostate.Operation{Delete: &repostate.Delete{}})
					runNextStep(other)
				}, repostate.Stale, repostate.NotFound)
			})
		}
	}
}

func TestMergeFromAForkSurvivesAPurgeAtEveryStep(t *testing.T) {
	t.Parallel()
	interruptMergeAtEveryStep(t, purgeRepositories)
}

func TestMergeOfAPurgedSourceIsRejected(t *testing.T) {
	t.Parallel()
	source := maintenancetest.NewCommit(formatPointer("model"), maintenancetest.NewCommit("base"))
	interruptMergeAtEveryStep(t, func(other *maintenancetest.Instance) {
		other.Push(testFork, "0", source, maintenancetest.Commit{})
		purgeRepositories(other)
	}, repostate.NotFound)
}

func TestMergeFromAForkSurvivesRepeatedPurges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		other := maintenancetest.StartInstance(t, store)
		createPackedFork(t, other, repostate.Merged)
		var uploadCount atomic.Int64
		instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) && uploadCount.Add(1) <= 12 {
				purgeRepositories(other)
			}
			return send(ctx)
		}))
		assert.NoError(t, mergeFork(t.Context(), instance))
		assert.Greater(t, uploadCount.Load(), int64(12))
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}

func TestCopyOfAConflictingMergeIsAnsweredAfterAPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		createPackedFork(t, instance, repostate.Conflict)
		for range 2 {
			if results, err := sendKeyedRequest(t, instance); assert.NoError(t, err) {
				assert.Equal(t, repostate.Conflict, results[0].Status)
				assert.NotZero(t, results[0].Conflict)
			}
			purgeRepositories(instance)
		}
	})
}

func TestQueuedMergeOfAPurgedBranchIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, base := objstore.NewMemory(), maintenancetest.NewCommit("base")
		other, paused, source := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("secret", base)
		other.Push(testRepository, "main", maintenancetest.Commit{}, base)
		other.Push(testRepository, "0", maintenancetest.Commit{}, source)
		purgeSource := sync.OnceFunc(func() {
			other.Push(testRepository, "0", source, maintenancetest.Commit{})
			other.RequireCollect(testRepository, maintenance.Policy{Exhaustive: true})
		})
		request := newRequest(paused, repostate.ByMergeCommit, "0")
		request.ID = 1
		request.CheckCredential = func(context.Context, string, repostate.MergeCredential) error { // It first runs between the resolution and the queue.
			purgeSource()
			return nil
		}
		for range 2 {
			_, err := sendRequest(t.Context(), paused, request)
			assert.ErrorContains(t, err, source.ID.String()+" was pruned")
			assert.NotErrorIs(t, err, repolog.ErrOutcomeUnknown)
		}
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}
