package merge_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const sourceUpdateCount = 10

// sourceUpdateBuilder returns the next value of a source that is at tip, and whose commit in the request is merged.
type sourceUpdateBuilder func(instance *maintenancetest.Instance, name string, merged, tip maintenancetest.Commit) maintenancetest.Commit

// mergeWithSourceUpdates merges the branch 0, which is updated during each of the first sourceUpdateCount uploads. An upload takes 3 s.
func mergeWithSourceUpdates(t *testing.T, buildUpdate sourceUpdateBuilder) (attemptCount int64, mergeErr error) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other := maintenancetest.StartInstance(t, store)
		merged := readBranch(t, other, "0")
		var uploadCount atomic.Int64
		instance := startInstanceWithHook(t, store, isPackUpload, func() {
			if count := uploadCount.Add(1); count <= sourceUpdateCount {
				time.Sleep(3 * time.Second)
				next := buildUpdate(other, "update-"+strconv.FormatInt(count, 10), merged, readBranch(t, other, "0"))
				other.Push(testRepository, "0", readBranch(t, other, "0"), next)
			}
		})
		_, mergeErr = sendRequest(t.Context(), instance, newRequest(instance, repostate.BySquash, "0"))
		attemptCount = uploadCount.Load()
		maintenancetest.RequireIntact(t, store, testRepository)
	})
	return attemptCount, mergeErr
}

// storeChildCommit creates the branch name at a new child of parent, and returns that commit without a pack.
func storeChildCommit(instance *maintenancetest.Instance, name string, parent maintenancetest.Commit) maintenancetest.Commit {
	child := maintenancetest.NewCommit(name, parent)
	instance.Push(testRepository, name, maintenancetest.Commit{}, child)
	return maintenancetest.Commit{ID: child.ID}
}

func TestSourceThatIsFastForwardedOverStoredCommitsIsMerged(t *testing.T) {
	for name, buildUpdate := range map[string]sourceUpdateBuilder{
		"stored tip": func(instance *maintenancetest.Instance, name string, _, tip maintenancetest.Commit) maintenancetest.Commit {
			return storeChildCommit(instance, name, tip)
		},
		"stored parent": func(instance *maintenancetest.Instance, name string, _, tip maintenancetest.Commit) maintenancetest.Commit {
			return maintenancetest.NewCommit("pushed", storeChildCommit(instance, name, tip))
		},
	} {
		attemptCount, err := mergeWithSourceUpdates(t, buildUpdate)
		require.NoError(t, err, name)
		assert.LessOrEqual(t, attemptCount, int64(2), name)
	}
}

func TestSourceThatIsReplacedByAStoredCommitDuringALeaseIsNotMerged(t *testing.T) {
	_, err := mergeWithSourceUpdates(t, func(instance *maintenancetest.Instance, name string, _, _ maintenancetest.Commit) maintenancetest.Commit {
		return storeChildCommit(instance, name, readMain(instance))
	})
	assert.Equal(t, repostate.Stale, getVerdictCode(err), err)
}

// Each update keeps the merged commit, is no fast-forward, and follows the previous one within an upload of the merge.
func TestSourceWhoseLaterCommitIsAmendedDuringEveryUploadIsMerged(t *testing.T) {
	const uploadDuration, updateInterval = 3 * time.Second, 500 * time.Millisecond
	newStore := exportBranches(t, newAgentHistory(3).createRepository(t))
	for _, branches := range [][]string{{"0"}, {"0", "1", "2"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), sourceUpdateCount*uploadDuration)
			defer cancel()
			store := newStore(t)
			other, instance := maintenancetest.StartInstance(t, store), startInstanceWithHook(t, store, isPackUpload, func() { time.Sleep(uploadDuration) })
			var updating sync.WaitGroup
			for _, branch := range branches {
				merged := readBranch(t, other, branch)
				updating.Go(func() {
					for index, tip := 0, merged; ctxtime.Sleep(ctx, updateInterval); index++ {
						amended := maintenancetest.NewCommit(fmt.Sprint(branch, " draft ", index), merged)
						result, err := other.TryPush(t.Context(), testRepository, branch, tip, amended)
						assert.NoError(t, err)
						assert.Zero(t, result.Verdict)
						tip = amended
					}
				})
			}
			results, err := sendRequest(ctx, instance, newRequest(instance, repostate.BySquash, branches...))
			cancel()
			updating.Wait()
			require.NoError(t, err)
			assert.Equal(t, repostate.Merged, results[0].Status)
			assert.Empty(t, other.Sync(testRepository).RefLeases)
		})
	}
}
