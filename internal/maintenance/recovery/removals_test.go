package recovery_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var secretCommit = maintenancetest.NewCommit("secret")

// purgeWithoutDeletions purges web, and then stores the deleted keys again, as a replica that does not replicate deletions keeps them.
func (f *fixture) purgeWithoutDeletions(request purge.Request) {
	contents := f.readBucket()
	_, err := f.PurgeStore(f.t.Context(), web, request, maintenance.Observer{})
	require.NoError(f.t, err)
	for key, content := range contents {
		if keys.IsContentKey(key) || strings.HasPrefix(key, keys.LFSRoot) {
			require.NoError(f.t, f.store.Put(f.t.Context(), key, objstore.NewBody(content)))
		}
	}
}

// pushUnreachableSecret pushes the blob of secretCommit to main, and then rewrites main without it.
func (f *fixture) pushUnreachableSecret() {
	f.Push(web, "main", maintenancetest.Commit{}, maintenancetest.NewCommitWithFiles(map[string]string{"kept": "kept", "secret": "secret"}))
	f.Push(web, "main", maintenancetest.Commit{ID: f.Sync(web).GetHeadID()}, maintenancetest.NewCommitWithFiles(map[string]string{"kept": "kept"}))
}

// findSlot returns the first slot of web with an operation of kind.
func (f *fixture) findSlot(kind string) uint64 {
	for record, err := range f.Open(web).Log.History.ReadRecords(f.t.Context(), 1, f.Sync(web).Slot) {
		require.NoError(f.t, err)
		if slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return decision.Operation.GetKind() == kind }) {
			return record.Slot
		}
	}
	require.FailNow(f.t, "no slot has an operation of kind "+kind)
	return 0
}

// recoverRemovals recovers the bucket, and returns the undone removals of web and their distinct kinds.
func (f *fixture) recoverRemovals() (removals []recovery.Removal, kinds []recovery.RemovalKind) {
	f.Stop()
	for _, report := range maintenancetest.RequireRecover(f.t, f.store, recovery.Options{DiscardsMissingLogs: true}) {
		require.Empty(f.t, report.Damage)
		removals = append(removals, report.UndoneRemovals...)
	}
	for _, removal := range removals {
		kinds = append(kinds, removal.Kind)
	}
	f.Instance = maintenancetest.StartInstance(f.t, f.store)
	return removals, slices.Compact(slices.Sorted(slices.Values(kinds)))
}

func TestReportNamesAnUndonePruning(t *testing.T) {
	runWithFixture(t, "rollback", func(t *testing.T, f *fixture) {
		f.pushUnreachableSecret()
		missingKey := f.pushBranch(web, "missing")
		f.purgeWithoutDeletions(purge.Request{})
		require.False(t, f.HasObject(web, secretCommit.BlobID))
		f.deleteKeys(missingKey, keys.PacksRoot)

		_, kinds := f.recoverRemovals()

		require.True(t, f.HasObject(web, secretCommit.BlobID))
		require.Equal(t, []recovery.RemovalKind{recovery.Pruning}, kinds)
	})
	runWithFixture(t, "pruned pack substituted for a later output", func(t *testing.T, f *fixture) {
		f.pushUnreachableSecret()
		f.purgeWithoutDeletions(purge.Request{})
		condemnSlot, repackSlot := f.findSlot("condemn"), f.findSlot("replace")
		f.removeUnprovenEnd(web, repackSlot+1)
		f.deleteKeys(keys.PacksRoot)

		removals, _ := f.recoverRemovals()

		require.True(t, f.HasObject(web, secretCommit.BlobID))
		require.Greater(t, f.Sync(web).Slot, repackSlot)
		require.Len(t, removals, 1)
		require.Equal(t, condemnSlot, removals[0].Slot)
	})
	runWithFixture(t, "missing slots", func(t *testing.T, f *fixture) {
		f.pushUnreachableSecret()
		f.purgeWithoutDeletions(purge.Request{})
		f.removeSlots(web, f.findSlot("condemn"), f.findSlot("retire"))

		_, kinds := f.recoverRemovals()

		require.True(t, f.HasObject(web, secretCommit.BlobID))
		require.Contains(t, kinds, recovery.UnknownRemoval)
	})
	runWithFixture(t, "upload without its slot", func(t *testing.T, f *fixture) {
		packKey := f.pushBranch(web, "main")
		slot := f.Submit(web, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{packKey}}}).Slot
		f.removeSlots(web, slot, slot)

		removals, _ := f.recoverRemovals()

		require.Equal(t, []recovery.Removal{{Kind: recovery.Pruning, Slot: slot}}, removals)
	})
}

func TestReportNamesAnUndoneLFSRemoval(t *testing.T) {
	runWithFixture(t, "rollback", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		oid, missingKey := path.Base(f.addLFSObject(web)), f.pushBranch(web, "missing")
		oid = oid[len(oid)-2*object.SHA256.Size():]
		f.purgeWithoutDeletions(purge.Request{LFSObjectIDs: []object.ID{inventory.ParseLFSObjectID(oid)}, KeepsOtherObjects: true})
		f.deleteKeys(missingKey, keys.PacksRoot)

		removals, kinds := f.recoverRemovals()

		require.Len(t, slices.Collect(f.Sync(web).LFSObjects.All()), 1)
		require.Equal(t, []recovery.RemovalKind{recovery.LFSRemoval}, kinds)
		require.Equal(t, []string{oid}, removals[0].LFSObjects)
	})
}

func TestReportNamesTheUndonePurgeOfADeletedRepository(t *testing.T) {
	runWithFixture(t, "rollback", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "secret")
		deletedSlot := f.Submit(web, repostate.Operation{Delete: &repostate.Delete{}}).Slot
		missingKey := f.pushBranch(web, "missing")
		f.purgeWithoutDeletions(purge.Request{DeletionSlots: []uint64{deletedSlot}, KeepsOtherObjects: true})
		require.Empty(t, f.Sync(web).Pins)
		f.deleteKeys(missingKey, keys.PacksRoot)

		_, kinds := f.recoverRemovals()

		require.Len(t, f.Sync(web).Pins, 1)
		require.Equal(t, []recovery.RemovalKind{recovery.PinRelease}, kinds)
	})
}

func TestReportNamesAnUndoneErasure(t *testing.T) {
	runWithFixture(t, "only one replaced slot, after a gap", func(t *testing.T, f *fixture) {
		for _, branch := range []string{"main", "missing", "replaced", "last"} {
			f.pushBranch(web, branch)
		}
		erasure := f.Sync(web).EraseRecord(&repostate.SlotRecord{Slot: 3, Stamp: repostate.Stamp{Time: f.Sync(web).Time}}).Encode()
		f.replaceContent(keys.GetSlotKey(web, 3), func([]byte) []byte { return erasure })
		f.removeSlots(web, 2, 2)

		_, kinds := f.recoverRemovals()

		f.requireBranches(web, "main")
		require.Contains(t, kinds, recovery.Erasure)
	})
}

func TestReportOmitsAKeptPruning(t *testing.T) {
	runWithFixture(t, "rollback of a later push", func(t *testing.T, f *fixture) {
		f.pushUnreachableSecret()
		f.purgeWithoutDeletions(purge.Request{})
		f.deleteKeys(f.pushBranch(web, "missing"))

		removals, _ := f.recoverRemovals()

		require.False(t, f.HasObject(web, secretCommit.BlobID))
		require.Empty(t, removals)
	})
}
