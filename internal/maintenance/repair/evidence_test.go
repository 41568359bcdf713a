package repair_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func runOnGeneratedLog(t *testing.T, test func(t *testing.T, g *generatedLog)) {
	synctest.Test(t, func(t *testing.T) { test(t, newGeneratedLog(t)) })
}

func getNewID(proposal repostate.Proposal) object.ID { return proposal.Operation.Push.Updates[0].New }

func TestRepairKeepsSuccessivePushesAroundACheckpoint(t *testing.T) {
	runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
		g.commitToBranches("main", "topic")
		second := g.uploadCommit("topic")
		g.commitToBranches("a", "b")
		g.writeCheckpoint()
		g.writeSlot(second)
		g.commitToBranches("c")
		g.loseSlotRange(2, 5)
		g.requireOriginalContent()
	})
}

func TestRepairDoesNotTakeAFormerValueAsEvidenceOfARollback(t *testing.T) {
	runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
		first := g.uploadCommit("main")
		g.writeSlot(first)
		g.commitToBranches("main")
		rollback, acknowledged := g.storeUpload(newUpdate(g.state, "main", getNewID(first))), g.uploadCommit("main")
		g.writeSlot(acknowledged, rollback)
		g.commitToBranches("other")
		g.loseSlotRange(2, 3)
		g.requireAmbiguous()
		g.requireOriginalContent(getNewID(acknowledged).String())
	})
}

func TestRepairReportsAPushThatAnotherOperationMayHaveRejected(t *testing.T) {
	for _, cause := range []repostate.Operation{
		{Configure: &repostate.Configure{Protect: []string{"refs/heads/topic"}}},
		{Configure: &repostate.Configure{Head: "refs/heads/topic"}},
		{Freeze: &repostate.Freeze{Target: "team/renamed"}},
		{Delete: &repostate.Delete{}},
	} {
		runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
			g.commitToBranches("main", "topic")
			deletion := g.storeUpload(newUpdate(g.state, "topic", object.ID{}))
			time.Sleep(time.Second)
			cause.ValidatedAt = g.state.Slot
			g.writeSlot(g.storeUpload(cause), deletion)
			require.False(t, g.records[2].Decisions[1].Verdict.IsAccepted())
			g.writeSlot(g.storeUpload(repostate.Operation{Fence: &repostate.Fence{}}))
			g.loseSlotRange(3, 3)
			g.requireAmbiguous()
		})
	}
}

func TestRepairReplacesAFenceWhoseUploadWasCollected(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.commitToBranches("main", "main")
		fence := g.storeUpload(repostate.Operation{Fence: &repostate.Fence{Floor: 2}})
		g.writeSlot(fence)
		g.loseUpload(fence)
		g.commitToBranches("main", "main")
		g.writeCheckpoint()
		g.loseSlotRange(3, 4)
		state := g.applyPlan(g.requireOriginalContent())
		assert.Equal(t, []uint64{g.state.Sequence, g.state.Floor}, []uint64{state.Sequence, state.Floor})
	})
}

func TestRepairReportsALostUpload(t *testing.T) {
	t.Run("the only one of its slot", func(t *testing.T) {
		runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
			g.commitToBranches("main")
			lost := g.uploadCommit("topic")
			g.writeSlot(lost)
			g.commitToBranches("main", "main")
			g.loseUpload(lost)
			g.loseSlotRange(2, 3)
			g.requireAmbiguous()
		})
	})
	t.Run("the predecessor of a remaining one", func(t *testing.T) {
		runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
			lost := g.uploadCommit("topic")
			g.writeSlot(lost, g.uploadCommit("main"))
			g.commitToBranches("topic", "main")
			g.loseUpload(lost)
			g.loseSlotRange(1, 2)
			g.requireAmbiguous()
		})
	})
}

