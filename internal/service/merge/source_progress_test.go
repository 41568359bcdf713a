package merge_test

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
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

func TestSourceThatIsReplacedByAStoredCommitDuringAReservationIsNotMerged(t *testing.T) {
	_, err := mergeWithSourceUpdates(t, func(instance *maintenancetest.Instance, name string, _, _ maintenancetest.Commit) maintenancetest.Commit {
		return storeChildCommit(instance, name, readMain(instance))
	})
	assert.Equal(t, repostate.Stale, getVerdictCode(err), err)
}

// See journal/bugs/merge-starves-while-source-fast-forwards.md.
func TestSourceWhoseLaterCommitIsAmendedDuringEveryUploadIsMerged(t *testing.T) {
	attemptCount, violation := mergeWithSourceUpdates(t, func(instance *maintenancetest.Instance, name string, merged, tip maintenancetest.Commit) maintenancetest.Commit {
		instance.Push(testRepository, "0", tip, maintenancetest.NewCommit("draft of "+name, merged))
		return maintenancetest.NewCommit(name, merged)
	})
	if violation == nil && attemptCount > sourceUpdateCount {
		violation = errors.New("the merge ended only after the last forced update")
	}
	knownbug.ExpectFailure(t, violation, "^the merge ended only after")
}
