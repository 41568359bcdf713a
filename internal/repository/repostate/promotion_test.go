package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// newMachineWithPromotion returns a repository with the packs "main", "topic" and, promoted, "segment".
func newMachineWithPromotion(t *testing.T) *machine {
	t.Helper()
	machine := newMachineWithPacks(t, "main", "topic")
	machine.accept(Operation{Promote: &Promote{Commit: newID(1)}}, "segment")
	return machine
}

func listPromotedKeys(t *testing.T, state *State) []string {
	t.Helper()
	return listPackKeys(t, copyWithout(state.Packs, func(pack *Pack) bool { return !pack.IsPromoted }))
}

func TestPromotionNeedsTheDefaultBranchToKeepItsObjects(t *testing.T) {
	fastForward := newUpdate("main", 1, 2)
	fastForward.Ancestry = FastForward
	for name, test := range map[string]struct {
		operations            []Operation
		expectedCode          VerdictCode
		keepsTheLastPromotion bool
	}{
		"fast-forward":      {[]Operation{newPush(fastForward)}, Accepted, true},
		"branch deletion":   {[]Operation{newPush(newUpdate("topic", 1, 0))}, Accepted, true},
		"another promotion": {[]Operation{{Promote: &Promote{Commit: newID(1)}}}, Superseded, true},
		"rewind":            {[]Operation{newPush(newUpdate("main", 1, 2))}, Superseded, false},
		"pruning":           {[]Operation{{Condemn: &Condemn{Inputs: []string{"topic"}}}}, Superseded, false},
		"finished pruning":  {[]Operation{{Condemn: &Condemn{Inputs: []string{"topic"}}}, {Retire: &Retire{}}}, Revalidate, false},
		"rename":            {[]Operation{{Freeze: &Freeze{Target: "acme/new"}}}, Renamed, true},
		"reused name":       {[]Operation{{Delete: &Delete{}}, newPush(newUpdate("main", 0, 1))}, Revalidate, false},
	} {
		machine := newMachineWithPromotion(t)
		promotion := Operation{ValidatedAt: machine.state.Slot, Promote: &Promote{Commit: newID(1)}}
		for _, operation := range test.operations {
			machine.accept(operation, "")
		}
		assert.Equal(t, test.keepsTheLastPromotion, machine.state.GetPromotedCommit() == newID(1), name)
		assert.Equal(t, test.expectedCode, machine.run(promotion), name)
	}
}

func TestUnpromotedUpdatesAreCounted(t *testing.T) {
	machine := newMachineWithPromotion(t)
	for oldID := range byte(3) {
		update := newUpdate("main", oldID+1, oldID+2)
		update.Ancestry = FastForward
		assert.Equal(t, int(oldID), machine.state.CountUnpromotedUpdates())
		machine.accept(newPush(update), "")
	}
	machine.accept(Operation{Promote: &Promote{Commit: newID(3)}}, "")
	assert.Equal(t, 1, machine.state.CountUnpromotedUpdates())
}

func TestReplacementIsPromotedOnlyIfAllItsInputsAre(t *testing.T) {
	machine := newMachineWithPromotion(t)
	machine.accept(Operation{Promote: &Promote{}}, "second")
	machine.accept(Operation{Replace: &Replace{Inputs: []string{"segment", "second"}}}, "both")
	assert.Equal(t, []string{"both"}, listPromotedKeys(t, machine.state))

	fork := newMachine(t)
	fork.accept(Operation{Create: &Create{Source: &Source{Name: "acme/app", PinID: 7}, Packs: machine.state.Packs}}, "")
	assert.Empty(t, listPromotedKeys(t, fork.state))

	machine.accept(Operation{Replace: &Replace{Inputs: []string{"both", "topic"}}}, "mixed")
	assert.Empty(t, listPromotedKeys(t, machine.state))
}

func TestDeduplicationAndPruningNeverRelyOnEachOther(t *testing.T) {
	deduplication := Operation{Replace: &Replace{Inputs: []string{"main"}, Holders: []string{"segment"}}}

	machine := newMachineWithPromotion(t)
	assert.Equal(t, Superseded, machine.runFresh(Operation{Replace: &Replace{Inputs: []string{"main"}, Holders: []string{"topic"}}}, ""))
	machine.accept(Operation{Condemn: &Condemn{Inputs: []string{"segment"}}}, "")
	assert.Equal(t, Superseded, machine.runFresh(deduplication, ""))

	machine = newMachineWithPromotion(t)
	plannedAt := machine.state.Slot
	machine.accept(deduplication, "")
	assert.Equal(t, []string{"topic", "segment"}, listPackKeys(t, machine.state.Packs))
	assert.Equal(t, Superseded, machine.run(Operation{ValidatedAt: plannedAt, Condemn: &Condemn{Inputs: []string{"segment"}}}))
	assert.Equal(t, Accepted, machine.run(Operation{ValidatedAt: plannedAt, Condemn: &Condemn{Inputs: []string{"topic"}}}))
}
