package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// truncateLog loses the slots after state, so that the log continues from there with another history.
func (g *generatedLog) truncateLog(state *repostate.State) {
	g.loseSlotRange(state.Slot+1, g.state.Slot)
	g.state, g.records = state, g.records[:state.Slot]
}

func TestRepairIgnoresTheTailOfALostHistory(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		common, lost := g.state, []repostate.Proposal{g.uploadCommit("a"), g.uploadCommit("b")}
		g.writeSlot(g.storeUpload(repostate.Operation{Fence: &repostate.Fence{}}))
		g.writeSlot(lost...)
		(&fixture{t: t, store: g.store}).storeTail(3)
		g.truncateLog(common)
		g.loseUpload(lost[0])
		g.loseUpload(lost[1])
		g.commitToBranches("acknowledged", "later")
		g.loseSlotRange(2, 2)
		g.requireOriginalContent()
	})
}

func TestRepairKeepsAnUnverifiedVerdictThatALaterWriterWouldResolve(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.commitToBranches("main")
		protect := func(branch string) repostate.Proposal {
			return g.storeUpload(repostate.Operation{ValidatedAt: g.state.Slot, Configure: &repostate.Configure{Protect: []string{"refs/heads/" + branch}}})
		}
		first, second := protect("a"), protect("b")
		g.writeSlot(first)
		g.state = new(repostate.State).ApplyCheckpoint(g.state.NewCheckpoint(0)) // This writer knows no earlier slot.
		g.writeSlot(second)
		require.Equal(t, repostate.Unverified, g.records[2].Decisions[0].Verdict.Code)
		g.writeSlot(protect("b"))
		g.writeCheckpoint()
		g.loseSlotRange(3, 3)
		g.requireOriginalContent()
	})
}

func TestRepairFindsAPushThatNeedsObjectsOfALostUpload(t *testing.T) {
	runOnFixture(t, "another branch has the parent", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		parent := maintenancetest.NewCommit("parent")
		lost := f.Push(project, "parent", maintenancetest.Commit{}, parent)
		dependent := f.Push(project, "child", maintenancetest.Commit{}, maintenancetest.NewCommit("child", parent))
		f.pushCommits(1)
		f.loseSlots(2, 3)
		checkClosure := func() error {
			plan, err := f.planRepair()
			require.NoError(t, err)
			cold := maintenancetest.StartInstance(t, f.store).Node
			return plan.CheckClosure(t.Context(), verify.Options{Store: f.store, Logs: cold.Logs, Objects: cold.Objects})
		}
		require.NoError(t, checkClosure())

		require.NoError(t, f.store.Delete(t.Context(), lost.UploadKey))
		err := checkClosure()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
		require.ErrorContains(t, err, dependent.UploadKey)
		require.NotContains(t, strings.ToLower(err.Error()), "delete that upload", "it may be the only copy of an acknowledged push")
	})
}

func TestRepairOmitsAnUploadOfALostHistory(t *testing.T) {
	runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
		g.commitToBranches("main", "first")
		foreign := g.newCommit(g.state, "child")
		foreign.Position = &repostate.Position{Slot: g.state.Slot, Hash: repostate.SlotHash{8}}
		g.storeUpload(foreign)
		g.commitToBranches("second", "third")
		g.loseSlotRange(3, 3)
		g.requireOriginalContent()
	})
}
