package merge_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// getVerdictCode returns Accepted unless err is a rejection.
func getVerdictCode(err error) repostate.VerdictCode {
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found {
		return rejection.Verdict.Code
	}
	return repostate.Accepted
}

// exportWithdrawalHistory has the branch 0, which adds the files "feature" and "debug", and two later versions without "debug".
func exportWithdrawalHistory(t *testing.T) func(*testing.T) objstore.Store {
	history := newAgentHistory(0)
	history.addCommit("0", files{"shared": "base", "feature": "work", "debug": "on"}, "main")
	history.addCommit("amended", files{"shared": "base", "feature": "work"}, "main")
	history.addCommit("descendant", files{"shared": "base", "feature": "work"}, "0")
	history.addCommit("1", files{"shared": "base", "other": "work"}, "main")
	return exportBranches(t, history.createRepository(t))
}

// newKeyedRequest merges the branch 0 with an idempotency key and a stated slot.
func newKeyedRequest(instance *maintenancetest.Instance, method repostate.MergeMethod) merge.Request {
	request := newRequest(instance, method, "0")
	request.ID, request.Precondition = 1, commit.AtSlot(1)
	return request
}

// isRequestUpload matches the first write of a call that has resolved its local sources, and would change the ref.
func isRequestUpload(request objstore.Request) bool {
	return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.GetDerivedKey(testRepository, keys.MergeRequest, ""))
}

func hasStoredRequest(t *testing.T, instance *maintenancetest.Instance) bool {
	return len(maintenancetest.ListKeys(t, instance.Recorder, keys.GetDerivedKey(testRepository, keys.MergeRequest, ""))) > 0
}

func TestReplacedSourceIsNotMergedAfterItsReplacement(t *testing.T) {
	t.Parallel()
	newStore := exportWithdrawalHistory(t)
	buildRequest := func(instance *maintenancetest.Instance) merge.Request {
		return newKeyedRequest(instance, repostate.BySquash)
	}
	for _, replacement := range []string{"amended", "descendant"} {
		t.Run(replacement, func(t *testing.T) {
			rejectionCount := 0
			runPausedCalls(t, newStore, buildRequest, func(t *testing.T, call pausedCall) {
				call.other.Push(testRepository, "0", readBranch(t, call.other, "0"), readBranch(t, call.other, replacement))
				request := newRequest(call.other, repostate.BySquash, "0")
				request.Old = readMain(call.other).ID // This call serves no other request.
				if results, err := sendRequest(t.Context(), call.other, request); err != nil || results[0].Status != repostate.Merged {
					_, err := call.resume() // The paused call came first.
					require.NoError(t, err)
					return
				}
				requireSquash(t, call.other, "1")
				expectedMain := readMain(call.other)
				_, err := call.resume()
				assert.Equal(t, repostate.Stale, getVerdictCode(err), err)
				assert.Equal(t, expectedMain, readMain(call.other))
				_, copyErr := sendRequest(t.Context(), call.other, buildRequest(call.other))
				assert.Equal(t, err, copyErr)
				rejectionCount++
			})
			assert.Positive(t, rejectionCount)
		})
	}
}

func TestMergeIsNotUpToDateAfterAConcurrentSquash(t *testing.T) {
	t.Parallel()
	newStore := exportWithdrawalHistory(t)
	for _, method := range []repostate.MergeMethod{repostate.ByMergeCommit, repostate.ByFastForward} {
		buildRequest := func(instance *maintenancetest.Instance) merge.Request { return newRequest(instance, method, "0") }
		runPausedCalls(t, newStore, buildRequest, func(t *testing.T, call pausedCall) {
			wasStored := hasStoredRequest(t, call.other)
			request := newRequest(call.other, repostate.BySquash, "0")
			request.Old = readMain(call.other).ID
			_, _ = sendRequest(t.Context(), call.other, request) // It is stale if the paused call comes first.
			if results, err := call.resume(); err == nil {
				assert.NotEqual(t, repostate.UpToDate, results[0].Status)
			} else if wasStored || !errors.Is(err, commit.ErrUnorderedChange) { // The squash may precede the first state of an unstored request.
				assert.Equal(t, repostate.Stale, getVerdictCode(err), err)
			}
		})
	}
}

