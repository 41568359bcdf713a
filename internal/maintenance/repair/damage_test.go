package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// corruptKey inverts the byte at offset, and returns the former content.
func (f *fixture) corruptKey(key string, offset int) []byte {
	content, err := f.store.Get(f.t.Context(), key, objstore.Range{})
	require.NoError(f.t, err)
	corrupted := append([]byte(nil), content...)
	corrupted[offset] ^= 0xff
	require.NoError(f.t, f.store.Put(f.t.Context(), key, objstore.NewBody(corrupted)))
	return content
}

// checkPlanClosure requires a plan, and returns the result of its CheckClosure.
func (f *fixture) checkPlanClosure(preferredIDs ...string) error {
	plan, err := f.planRepair(preferredIDs...)
	require.NoError(f.t, err)
	node := maintenancetest.StartInstance(f.t, f.store).Node
	return plan.CheckClosure(f.t.Context(), verify.Options{Store: node.Store, Logs: node.Logs, Objects: node.Objects})
}

func TestRepairRebuildsDamagedSlots(t *testing.T) {
	for _, damagedSlots := range [][]uint64{{1}, {5}, {2, 3}, {2, 4, 5}} {
		runOnFixture(t, fmt.Sprint(damagedSlots), func(t *testing.T, f *fixture) {
			f.pushCommits(5)
			f.Stop()
			for _, slot := range damagedSlots {
				f.corruptKey(keys.GetSlotKey(project, slot), 20)
			}
			assert.Len(t, f.requireRepaired(len(damagedSlots)).Packs, 5)
		})
	}
}

func TestRepairKeepsADamagedSlotThatWasRestoredMeanwhile(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		f.Stop()
		key := keys.GetSlotKey(project, 2)
		original := f.corruptKey(key, 20)
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody(original)))
		require.ErrorIs(t, plan.Execute(t.Context()), objstore.ErrExists)
		assert.Equal(t, original, f.corruptKey(key, 20))
	})
}

func TestRepairRefusesToCommitADamagedUpload(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		f.Stop()
		f.loseSlots(2)
		f.corruptKey(f.uploadKeys[2], 30)
		err := f.checkPlanClosure()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
		require.ErrorContains(t, err, f.uploadKeys[2])
	})
}

func TestRepairAsksForAPreferenceIfABranchNeedsAnAmbiguousPush(t *testing.T) {
	runOnFixture(t, "main", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		f.abandonPush("main", f.commits[2])
		f.pushCommits(1)
		f.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic", f.commits[3]))
		f.removeDigest(4)
		f.loseSlots(3)
		err := f.checkPlanClosure()
		require.ErrorContains(t, err, "--prefer")
		require.NotContains(t, err.Error(), "--force")
		require.NoError(t, f.checkPlanClosure(f.commits[3].ID.String()))
	})
}

func TestRepairDiscardsTheCheckpointOfAConflictingOverwrite(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		state := g.state
		g.commitToBranches("main")
		g.writeCheckpoint()
		replacement := *g.records[1]
		replacement.WriterID++
		g.state, g.records = state, g.records[:1]
		g.commitToBranches("main", "main", "main", "main")
		g.storeRecord(&replacement)
		(&fixture{t: t, store: g.store}).discardHistory("discard slots 2 through 2")
		g.requireOriginalContent()
	})
}

func TestRepairReportsAForkWithADamagedLog(t *testing.T) {
	runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		g.writeSlot(g.storeUpload(repostate.Operation{ValidatedAt: 1, AddPin: &repostate.AddPin{Holder: "team/fork"}}))
		g.commitToBranches("main")
		g.loseSlotRange(2, 2)
		g.requireOriginalContent()
		g.putKey(keys.GetSlotKey("team/fork", 1), []byte("truncated"))
		g.requireAmbiguous()
	})
}

func TestRepairReplacesUnpinsWhoseUploadsWereCollected(t *testing.T) {
	for _, pinGroups := range [][][]uint64{{{2}}, {{2, 3}}, {{2}, {3}}} {
		runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
			g.commitToBranches("main")
			for _, holder := range []reponame.Name{"team/first", "team/second"} {
				g.writeSlot(g.storeUpload(repostate.Operation{ValidatedAt: 1, AddPin: &repostate.AddPin{Holder: holder}}))
				require.NoError(t, g.store.Delete(t.Context(), keys.GetSlotKey(holder, 1)))
			}
			for _, pinIDs := range pinGroups {
				unpin := g.storeUpload(repostate.Operation{Unpin: &repostate.Unpin{PinIDs: pinIDs}})
				g.writeSlot(unpin)
				g.loseUpload(unpin)
			}
			g.commitToBranches("main", "main")
			g.writeCheckpoint()
			g.loseSlotRange(4, 5)
			plan, err := g.planRepair()
			require.NoError(t, err)
			assert.Equal(t, g.state.Pins, g.applyPlan(plan).Pins)
			assert.Equal(t, len(pinGroups) > 1, plan.IsAmbiguous(), "one Unpin explains the checkpoint, so a second lost operation is unknown")
		})
	}
}

func TestRepairOmitsARepackWhoseOutputIsLost(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.commitToBranches("main", "main")
		repack := g.storeUpload(repostate.Operation{ValidatedAt: 2, Replace: repostate.NewReplace(g.state.Packs), Pack: &repostate.Pack{ObjectCount: 2}})
		g.writeSlot(repack, g.uploadCommit("main"))
		g.loseUpload(repack)
		g.commitToBranches("main")
		g.loseSlotRange(3, 3)
		assert.Len(t, g.applyPlan(g.requireOriginalContent()).Packs, 4)
	})
}

func TestRepairIgnoresTheTruncatedUploadOfAnAbandonedPush(t *testing.T) {
	runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		g.putKey(g.uploadKeys[g.uploadCommit("topic").UploadWindow.ID], []byte("PACK"))
		g.commitToBranches("main", "main")
		g.loseSlotRange(2, 2)
		g.requireOriginalContent()
	})
}

func TestCheckpointAfterADeletionDoesNotExplainAnEarlierSlot(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		lost := g.storeUpload(newUpdate(g.state, "topic", g.state.GetHeadID()))
		g.writeSlot(lost)
		g.loseUpload(lost)
		g.writeSlot(g.storeUpload(repostate.Operation{ValidatedAt: 2, Delete: &repostate.Delete{}}))
		require.False(t, g.state.Exists())
		g.writeCheckpoint()
		g.loseSlotRange(2, 2)
		g.requireAmbiguous()
	})
}

func TestRepairReportsALostOperationWhoseEffectACheckpointHides(t *testing.T) {
	runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		lost := g.storeUpload(repostate.Operation{ValidatedAt: 1, Configure: &repostate.Configure{Protect: []string{"refs/heads/main"}}})
		g.writeSlot(lost)
		g.loseUpload(lost)
		g.writeSlot(g.storeUpload(repostate.Operation{ValidatedAt: 2, Configure: &repostate.Configure{Unprotect: []string{"refs/heads/main"}}}))
		g.writeCheckpoint()
		g.loseSlotRange(2, 2)
		g.requireAmbiguous()
	})
}
