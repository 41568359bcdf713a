package repostate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawProposals returns the operations of one slot. They collide on a few names, which include the conventional default branches.
func drawProposals(t *rapid.T, state *State, requestCount *int) (proposals []Proposal) {
	branches := rapid.SampledFrom([]string{"main", "master", "agent/1", "agent/400", "agent/700", "topic", "zulu"})
	values := map[string]byte{}
	for number := range rapid.IntRange(1, 4).Draw(t, "operation count") {
		operation := Operation{Actor: fmt.Sprint("agent-", *requestCount), Push: &Push{}, IsRefLimited: rapid.Bool().Draw(t, "is ref-limited")}
		for _, branch := range rapid.SliceOfNDistinct(branches, 1, 3, rapid.ID).Draw(t, "branches") {
			oldValue, isChanged := values[branch]
			if ref, exists := state.MustViewRefs().Get(branchPrefix + branch); exists && !isChanged {
				oldValue = ref.ID.Bytes()[0]
			}
			values[branch] = rapid.ByteRange(0, 2).Draw(t, "value")
			operation.Push.Updates = append(operation.Push.Updates, newUpdate(branch, oldValue, values[branch]))
		}
		switch configure := (&Configure{Head: branchPrefix + branches.Draw(t, "head")}); rapid.IntRange(0, 29).Draw(t, "kind") {
		case 28:
			operation = Operation{Configure: configure}
		case 29:
			operation.Push.Configure = configure
		}
		if operation.Push != nil && rapid.Bool().Draw(t, "has a pack") {
			operation.Pack = &Pack{Key: fmt.Sprint("pack-", *requestCount), Base: state.Slot}
		}
		if *requestCount++; rapid.Bool().Draw(t, "has a key") {
			operation.RequestID = RequestID(*requestCount)
		}
		operation.ValidatedAt = state.Slot + 1 // The operations of the slot do not violate each other's preconditions.
		proposals = append(proposals, Proposal{UploadWindow: newWindow(state, number), Operation: &operation})
	}
	return proposals
}

func removeRefLookups(record *SlotRecord) *SlotRecord {
	stripped := *record
	stripped.Decisions = slices.Clone(record.Decisions)
	for index := range stripped.Decisions {
		stripped.Decisions[index].RefLookups = nil
	}
	return &stripped
}

func TestApplyingASlotNeedsNoBlock(t *testing.T) {
	var updates []RefUpdate
	for index := range 800 {
		updates = append(updates, newUpdate(fmt.Sprint("agent/", index), 0, 1))
	}
	initial := applyOperation(&State{}, newPush(updates...)) // Its default branch is agent/0.
	initial = applyOperation(initial, newPush(newUpdate("agent/0", 1, 0), newUpdate("topic", 0, 1)))
	rapid.Check(t, func(t *rapid.T) {
		replayed, reader, requestCount := initial, newLazyReader(t, initial), 0
		t.Repeat(map[string]func(*rapid.T){
			"slot": func(t *rapid.T) {
				proposals, writer := drawProposals(t, replayed, &requestCount), &lazyReader{t: t, state: reader.state.CopyWithUnloadedBlocks(), table: reader.table}
				var decided *SlotRecord
				stamp := Stamp{Time: Timestamp(replayed.Slot)}
				writer.readRefs(func(refs RefView) { decided = refs.Decide(proposals, stamp) })
				require.Equal(t, replayed.Decide(proposals, stamp).Encode(), decided.Encode(), "the slot depends on how its writer was loaded")
				record, err := DecodeRecord(decided.Encode(), replayed.Slot+1)
				require.NoError(t, err)

				replayed = replayed.Apply(removeRefLookups(record))
				reader.state = reader.state.CopyWithUnloadedBlocks().TryApply(record)
				require.NotNil(t, reader.state, "the slot needs a block")
				expectedHead, _ := replayed.Refs.get(replayed.Head)
				head, _ := reader.state.Refs.get(reader.state.Head)
				require.Equal(t, expectedHead, head)
			},
			"detach": func(t *rapid.T) { reader = newLazyReader(t, replayed) },
			"compare": func(t *rapid.T) {
				var checkpoint *Checkpoint
				reader.readRefs(func(refs RefView) { checkpoint = refs.NewCheckpoint(0) })
				require.True(t, checkpoint.MatchesState(replayed))
			},
		})
	})
}

func TestRefLookupsOfADeletionAreSmall(t *testing.T) {
	creation := newPush(newUpdate("keyed", 0, 1))
	creation.RequestID = 1
	state := applyOperation(newStateWithBranches(10), creation)
	for branch, expectedSize := range map[string]int{"agent/1": 3, "keyed": 12 + len(branchPrefix+"keyed")} {
		record := decideOperation(t, state, newPush(newUpdate(branch, 1, 0)))
		require.Equal(t, expectedSize, len(record.Encode())-len(removeRefLookups(record).Encode()), branch)
	}
	require.Nil(t, decideOperation(t, state, newPush(newUpdate("agent/1", 1, 2), newUpdate("new", 0, 1))).Decisions[0].RefLookups)
}

func TestMalformedRefLookupsAreDamage(t *testing.T) {
	for name, lookups := range map[string]RefLookups{
		"unsorted":        {DeletedRefs: []DeletedRef{{Name: "b"}, {Name: "a"}}},
		"truncated block": {Refs: []RefLookup{{Name: "a", Block: []byte{1, 'a', 5}}}},
		"another name":    {Refs: []RefLookup{{Name: "a", Block: encodeSingleRef(Ref{Name: "b", ID: newID(1)})}}},
	} {
		record := decideOperation(t, &State{}, newPush(newUpdate("main", 0, 1)))
		record.Decisions[0].RefLookups = &lookups
		_, err := DecodeRecord(record.Encode(), 1)
		require.ErrorIs(t, err, ErrDamaged, name)
	}
}

func FuzzDecodeRefLookups(f *testing.F) {
	state := applyOperation(newStateWithBranches(600), Operation{RequestID: 1, Push: &Push{Updates: []RefUpdate{newUpdate("keyed", 0, 1)}}})
	push := &Push{Updates: []RefUpdate{newUpdate("keyed", 1, 0)}, Configure: &Configure{Head: branchPrefix + "agent/1"}}
	f.Add(decideOperation(f, state, Operation{Push: push}).Encode())
	f.Fuzz(func(t *testing.T, frame []byte) {
		if record, err := DecodeRecord(sealFrame(frame), state.Slot+1); err == nil {
			reader := newLazyReader(t, state)
			reader.readRefs(func(refs RefView) { refs.Apply(record).NewCheckpoint(0) })
		}
	})
}