func TestRepairReportsALostUploadThatNothingRefersTo(t *testing.T) {
	for name, damageSlot := range map[string]func(g *generatedLog){
		"slot without a digest": func(g *generatedLog) {
			g.commitToBranches("main")
			g.loseSlotRange(2, 2)
		},
		"empty newest slot":     func(g *generatedLog) { g.putKey(keys.GetSlotKey(project, 2), nil) },
		"corrupted newest slot": func(g *generatedLog) { (&fixture{t: g.t, store: g.store}).corruptKey(keys.GetSlotKey(project, 2), 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
				g.hasDigests = name != "slot without a digest"
				g.commitToBranches("main")
				lost := g.uploadCommit("topic")
				g.writeSlot(g.uploadCommit("main"), lost)
				damageSlot(g)
				g.loseUpload(lost)
				plan, err := g.planRepair()
				require.NoError(g.t, err)
				assert.Equal(g.t, []uint64{2}, slices.Concat(plan.UnexplainedSlots, plan.UnprovenSlots))
			})
		})
	}
}

func TestDigestInTheDamagedNewestSlotProvesItsRepair(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.hasDigests = true
		g.commitToBranches("main", "main")
		g.writeSlot(g.uploadCommit("main"), g.uploadCommit("topic"))
		g.loseSlotRange(2, 2)
		(&fixture{t: t, store: g.store}).corruptKey(keys.GetSlotKey(project, 3), 20)
		assert.Empty(t, g.requireOriginalContent().UnprovenSlots)
	})
}

func TestRepairCopiesSlotsFromTheTail(t *testing.T) {
	writeRace := func(g *generatedLog) (winner repostate.Proposal) {
		g.commitToBranches("main")
		loser := g.uploadCommit("main")
		time.Sleep(time.Second)
		winner = g.uploadCommit("main")
		g.writeSlot(winner, loser)
		g.commitToBranches("a", "b")
		(&fixture{t: g.t, store: g.store}).storeTail(4)
		g.loseSlotRange(2, 2)
		return winner
	}
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		writeRace(g)
		require.NoError(t, g.requireOriginalContent().Execute(t.Context()))
		stored, err := g.store.Get(t.Context(), keys.GetSlotKey(project, 2), objstore.Range{})
		require.NoError(t, err)
		assert.Equal(t, g.records[1].Encode(), stored)
	})
	t.Run("unless a pack is lost", func(t *testing.T) {
		runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
			g.loseUpload(writeRace(g))
			g.requireAmbiguous()
		})
	})
	t.Run("unless it has another history", func(t *testing.T) {
		runOnGeneratedLog(t, func(_ *testing.T, g *generatedLog) {
			writeRace(g)
			g.records[2].WriterID++
			g.putKey(keys.GetSlotKey(project, 3), g.records[2].Encode())
			g.requireAmbiguous()
		})
	})
}

func TestRepairOfABurstEndsInBoundedTime(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("TEST_LONG is not set")
	}
	g := newGeneratedLog(t)
	var proposals []repostate.Proposal
	for slot := range 30 {
		for agent := range 50 {
			proposals = append(proposals, g.uploadCommit(fmt.Sprint("agent-", slot%6*50+agent)))
		}
		g.writeSlot(proposals[50*slot:]...)
	}
	g.writeCheckpoint()
	g.loseSlotRange(4, 23)
	g.requireOriginalContent()

	g.loseUpload(proposals[200])
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	logs := repolog.NewClient(g.store, repolog.Options{})
	defer logs.Close()
	_, err := repair.NewPlan(ctx, g.store, logs, project, nil)
	require.ErrorIs(t, err, repair.ErrUnrepairable)
}

func TestCheckpointOfTheLostOrderDoesNotChangeTheRepairedState(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		late := g.uploadCommit("topic")
		g.commitToBranches("main")
		g.writeSlot(late)
		g.commitToBranches("main")
		g.loseSlotRange(1, 2)
		require.NoError(t, g.requireOriginalContent().Execute(t.Context()))
		readState := func() []byte {
			return maintenancetest.StartInstance(t, g.store).Sync(project).NewCheckpoint(0).Encode()
		}
		expected := readState()
		(&fixture{t: t, store: g.store}).deleteCheckpoints()
		g.writeCheckpoint() // By an instance that has not read the reset yet.
		assert.Equal(t, expected, readState())
	})
}
