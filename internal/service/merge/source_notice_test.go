package merge_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// replaceForkBranch sets the branch 0 of testFork to next with the ingester of a server.
func replaceForkBranch(t *testing.T, instance *maintenancetest.Instance, previous, next maintenancetest.Commit) {
	request := ingest.Request{Updates: []repostate.RefUpdate{{Name: "refs/heads/0", Old: previous.ID, New: next.ID}}}
	if next.Pack != nil {
		request.Pack = bytes.NewReader(next.Pack)
	}
	result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(testFork), request)
	require.NoError(t, err)
	require.Zero(t, result.Verdict)
}

func withdrawForkBranch(t *testing.T, instance *maintenancetest.Instance) {
	replaceForkBranch(t, instance, readBranch(t, instance, "0"), maintenancetest.Commit{})
}

func listNotices(t *testing.T, store objstore.Store) []string {
	return maintenancetest.ListKeys(t, store, keys.GetDerivedKey(testFork, keys.MergeSourceNotice, ""))
}

func exportForkedHistory(t *testing.T) func(*testing.T) objstore.Store {
	newStore := exportWithdrawalHistory(t)
	return func(t *testing.T) objstore.Store {
		store := newStore(t)
		maintenancetest.StartInstance(t, store).Fork(testRepository, testFork)
		return store
	}
}

func newForkRequest(instance *maintenancetest.Instance) merge.Request {
	request := newRequest(instance, repostate.BySquash)
	request.Sources = []merge.Source{{Repository: instance.Open(testFork), Revision: "0"}}
	return request
}

func TestSourceThatItsForkDeletesDuringTheUploadIsNotMerged(t *testing.T) {
	assert.Equal(t, repostate.NotFound, getVerdictCode(runWithWithdrawnFork(t, isPackUpload, withdrawForkBranch)))
}

func TestNoSourceLandsAfterItsForkHasWithdrawnIt(t *testing.T) {
	t.Parallel()
	for name, withdraw := range map[string]func(*testing.T, *maintenancetest.Instance){
		"deleted branch": withdrawForkBranch,
		"rewritten branch": func(t *testing.T, instance *maintenancetest.Instance) {
			replaceForkBranch(t, instance, readBranch(t, instance, "0"), maintenancetest.Commit{ID: instance.Sync(testFork).GetHeadID()})
		},
		"deleted fork": func(t *testing.T, instance *maintenancetest.Instance) {
			_, err := instance.Node.Admin.Delete(t.Context(), "admin", testFork)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPausedCalls(t, exportForkedHistory(t), newForkRequest, func(t *testing.T, call pausedCall) {
				slot := call.other.Sync(testRepository).Slot
				withdraw(t, call.other)
				expectedMain := readMain(call.other)
				_, _ = call.resume()
				assert.Equal(t, expectedMain, readMain(call.other))
				for _, event := range listUserEvents(t, call.other, slot) {
					assert.Equal(t, mainRef, event.Updates[0].Ref)
				}
				assert.Empty(t, listNotices(t, call.other.Recorder))
				maintenancetest.RequireIntact(t, call.other.Recorder, testRepository)
			})
		})
	}
}

func TestUpdateThatKeepsTheSourceOfAForkCostsNoAttempt(t *testing.T) {
	newStore := exportForkedHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store, uploadCount := newStore(t), 0
		other := maintenancetest.StartInstance(t, store)
		merged := readBranch(t, other, "0")
		instance := startInstanceWithHook(t, store, isPackUpload, func() {
			if uploadCount++; uploadCount == 1 {
				draft := maintenancetest.NewCommit("draft", merged)
				replaceForkBranch(t, other, merged, draft)
				replaceForkBranch(t, other, draft, maintenancetest.NewCommit("amended", merged))
			}
		})
		assert.Equal(t, repostate.Merged, requireResults(t, instance, newForkRequest(instance))[0].Status)
		assert.Equal(t, 1, uploadCount)
	})
}

func TestNoticeOfAKilledAttemptIsCollected(t *testing.T) {
	newStore := exportForkedHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		ctx, cancel := context.WithCancel(t.Context())
		instance := startInstanceWithHook(t, store, isPackUpload, cancel)
		_, err := sendRequest(ctx, instance, newForkRequest(instance))
		require.Error(t, err)
		require.Len(t, listNotices(t, store), 1)
		time.Sleep(2 * maintenance.DefaultGrace)
		instance.RequireCollect(testFork, maintenance.Policy{})
		assert.Empty(t, listNotices(t, store))
	})
}

// startInstanceWithoutTarget returns an instance whose requests for the target repository fail.
func startInstanceWithoutTarget(t *testing.T, store objstore.Store) *maintenancetest.Instance {
	return maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if strings.Contains(request.Key, string(testRepository)+"/") && !strings.HasSuffix(request.Key, ".pack") { // The fork shares those.
			return objstore.Response{}, objstore.ErrUnavailable
		}
		return send(ctx)
	}))
}

