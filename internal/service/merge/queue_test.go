package merge_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

const mainRef = "refs/heads/main"

// newAgentHistory has main, and the branches 0 to branchCount-1, which each add a file.
func newAgentHistory(branchCount int) *historyWriter {
	history := &historyWriter{}
	history.addCommit("main", files{"shared": "base"})
	for index := range branchCount {
		history.addCommit(strconv.Itoa(index), files{"shared": "base", fmt.Sprint("agents/", index): "work"}, "main")
	}
	return history
}

// squashBranch uses the method that a second application of the request would repeat.
func squashBranch(ctx context.Context, instance *maintenancetest.Instance, branch string) (merge.Result, error) {
	return squashBranchWith(ctx, (*merge.Service).MergeSources, instance, branch)
}

type mergeMethod func(*merge.Service, context.Context, *repository.Repository, merge.Request) ([]merge.Result, error)

func squashBranchWith(ctx context.Context, method mergeMethod, instance *maintenancetest.Instance, branch string) (merge.Result, error) {
	repo := instance.Open(testRepository)
	request := merge.Request{Actor: "agent-" + branch, Ref: mainRef, Method: repostate.BySquash, Sources: []merge.Source{{Repository: repo, Revision: branch}}}
	request.Credential = repostate.MergeCredential{IssuedAt: time.Now().Unix(), ExpiresAt: time.Now().Add(time.Hour).Unix()}
	results, err := method(instance.Node.Merger, ctx, repo, request)
	if err != nil {
		return merge.Result{}, err
	}
	return results[0], nil
}

// readOutcomes requires that the log decides each actor's request once, and returns those results and the number of batches.
func readOutcomes(t *testing.T, store objstore.Store) (resultByActor map[string]repostate.MergeResult, batchCount int) {
	instance := maintenancetest.StartInstance(t, store)
	resultByActor = map[string]repostate.MergeResult{}
	for record, err := range instance.Open(testRepository).Log.History.ReadRecords(t.Context(), 1, instance.Sync(testRepository).Slot) {
		require.NoError(t, err)
		for _, decision := range record.Decisions {
			if merges := decision.Operation.Merges; merges != nil && decision.Verdict.IsAccepted() {
				batchCount++
				for _, outcome := range merges.Outcomes {
					require.NotContains(t, resultByActor, outcome.Actor)
					resultByActor[outcome.Actor] = append(outcome.Results, repostate.MergeResult{})[0]
				}
			}
		}
	}
	return resultByActor, batchCount
}

func readMain(instance *maintenancetest.Instance) maintenancetest.Commit {
	return maintenancetest.Commit{ID: instance.Sync(testRepository).GetHeadID()}
}

func TestConcurrentCallsShareFewPushes(t *testing.T) {
	t.Parallel()
	const callCount, instanceCount = 300, 50
	newStore := exportBranches(t, newAgentHistory(callCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		var instances []*maintenancetest.Instance
		for range instanceCount {
			instances = append(instances, maintenancetest.StartInstance(t, store))
		}
		results := make([]merge.Result, callCount)
		var calls errgroup.Group
		for index := range callCount {
			calls.Go(func() (err error) {
				results[index], err = squashBranch(t.Context(), instances[index%instanceCount], strconv.Itoa(index))
				return err
			})
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, calls.Wait())
		logged, batchCount := readOutcomes(t, store)
		for index, result := range results {
			assert.Equal(t, repostate.Merged, result.Status)
			assert.Equal(t, logged[fmt.Sprint("agent-", index)], result.MergeResult)
		}
		assert.LessOrEqual(t, batchCount, 3)
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}

// runWithEachPause pauses the call for branch 0 before each of its store requests in turn. It
// calls interfere during the pause, and check with the call's answer.
func runWithEachPause(
	t *testing.T, history *historyWriter, method mergeMethod,
	interfere func(*testing.T, *maintenancetest.Instance), check func(*testing.T, objstore.Store, merge.Result, error),
) {
	newStore := exportBranches(t, history.createRepository(t))
	for requestCount, wasPaused := 0, true; wasPaused; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("pause after %d requests", requestCount)
			store := newStore(t)
			paused := maintenancetest.StartInstance(t, store)
			pause, done := paused.PauseAfterRequests(requestCount), make(chan struct{})
			var result merge.Result
			var err error
			go func() {
				defer close(done)
				result, err = squashBranchWith(t.Context(), method, paused, "0")
			}()
			select {
			case <-done:
				wasPaused = false
			case <-pause.Reached:
				time.Sleep(time.Second)
				interfere(t, maintenancetest.StartInstance(t, store))
				pause.Resume()
				<-done
				check(t, store, result, err)
			}
		})
	}
}

func requireSquash(t *testing.T, instance *maintenancetest.Instance, branch string) {
	result, err := squashBranch(t.Context(), instance, branch)
	require.NoError(t, err)
	require.Equal(t, repostate.Merged, result.Status)
}

func checkAnswerIsLogged(t *testing.T, store objstore.Store, result merge.Result, err error) {
	require.NoError(t, err)
	logged, _ := readOutcomes(t, store)
	require.Equal(t, logged["agent-0"], result.MergeResult)
}