func TestConcurrentSquashOfADeletedSourceIsUpToDate(t *testing.T) {
	t.Parallel()
	buildRequest := func(instance *maintenancetest.Instance) merge.Request {
		request := newDeletingRequest(instance, "0")
		request.ID = 1
		return request
	}
	runPausedCalls(t, exportWithdrawalHistory(t), buildRequest, func(t *testing.T, call pausedCall) {
		isResolved := hasStoredRequest(t, call.other) || call.other.Sync(testRepository).FindRequestKey(1) != 0
		request := newDeletingRequest(call.other, "0")
		request.Old = readMain(call.other).ID
		_, _ = sendRequest(t.Context(), call.other, request)
		if results, err := call.resume(); isResolved {
			require.NoError(t, err)
			assert.True(t, results[0].IsSourceDeleted)
		}
	})
}

func TestDeletedSourceIsNotMerged(t *testing.T) {
	rejectionCount := 0
	buildRequest := func(instance *maintenancetest.Instance) merge.Request {
		return newRequest(instance, repostate.BySquash, "1", "0")
	}
	runPausedCalls(t, exportWithdrawalHistory(t), buildRequest, func(t *testing.T, call pausedCall) {
		base := readMain(call.other)
		call.other.Push(testRepository, "0", readBranch(t, call.other, "0"), maintenancetest.Commit{})
		expectedMain := readMain(call.other)
		_, err := call.resume()
		assert.Equal(t, expectedMain, readMain(call.other))
		if err != nil && assert.Equal(t, repostate.NotFound, getVerdictCode(err), err) {
			assert.Equal(t, base, readMain(call.other))
			rejectionCount++
		}
	})
	assert.Positive(t, rejectionCount)
}

func TestSourceThatGetsAnotherCommitIsMerged(t *testing.T) {
	buildRequest := func(instance *maintenancetest.Instance) merge.Request {
		return newRequest(instance, repostate.BySquash, "0")
	}
	runPausedCalls(t, exportWithdrawalHistory(t), buildRequest, func(t *testing.T, call pausedCall) {
		call.other.Push(testRepository, "0", readBranch(t, call.other, "0"), readBranch(t, call.other, "descendant"))
		results, err := call.resume()
		require.NoError(t, err)
		assert.Equal(t, repostate.Merged, results[0].Status)
	})
}

// runWithWithdrawnFork calls withdraw while a merge of the fork's branch 0 is paused before its first store request that matches.
func runWithWithdrawnFork(t *testing.T, matches func(objstore.Request) bool, withdraw func(*testing.T, *maintenancetest.Instance)) (mergeErr error) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		other.Fork(testRepository, testFork)
		pause, done := paused.PauseBefore(matches), make(chan struct{})
		go func() {
			defer close(done)
			_, mergeErr = sendKeyedRequest(t, paused)
		}()
		<-pause.Reached
		withdraw(t, other)
		pause.Resume()
		<-done
	})
	return mergeErr
}

func deleteForkBranch(t *testing.T, instance *maintenancetest.Instance) {
	instance.Push(testFork, "0", readBranch(t, instance, "0"), maintenancetest.Commit{})
}

func TestSourceThatItsForkWithdrawsIsNotMerged(t *testing.T) {
	for name, test := range map[string]struct {
		withdraw func(*testing.T, *maintenancetest.Instance)
		expected repostate.VerdictCode
	}{
		"deleted branch": {deleteForkBranch, repostate.NotFound},
		"deleted fork": {func(_ *testing.T, instance *maintenancetest.Instance) {
			instance.Submit(testFork, repostate.Operation{Delete: &repostate.Delete{}})
		}, repostate.NotFound},
		"rewritten branch": {func(t *testing.T, instance *maintenancetest.Instance) {
			instance.Push(testFork, "0", readBranch(t, instance, "0"), readBranch(t, instance, "amended"))
		}, repostate.Stale},
		"renamed fork": {func(t *testing.T, instance *maintenancetest.Instance) {
			_, err := instance.Node.Admin.Rename(t.Context(), "admin", testFork, "acme/renamed")
			require.NoError(t, err)
		}, repostate.Accepted},
	} {
		err := runWithWithdrawnFork(t, isRequestUpload, test.withdraw)
		assert.Equal(t, test.expected, getVerdictCode(err), name)
		assert.Equal(t, test.expected == repostate.Accepted, err == nil, name)
	}
}
