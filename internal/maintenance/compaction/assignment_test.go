package compaction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newSlotOfPushes returns a slot of pushCount small pushes, of which those of isSlow come from slow instances.
func newSlotOfPushes(pushCount int, isSlow func(index int) bool) (*repostate.SlotRecord, *repostate.State) {
	record, state := &repostate.SlotRecord{}, &repostate.State{}
	state.Slot = 1
	for index := range pushCount {
		pack := &repostate.Pack{Key: fmt.Sprint(index), Size: 100, Slot: state.Slot, AddedAt: uint64(index + 1)}
		state.Packs = append(state.Packs, pack)
		record.Decisions = append(record.Decisions, repostate.Decision{Operation: &repostate.Operation{Pack: pack, IsFromSlowInstance: isSlow(index)}})
	}
	return record, state
}

func TestPushesOfOneSlotShareItsAssignment(t *testing.T) {
	compactor := &Compactor{queues: &buildqueue.Queues{MaxSize: unlimitedSize}}
	for _, groupCount := range []int{2, 20} {
		record, state := newSlotOfPushes(groupCount*maxMergePackCount, func(int) bool { return false })
		require.Len(t, compactor.getAssignment(record, state), groupCount)
		assert.Zero(t, testing.AllocsPerRun(10, func() { compactor.getAssignment(record, state) }))
	}
}

func TestAssignmentGivesNoGroupToASlowInstance(t *testing.T) {
	compactor := &Compactor{queues: &buildqueue.Queues{MaxSize: unlimitedSize}}
	for ownerKey, isSlow := range map[string]func(int) bool{
		"3":     func(index int) bool { return index != 3 },
		noOwner: func(int) bool { return true },
	} {
		assert.Len(t, compactor.getAssignment(newSlotOfPushes(2*maxMergePackCount, isSlow))[ownerKey], 2)
	}
}