func TestPausedCallDelaysNoOtherAndIsDecidedOnce(t *testing.T) {
	t.Parallel()
	runWithEachPause(t, newAgentHistory(3), (*merge.Service).MergeSources, func(t *testing.T, other *maintenancetest.Instance) {
		requireSquash(t, other, "1")
		requireSquash(t, other, "2")
	}, checkAnswerIsLogged)
}

func TestConflictIsDecidedOnceAlthoughTheRefDoesNotMove(t *testing.T) {
	history := &historyWriter{}
	history.addCommit("base", files{"shared": "base"})
	for _, branch := range []string{"main", "0", "1"} {
		history.addCommit(branch, files{"shared": branch}, "base")
	}
	runWithEachPause(t, history, (*merge.Service).QueueSources, func(t *testing.T, other *maintenancetest.Instance) {
		result, err := squashBranchWith(t.Context(), (*merge.Service).QueueSources, other, "1")
		require.NoError(t, err)
		require.Equal(t, []string{"shared"}, result.Paths)
	}, checkAnswerIsLogged)
}

func TestInvalidResultIsRefusedInTheLogAndDelaysNoOtherCall(t *testing.T) {
	t.Parallel()
	const settings = " \"a\"]\npath = a\nurl = "
	history := newAgentHistory(0)
	history.addCommit("base", files{".gitmodules": "[other" + settings + "x\n"})
	history.addCommit("main", files{".gitmodules": "[submodule" + settings + "x\n"}, "base")
	history.addCommit("0", files{".gitmodules": "[other" + settings + "-x\n"}, "base")
	history.addCommit("1", files{".gitmodules": "[other" + settings + "x\n", "file": "1"}, "base")
	runWithEachPause(t, history, (*merge.Service).MergeSources, func(t *testing.T, other *maintenancetest.Instance) {
		requireSquash(t, other, "1")
	}, func(t *testing.T, store objstore.Store, _ merge.Result, err error) {
		require.ErrorContains(t, err, "submodule url")
		require.NotErrorIs(t, err, repolog.ErrOutcomeUnknown)
		logged, _ := readOutcomes(t, store)
		require.Contains(t, logged, "agent-0")
	})
}

func TestRequestFromBeforeARollbackIsNotMergedAfterIt(t *testing.T) {
	t.Parallel()
	var base, expectedMain maintenancetest.Commit
	var wasStored bool
	rejectionCount := 0
	runWithEachPause(t, newAgentHistory(3), (*merge.Service).MergeSources, func(t *testing.T, other *maintenancetest.Instance) {
		wasStored = len(maintenancetest.ListKeys(t, other.Recorder, keys.GetDerivedKey(testRepository, keys.MergeRequest, ""))) > 0
		base.ID = cmp.Or(base.ID, readMain(other).ID)
		// The paused call's push may come first, so this one is repeated.
		for isAccepted := false; !isAccepted; {
			tip := readMain(other)
			result, err := other.TryPush(t.Context(), testRepository, "main", tip, maintenancetest.NewCommit("mistake", tip))
			require.NoError(t, err)
			isAccepted = result.Verdict.IsAccepted()
		}
		other.Push(testRepository, "main", readMain(other), base)
		requireSquash(t, other, "1")
		expectedMain = readMain(other)
	}, func(t *testing.T, store objstore.Store, result merge.Result, err error) {
		logged, _ := readOutcomes(t, store)
		require.Equal(t, expectedMain.ID, logged["agent-1"].Tip, "the call after the rollback merged another request")
		require.Equal(t, expectedMain, readMain(maintenancetest.StartInstance(t, store)))
		if _, isDecided := logged["agent-0"]; isDecided {
			checkAnswerIsLogged(t, store, result, err)
			return
		}
		if errors.Is(err, commit.ErrUnorderedChange) { // The rollback preceded the call's first state.
			require.False(t, wasStored)
			return
		}
		require.ErrorContains(t, err, "rewound")
		rejectionCount++
	})
	assert.Positive(t, rejectionCount)
}

func TestSourceThatConflictsOnlyDuringTheCallIsDecidedOnce(t *testing.T) {
	history := newAgentHistory(0)
	for _, branch := range []string{"0", "1", "2"} {
		history.addCommit(branch, files{"shared": branch}, "main")
	}
	conflictCount := 0
	runWithEachPause(t, history, (*merge.Service).MergeSources, func(t *testing.T, other *maintenancetest.Instance) {
		for _, branch := range []string{"1", "2"} {
			_, err := squashBranch(t.Context(), other, branch)
			require.NoError(t, err)
		}
	}, func(t *testing.T, store objstore.Store, result merge.Result, err error) {
		require.NoError(t, err)
		logged, _ := readOutcomes(t, store)
		expected, isLogged := logged["agent-0"]
		if !isLogged { // It conflicted on arrival.
			expected = repostate.MergeResult{Status: repostate.Conflict, Tip: logged["agent-1"].Tip}
		} else if expected.Status == repostate.Conflict {
			conflictCount++
		}
		require.Equal(t, expected, result.MergeResult)
	})
	assert.Positive(t, conflictCount)
}