func TestWithdrawalThatCannotStopAMergeIsAcknowledgedOnlyByACopyThatDoes(t *testing.T) {
	const requestID = 7
	for name, withdraw := range map[string]func(*testing.T, *maintenancetest.Instance, object.ID) error{
		"branch": func(t *testing.T, instance *maintenancetest.Instance, sourceID object.ID) error {
			request := ingest.Request{RequestID: requestID, Updates: []repostate.RefUpdate{{Name: "refs/heads/0", Old: sourceID}}}
			result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(testFork), request)
			assert.Zero(t, result.Verdict)
			return err
		},
		"repository": func(t *testing.T, instance *maintenancetest.Instance, _ object.ID) error {
			_, err := instance.Node.Admin.WithRequest(commit.Request{ID: requestID}).Delete(t.Context(), "admin", testFork)
			return err
		},
		"copy that fails its guard, as that of an API commit does": func(t *testing.T, instance *maintenancetest.Instance, sourceID object.ID) error {
			state, updates := instance.Sync(testFork), []repostate.RefUpdate{{Name: "refs/heads/0", Old: sourceID}}
			guard := repoadmin.CheckVerdict(testFork, state.EvaluateOperation(&repostate.Operation{ValidatedAt: state.Slot, Push: &repostate.Push{Updates: updates}}))
			if guard != nil {
				_, err := instance.Node.Admin.WithRequest(commit.Request{ID: requestID}).ConfirmRejection(t.Context(), "", testFork, updates, guard)
				return err
			}
			_, err := instance.Node.Ingester.Push(t.Context(), instance.Open(testFork), ingest.Request{RequestID: requestID, Updates: updates})
			return err
		},
		"delete_sources": func(t *testing.T, instance *maintenancetest.Instance, _ object.ID) error {
			request := newDeletingRequest(instance)
			request.ID, request.Sources = requestID, newForkRequest(instance).Sources
			_, err := instance.Node.Merger.MergeSources(t.Context(), instance.Open(testFork), request)
			return err
		},
	} {
		mergeErr := runWithWithdrawnFork(t, isPackUpload, func(t *testing.T, other *maintenancetest.Instance) {
			sourceID, startedAt := readBranch(t, other, "0").ID, time.Now()
			require.ErrorIs(t, withdraw(t, startInstanceWithoutTarget(t, other.Recorder), sourceID), repolog.ErrOutcomeUnknown, name)
			assert.Less(t, time.Since(startedAt), 15*time.Second, name)
			require.NoError(t, withdraw(t, other, sourceID), name)
		})
		assert.Equal(t, repostate.NotFound, getVerdictCode(mergeErr), name)
	}
}

func TestSourceThatExpiresDuringTheUploadIsNotMerged(t *testing.T) {
	err := runWithWithdrawnFork(t, isPackUpload, func(t *testing.T, instance *maintenancetest.Instance) {
		rule := repostate.RefRule{Pattern: "refs/heads/0", ExpireAfterSeconds: 60}
		instance.Submit(testFork, repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{rule}}})
		time.Sleep(5 * time.Minute)
		refCount := instance.Sync(testFork).Refs.Len()
		instance.RequireCollect(testFork, maintenance.Policy{Grace: time.Hour, Retention: time.Hour})
		require.Equal(t, refCount-1, instance.Sync(testFork).Refs.Len())
	})
	assert.Equal(t, repostate.NotFound, getVerdictCode(err))
}

// renameRepeatedly renames name renameCount times, and returns the last name.
func renameRepeatedly(t *testing.T, instance *maintenancetest.Instance, name reponame.Name, renameCount int) reponame.Name {
	for range renameCount {
		_, err := instance.Node.Admin.Rename(t.Context(), "admin", name, name+"x")
		require.NoError(t, err)
		name += "x"
	}
	return name
}

func TestSourceWhoseForkIsDeletedAfterTwoRenamesIsNotMerged(t *testing.T) {
	err := runWithWithdrawnFork(t, isPackUpload, func(t *testing.T, instance *maintenancetest.Instance) {
		_, err := instance.Node.Admin.Delete(t.Context(), "admin", renameRepeatedly(t, instance, testFork, 2))
		require.NoError(t, err)
	})
	assert.Equal(t, repostate.NotFound, getVerdictCode(err))
}

// The renames fence the first attempt, so the second starts under a name that is two renames old.
func TestAttemptAfterTwoRenamesOfItsForkMergesOnlyAKeptSource(t *testing.T) {
	newStore := exportForkedHistory(t)
	for deletesFork, expected := range map[bool]repostate.VerdictCode{false: repostate.Accepted, true: repostate.NotFound} {
		synctest.Test(t, func(t *testing.T) {
			store, name, uploadCount := newStore(t), reponame.Name(testFork), 0
			other := maintenancetest.StartInstance(t, store)
			instance := startInstanceWithHook(t, store, isPackUpload, func() {
				if uploadCount++; uploadCount == 1 {
					name = renameRepeatedly(t, other, name, 2)
				} else if uploadCount == 2 && deletesFork {
					_, err := other.Node.Admin.Delete(t.Context(), "admin", name)
					assert.NoError(t, err)
				}
			})
			_, err := sendRequest(t.Context(), instance, newForkRequest(instance))
			assert.Equal(t, deletesFork, err != nil, "error %v", err)
			assert.Equal(t, expected, getVerdictCode(err))
			assert.Empty(t, listNotices(t, store))
			assert.Empty(t, maintenancetest.ListKeys(t, store, keys.GetDerivedKey(name, keys.MergeSourceNotice, "")))
		})
	}
}

