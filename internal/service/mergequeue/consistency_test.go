package mergequeue_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// requireQueueDrains requires that the refs under refs/merge-queue/ are those of the open entries, and that each of those lands once it passes.
func requireQueueDrains(t *testing.T, store objstore.Store) {
	s := startServer(t, store)
	require.NoError(t, s.Node.Queues.AdvanceQueues(t.Context(), s.Open(s.name)))
	var ids []string
	for _, entry := range s.Sync(s.name).GetQueue(mainRef).Entries {
		require.Equal(t, []object.ID{entry.GetSourceRefID(), entry.Candidate}, []object.ID{s.readRef(entry.ID.GetSourceRef()), s.readRef(entry.ID.GetCandidateRef())})
		ids = append(ids, entry.ID.String())
	}
	for _, id := range ids {
		if s.getEntry(id).State == "testing" {
			s.reportCandidates("success", id)
		}
		require.Equal(t, "merged", s.getEntry(id).State)
	}
	for ref := range s.Sync(s.name).MustViewRefs().All() {
		require.NotContains(t, ref.Name, repostate.QueueRefPrefix)
	}
	maintenancetest.RequireIntact(t, store, s.name)
}

// runWithEachSlotLost calls test after the loss of each slot of queueThreeBranches that follows the rule, and of its copy in the tail.
// Its upload is lost too, unless that has objects.
func runWithEachSlotLost(t *testing.T, losesCheckpoints bool, test func(*testing.T, objstore.Store)) {
	for lostSlot, lastSlot := uint64(3), uint64(4); lostSlot < lastSlot && !t.Failed(); lostSlot++ {
		runWithQueue(t, func(t *testing.T, s *server) {
			t.Logf("lost slot %d", lostSlot)
			s.queueThreeBranches()
			lastSlot = s.Sync(s.name).Slot
			record, err := s.Open(s.name).Log.History.ReadRecord(t.Context(), lostSlot)
			require.NoError(t, err)
			s.Stop()
			lostKeys := []string{keys.GetSlotKey(s.name, lostSlot), keys.GetTailKey(s.name)}
			for _, key := range maintenancetest.ListKeys(t, s.store, "") {
				upload, isUpload := keys.ParseUploadKey(key)
				_, isCheckpoint := keys.ParseCheckpointKey(key)
				if isUpload && !upload.HasPack && repostate.UploadID(upload.Hash[:]) == record.Decisions[0].ID || losesCheckpoints && (isCheckpoint || keys.IsLatestKey(key)) {
					lostKeys = append(lostKeys, key)
				}
			}
			require.NoError(t, s.store.Delete(t.Context(), lostKeys...))
			test(t, s.store)
		})
	}
}

func TestForcedRepairLeavesAQueueThatDrains(t *testing.T) {
	for _, losesCheckpoints := range []bool{false, true} {
		runWithEachSlotLost(t, losesCheckpoints, func(t *testing.T, store objstore.Store) {
			logs := startServer(t, store).Node.Logs
			plan, err := repair.NewPlan(t.Context(), store, logs, testRepository, nil)
			err = repair.OfferRollback(t.Context(), store, logs, testRepository, err)
			if rollback, isOffered := errors.AsType[*repair.RollbackError](err); isOffered {
				plan, err = rollback.Plan, nil
			} else if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost {
				plan, err = lost.Plan, nil
			}
			require.NoError(t, err)
			require.NoError(t, plan.Execute(t.Context()))
			requireQueueDrains(t, store)
		})
	}
}

func TestRecoveryOfACopyWithoutOneSlotLeavesAQueueThatDrains(t *testing.T) {
	runWithEachSlotLost(t, true, func(t *testing.T, store objstore.Store) {
		maintenancetest.RequireRecover(t, store, recovery.Options{MaxLag: time.Hour, DiscardsMissingLogs: true})
		requireQueueDrains(t, store)
	})
}

func TestPurgeNamesTheEntryThatHoldsTheObject(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		source := s.pushBranch("secret", "a")
		holder, later := s.addEntry(s.newRequest(source.ID.String())), s.queueBranch("b")
		s.Push(s.name, "secret", source, maintenancetest.Commit{})
		purge := func() error {
			_, err := startServer(t, s.store).Purge(t.Context(), s.name, []object.ID{source.BlobID}, maintenance.Observer{})
			return err
		}
		require.ErrorContains(t, purge(), repostate.QueueRefPrefix+holder)

		passedCandidate := s.getEntry(later).Candidate
		s.reportCandidates("success", later)
		s.reportCandidates("failure", holder)
		time.Sleep(settleTime)
		require.NotEqual(t, passedCandidate, s.getEntry(later).Candidate)
		require.NoError(t, purge())
		require.False(t, s.HasObject(s.name, source.BlobID))
		requireQueueDrains(t, s.store)
	})
}

func TestDirectPushOfACandidateDoesNotLandItsEntryAgain(t *testing.T) {
	for _, method := range []repostate.MergeMethod{repostate.ByMergeCommit, repostate.BySquash, repostate.ByRebase} {
		runWithQueue(t, func(t *testing.T, s *server) {
			blocker := s.queueBranch("blocker")
			s.pushBranch("a", "a")
			request := s.newRequest("a")
			request.Method = method
			id := s.addEntry(request)
			candidate, err := object.SHA1.ParseID(s.getEntry(id).Candidate)
			require.NoError(t, err)
			s.reportCandidates("success", id)
			s.Push(s.name, "main", newRootCommit(), maintenancetest.Commit{ID: candidate})
			time.Sleep(settleTime)
			require.Equal(t, []string{"merged", "merged"}, s.listStates(blocker, id), "method %d", method)
			require.Equal(t, candidate, s.readRef(mainRef), "method %d", method)
		})
	}
}
