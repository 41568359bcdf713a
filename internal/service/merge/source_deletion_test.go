package merge_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// runPausedDeletions calls test for each pause between the merge of the branch 0 and the commit of its deletion.
func runPausedDeletions(t *testing.T, test func(t *testing.T, call pausedCall, base maintenancetest.Commit)) {
	history, pauseCount := newAgentHistory(1), 0
	buildRequest := func(instance *maintenancetest.Instance) merge.Request { return newDeletingRequest(instance, "0") }
	var base maintenancetest.Commit
	runPausedCalls(t, exportBranches(t, history.createRepository(t)), buildRequest, func(t *testing.T, call pausedCall) {
		if base.ID.IsZero() {
			base = readMain(call.other)
		}
		if readMain(call.other).ID == base.ID || readBranch(t, call.other, "0").ID.IsZero() {
			_, err := call.resume()
			require.NoError(t, err)
			return
		}
		pauseCount++
		test(t, call, base)
	})
	require.Positive(t, pauseCount)
}

func TestSourceIsKeptAfterARollbackOfItsMerge(t *testing.T) {
	runPausedDeletions(t, func(t *testing.T, call pausedCall, base maintenancetest.Commit) {
		call.other.Push(testRepository, "main", readMain(call.other), base)
		source := readBranch(t, call.other, "0")
		results, err := call.resume()
		require.NoError(t, err)
		assert.Equal(t, source, readBranch(t, call.other, "0"))
		assert.Equal(t, source.ID.IsZero(), results[0].IsSourceDeleted)
	})
}

func TestSourceIsDeletedIfTheTargetStillHasItsMerge(t *testing.T) {
	runPausedDeletions(t, func(t *testing.T, call pausedCall, _ maintenancetest.Commit) {
		merged := readMain(call.other)
		mistake := maintenancetest.NewCommit("mistake", merged)
		call.other.Push(testRepository, "main", merged, mistake)
		call.other.Push(testRepository, "main", mistake, maintenancetest.NewCommit("correction", merged))
		configureRepository(call.other, repostate.Configure{Protect: []string{"refs/tags/*"}})
		results, err := call.resume()
		require.NoError(t, err)
		assert.True(t, results[0].IsSourceDeleted)
		assert.Zero(t, readBranch(t, call.other, "0"))
	})
}

func TestSourceThatBecomesProtectedIsKept(t *testing.T) {
	runPausedDeletions(t, func(t *testing.T, call pausedCall, _ maintenancetest.Commit) {
		configureRepository(call.other, repostate.Configure{Protect: []string{"refs/heads/0"}})
		results, err := call.resume()
		require.NoError(t, err)
		assert.Equal(t, readBranch(t, call.other, "0").ID.IsZero(), results[0].IsSourceDeleted)
	})
}

func TestSourceInARenamedRepositoryIsNotReportedAsDeleted(t *testing.T) {
	runPausedDeletions(t, func(t *testing.T, call pausedCall, _ maintenancetest.Commit) {
		_, err := call.other.Node.Admin.Rename(t.Context(), "admin", testRepository, "acme/renamed")
		require.NoError(t, err)
		results, err := call.resume()
		require.NoError(t, err)
		source, err := call.other.Open("acme/renamed").Log.Refs.GetRef(t.Context(), call.other.Sync("acme/renamed"), "refs/heads/0")
		require.NoError(t, err)
		assert.Equal(t, source.ID.IsZero(), results[0].IsSourceDeleted)
	})
}

func TestOppositeMergesKeepOneBranch(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		observer := maintenancetest.StartInstance(t, store)
		tip := readBranch(t, observer, "0")
		observer.Push(testRepository, "1", maintenancetest.Commit{}, tip)
		var calls sync.WaitGroup
		for target, source := range map[string]string{"0": "1", "1": "0"} {
			instance := maintenancetest.StartInstance(t, store)
			request := newDeletingRequest(instance, source)
			request.Ref = "refs/heads/" + target
			calls.Go(func() {
				results, err := sendRequest(t.Context(), instance, request)
				if assert.NoError(t, err) {
					assert.Equal(t, readBranch(t, observer, source).ID.IsZero(), results[0].IsSourceDeleted)
				}
			})
		}
		calls.Wait()
		assert.ElementsMatch(t, []maintenancetest.Commit{{}, tip}, []maintenancetest.Commit{readBranch(t, observer, "0"), readBranch(t, observer, "1")})
	})
}

func TestEventOfASourceDeletionListsOnlyTheSource(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		results := requireResults(t, instance, newDeletingRequest(instance, "0"))
		events := listUserEvents(t, instance, 1)
		require.Len(t, events, 2)
		assert.Equal(t, events[0].Slot, results[0].Slot)
		assert.Empty(t, events[1].Merges)
		require.Len(t, events[1].Updates, 1)
		assert.Equal(t, "refs/heads/0", events[1].Updates[0].Ref)
	})
}

func TestSlowDeletionFinishesBesideUpdatesOfItsTarget(t *testing.T) {
	t.Parallel()
	const branchCount = 60
	newStore := exportBranches(t, newAgentHistory(branchCount).createRepository(t))
	for name, startUpdates := range map[string]func(*testing.T, objstore.Store) (stop func()){
		"pushes": func(t *testing.T, store objstore.Store) func() { return startCommitter(t, store, 0) },
		"merges": func(t *testing.T, store objstore.Store) func() { return startMerger(t, store, 1, branchCount, false) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newStore(t)
				slow := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
						ctxtime.Sleep(ctx, 1500*time.Millisecond)
					}
					return send(ctx)
				}))
				defer startUpdates(t, store)()
				ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
				defer cancel()
				results, err := sendRequest(ctx, slow, newDeletingRequest(slow, "0"))
				require.NoError(t, err)
				assert.True(t, results[0].IsSourceDeleted)
			})
		})
	}
}

// startMerger squashes the branches from firstBranch to branchCount-1 into main, one call after another.
func startMerger(t *testing.T, store objstore.Store, firstBranch, branchCount int, statesOld bool) (stop func()) {
	instance := maintenancetest.StartInstance(t, store)
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for branch := firstBranch; !isStopped.Load() && assert.Less(t, branch, branchCount); branch++ {
			request := newRequest(instance, repostate.BySquash, strconv.Itoa(branch))
			if statesOld {
				request.Old = readMain(instance).ID
			}
			if _, err := sendRequest(t.Context(), instance, request); !statesOld {
				assert.NoError(t, err)
			}
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

func TestCopyKeepsASourceThatTheFirstCallKept(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for name, settings := range map[string][2]repostate.Configure{
		"protected":      {{Protect: []string{"refs/heads/0*"}}, {Unprotect: []string{"refs/heads/0*"}}},
		"default branch": {{Head: "refs/heads/0"}, {Head: mainRef}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, newStore(t))
				request := newDeletingRequest(instance, "0", "1")
				request.ID = 1
				configureRepository(instance, settings[0])
				first := requireResults(t, instance, request)
				require.Equal(t, []bool{false, true}, []bool{first[0].IsSourceDeleted, first[1].IsSourceDeleted})
				configureRepository(instance, settings[1])
				assert.Equal(t, first, requireResults(t, instance, request))
				assert.NotZero(t, readBranch(t, instance, "0"))
			})
		})
	}
}