// expectWithdrawnSourceToLand takes the error of a merge call that should get NotFound.
func expectWithdrawnSourceToLand(t *testing.T, violation error) {
	if violation == nil {
		violation = errors.New("the deleted source was merged")
	} else if getVerdictCode(violation) == repostate.NotFound {
		violation = nil
	}
	knownbug.ExpectFailure(t, violation, "^the deleted source was merged")
}

func TestSourceThatItsForkWithdrawsUnderANewNameIsNotMerged(t *testing.T) {
	const renamedFork = "acme/renamed"
	for _, deletesFork := range []bool{false, true} {
		err := runWithWithdrawnFork(t, isPackUpload, func(t *testing.T, instance *maintenancetest.Instance) {
			_, err := instance.Node.Admin.Rename(t.Context(), "admin", testFork, renamedFork)
			require.NoError(t, err)
			if deletesFork {
				_, err = instance.Node.Admin.Delete(t.Context(), "admin", renamedFork)
			} else {
				updates := []repostate.RefUpdate{{Name: "refs/heads/0", Old: readBranch(t, instance, "0").ID}}
				_, err = instance.Node.Ingester.Push(t.Context(), instance.Open(renamedFork), ingest.Request{Updates: updates})
			}
			require.NoError(t, err)
		})
		assert.Equal(t, repostate.NotFound, getVerdictCode(err), "deletesFork %t", deletesFork)
	}
}

// The merge starts between the arrival of the withdrawal and its slot. See journal/bugs/merge-lands-withdrawn-source.md.
func TestSourceWhoseWithdrawalIsKilledAfterItsCommitIsNotMerged(t *testing.T) {
	newStore := exportForkedHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		reader := maintenancetest.StartInstance(t, store)
		merging, withdrawing := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		request := ingest.Request{Updates: []repostate.RefUpdate{{Name: "refs/heads/0", Old: readBranch(t, merging, "0").ID}}}
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		beforeCommit := withdrawing.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindPut })
		var withdrawal sync.WaitGroup
		defer withdrawal.Wait() // Its fence outlives ctx.
		withdrawal.Go(func() { _, _ = withdrawing.Node.Ingester.Push(ctx, withdrawing.Open(testFork), request) })
		<-beforeCommit.Reached
		beforeUpload, result := merging.PauseBefore(isPackUpload), make(chan error, 1)
		go func() {
			_, err := sendRequest(t.Context(), merging, newForkRequest(merging))
			result <- err
		}()
		<-beforeUpload.Reached
		beforeFence := withdrawing.PauseBefore(func(request objstore.Request) bool {
			return strings.Contains(request.Key, string(keys.MergeSourceNotice))
		})
		refCount := reader.Sync(testFork).Refs.Len()
		beforeCommit.Resume()
		<-beforeFence.Reached
		defer beforeFence.Resume()
		kill()
		require.Equal(t, refCount-1, reader.Sync(testFork).Refs.Len())
		beforeUpload.Resume()
		expectWithdrawnSourceToLand(t, <-result)
	})
}

func TestMergeFollowsARenamedForkWhoseNameIsReused(t *testing.T) {
	for withdrawsSource, expected := range map[bool]repostate.VerdictCode{false: repostate.Accepted, true: repostate.NotFound} {
		err := runWithWithdrawnFork(t, isPackUpload, func(t *testing.T, instance *maintenancetest.Instance) {
			name := renameRepeatedly(t, instance, testFork, 1)
			if !withdrawsSource {
				_, err := instance.Node.Admin.Create(t.Context(), "admin", testFork, repoadmin.CreateOptions{})
				require.NoError(t, err)
				return
			}
			instance.Fork(name, testFork) // It has the same branch.
			updates := []repostate.RefUpdate{{Name: "refs/heads/0", Old: readBranch(t, instance, "0").ID}}
			_, err := instance.Node.Ingester.Push(t.Context(), instance.Open(name), ingest.Request{Updates: updates})
			require.NoError(t, err)
		})
		assert.Equal(t, withdrawsSource, err != nil, "error %v", err)
		assert.Equal(t, expected, getVerdictCode(err))
	}
}

func TestSourceThatIsWithdrawnDuringACanceledRenameOfTheTargetIsNotMerged(t *testing.T) {
	err := runWithWithdrawnFork(t, isPackUpload, func(t *testing.T, instance *maintenancetest.Instance) {
		source := readBranch(t, instance, "0")
		instance.Submit(testRepository, repostate.Operation{Freeze: &repostate.Freeze{Target: "acme/taken"}})
		replaceForkBranch(t, instance, source, maintenancetest.Commit{})
		instance.Submit(testRepository, repostate.Operation{ValidatedAt: instance.Sync(testRepository).Slot, Freeze: &repostate.Freeze{}})
	})
	assert.Equal(t, repostate.NotFound, getVerdictCode(err))
}
