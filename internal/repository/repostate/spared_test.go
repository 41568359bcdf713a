package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestUploadFloorPassesOnlyTheUploadsThatMayLoseObjects(t *testing.T) {
	condemnPack := func(key string) Operation { return Operation{Condemn: &Condemn{Inputs: []string{key}}} }
	retire := Operation{Retire: &Retire{}}
	for name, test := range map[string]struct {
		operations    []Operation
		expectedFloor uint64
	}{
		"old pack":           {[]Operation{condemnPack("topic"), retire}, 2},
		"older pack later":   {[]Operation{condemnPack("topic"), retire, condemnPack("main")}, 2},
		"no input":           {[]Operation{condemnPack("topic"), retire, {Condemn: &Condemn{}}}, 2},
		"deduplicated input": {[]Operation{{Replace: &Replace{Inputs: []string{"topic"}, Holders: []string{"segment"}}}, condemnPack("segment")}, 4},
		"deletion":           {[]Operation{condemnPack("topic"), retire, {Delete: &Delete{}}}, 6},
		"fence of a restore": {[]Operation{condemnPack("topic"), {Fence: &Fence{Floor: 5, ValidationFloor: 5}}}, 5},
	} {
		machine := newMachineWithPromotion(t)
		for _, operation := range test.operations {
			machine.accept(operation, "")
		}
		assert.Equal(t, test.expectedFloor, machine.state.GetUploadFloor(), name)
	}
}

func TestLayersStayUsableIfAPartialPruningHasSeenTheirCommits(t *testing.T) {
	for name, test := range map[string]struct {
		condemn      Condemn
		isRewound    bool
		expectedKeys []string
	}{
		"partial":        {condemn: Condemn{IsPartial: true}, expectedKeys: []string{"before"}},
		"after a rewind": {condemn: Condemn{IsPartial: true}, isRewound: true},
		"not partial":    {},
	} {
		machine := newMachineWithPacks(t, "main", "topic")
		addLayer := func(key string, afterSlot uint64) {
			slot := machine.state.Slot
			machine.accept(Operation{ReplaceLayers: &ReplaceLayers{AfterSlot: afterSlot, ThroughSlot: slot, Layer: &Layer{Slot: slot, Commit: newID(1), Packs: []*Pack{{Key: key}}}}}, "")
		}
		addLayer("before", 0)
		if test.isRewound {
			machine.accept(newPush(newUpdate("main", 1, 2)), "")
		}
		test.condemn.Inputs = []string{"topic"}
		planned := Operation{ValidatedAt: machine.state.Slot, Condemn: &test.condemn}
		machine.accept(newPush(newUpdate("other", 0, 1)), "")
		addLayer("after", 2)
		assert.Equal(t, Accepted, machine.run(planned), name)
		assert.Equal(t, test.expectedKeys, listPackKeys(t, machine.state.ListUsableLayerPacks()), name)
	}
}

func TestPartialPruningLeavesAnotherDue(t *testing.T) {
	machine := newMachineWithPacks(t, "main", "topic")
	machine.accept(newPush(newUpdate("topic", 1, 0)), "")
	discardSlot := machine.state.Slot
	machine.accept(Operation{Condemn: &Condemn{Inputs: []string{"replaced"}, PrunedThroughSlot: discardSlot, IsPartial: true}}, "")
	assert.Equal(t, discardSlot, machine.state.PrunedThroughSlot)
	assert.Equal(t, discardSlot+1, machine.state.LastDiscardSlot)
}

func TestFirstSlotIsThatOfTheOldestPush(t *testing.T) {
	first, second, third := keys.UploadsRoot+"first", keys.UploadsRoot+"second", keys.UploadsRoot+"third"
	machine := newMachine(t)
	for index, key := range []string{first, second, third} {
		machine.accept(newPush(newUpdate(string(rune('a'+index)), 0, 1)), key)
	}
	replacePacks := func(output string, inputs ...string) uint64 {
		machine.accept(Operation{Replace: &Replace{Inputs: inputs}}, output)
		return machine.state.Packs[len(machine.state.Packs)-1].GetFirstSlot()
	}
	assert.EqualValues(t, 2, replacePacks(keys.UploadsRoot+"merged", second, third))
	assert.EqualValues(t, 1, replacePacks("all", first, keys.UploadsRoot+"merged"))
	machine.accept(Operation{Condemn: &Condemn{SegmentNumber: 1}}, "copies")
	assert.Zero(t, replacePacks("mixed", "all", "copies"))
}
