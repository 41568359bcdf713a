package merge_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func updateRef(t *testing.T, instance *maintenancetest.Instance, update repostate.RefUpdate) {
	pushUpdates(t, instance.Node, ingest.Request{Updates: []repostate.RefUpdate{update}})
}

// replaceSourceWithBlob makes the revision "0" name a blob.
func replaceSourceWithBlob(t *testing.T, instance *maintenancetest.Instance) (tag repostate.RefUpdate) {
	other := maintenancetest.NewCommit("other")
	instance.Push(testRepository, "other", maintenancetest.Commit{}, other)
	instance.Push(testRepository, "0", readBranch(t, instance, "0"), maintenancetest.Commit{})
	tag = repostate.RefUpdate{Name: "refs/tags/0", New: other.BlobID}
	updateRef(t, instance, tag)
	return tag
}

func TestCopyOfAnAppliedMergeGetsItsAnswer(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for name, change := range map[string]func(*testing.T, *maintenancetest.Instance){
		"no change":        func(*testing.T, *maintenancetest.Instance) {},
		"source is a blob": func(t *testing.T, instance *maintenancetest.Instance) { replaceSourceWithBlob(t, instance) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newStore(t)
				instance, cold := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
				first := requireResults(t, instance, newKeyedRequest(instance, repostate.BySquash))
				change(t, instance)
				assert.Equal(t, first, requireResults(t, cold, newKeyedRequest(cold, repostate.BySquash)))
			})
		})
	}
}

func TestCopyOfARejectedMergeGetsItsRejection(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for _, cause := range []string{"future slot", "source is a blob"} {
		t.Run(cause, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, newStore(t))
				request, source, base := newKeyedRequest(instance, repostate.BySquash), readBranch(t, instance, "0"), readMain(instance)
				var tag repostate.RefUpdate
				switch cause {
				case "future slot":
					request.Precondition = commit.AtSlot(2)
				case "source is a blob":
					tag = replaceSourceWithBlob(t, instance)
				}
				_, firstErr := sendRequest(t.Context(), instance, request)
				require.Error(t, firstErr)

				updateRef(t, instance, repostate.RefUpdate{Name: "refs/tags/0", Old: tag.New, New: source.ID})
				instance.Push(testRepository, "0", readBranch(t, instance, "0"), maintenancetest.Commit{})
				_, err := sendRequest(t.Context(), instance, request)
				assert.Equal(t, firstErr, err)
				assert.Equal(t, base, readMain(instance))
			})
		})
	}
}

func TestDryRunObeysTheObservedSlot(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		requireSquash(t, instance, "0")
		request := newKeyedRequest(instance, repostate.ByMergeCommit)
		request.IsDryRun = true
		_, err := sendRequest(t.Context(), instance, request)
		assert.Equal(t, repostate.Stale, getVerdictCode(err))
	})
}

func TestForbiddenDeletionOfASourceLeavesTheKeyUnused(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		instance, errForbidden := maintenancetest.StartInstance(t, newStore(t)), errors.New("forbidden")
		allowed := newDeletingRequest(instance, "0")
		allowed.ID, allowed.Method = 1, repostate.ByFastForward
		forbidden := allowed
		forbidden.AuthorizeDeletion = func(string) error { return errForbidden }
		slot := instance.Sync(testRepository).Slot
		_, err := sendRequest(t.Context(), instance, forbidden)
		require.ErrorIs(t, err, errForbidden)
		assert.ErrorContains(t, err, "refs/heads/0")
		_, copyErr := sendRequest(t.Context(), instance, forbidden)
		assert.Equal(t, err, copyErr)
		assert.Equal(t, slot, instance.Sync(testRepository).Slot)

		sourceChanges["advanced"].applyChange(t, instance, testRepository)
		result := requireResults(t, instance, allowed)[0]
		assert.Equal(t, readBranch(t, instance, "descendant").ID, result.Tip)
		assert.True(t, result.IsSourceDeleted)
		_, err = sendRequest(t.Context(), instance, forbidden)
		assert.ErrorIs(t, err, errForbidden, "a copy")
	})
}
