package repostate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// lazyReader is a state whose blocks load from table on demand.
type lazyReader struct {
	t                require.TestingT
	state            *State
	table            []byte
	loadedBlockCount int
}

func newLazyReader(t require.TestingT, source *State) *lazyReader {
	written := source.NewCheckpoint(0)
	table := written.DetachRefs()
	checkpoint, err := DecodeFullCheckpoint(written.Encode())
	require.NoError(t, err)
	require.True(t, checkpoint.MatchesState(source))
	return &lazyReader{t: t, state: new(State).ApplyCheckpoint(checkpoint), table: table}
}

func (r *lazyReader) readRefs(read func(RefView)) {
	for state := r.state; ; {
		missing := state.ReadRefs(read)
		if len(missing) == 0 {
			return
		}
		require.NoError(r.t, LoadBlocks(missing, r.table, 0))
		r.loadedBlockCount += len(missing)
	}
}

func applyOperation(state *State, operation Operation) *State {
	return state.Apply(&SlotRecord{Slot: state.Slot + 1, Decisions: DecisionList{{Operation: &operation}}})
}

// decideOperation returns the stored record of operation after state, which must be loaded whole and accept it.
func decideOperation(t require.TestingT, state *State, operation Operation) *SlotRecord {
	operation.ValidatedAt = state.Slot
	record, err := DecodeRecord(state.Decide([]Proposal{{UploadWindow: newWindow(state, 0), Operation: &operation}}, Stamp{}).Encode(), state.Slot+1)
	require.NoError(t, err)
	require.Zero(t, record.Decisions[0].Verdict)
	return record
}

func newStateWithBranches(branchCount int) *State {
	updates := []RefUpdate{newUpdate("main", 0, 1)}
	for index := range branchCount {
		updates = append(updates, newUpdate(fmt.Sprint("agent/", index), 0, 1))
	}
	return applyOperation(&State{}, newPush(updates...))
}

func TestLazyStateAgreesWithAReplayedOne(t *testing.T) {
	branchGenerator := rapid.StringMatching(`refs/heads/b[1-9]{0,3}`)
	rapid.Check(t, func(t *rapid.T) {
		model, replayed, reader := map[string]byte{}, &State{}, &lazyReader{t: t, state: &State{}}
		applyToBoth := func(operation Operation) {
			replayed = applyOperation(replayed, operation)
			reader.readRefs(func(refs RefView) { reader.state = applyOperation(refs.State, operation) })
		}
		applyToBoth(drawPush(t, model))
		t.Repeat(map[string]func(*rapid.T){
			"push":      func(t *rapid.T) { applyToBoth(drawPush(t, model)) },
			"configure": func(t *rapid.T) { applyToBoth(Operation{Configure: &Configure{Head: branchGenerator.Draw(t, "head")}}) },
			"detach":    func(t *rapid.T) { reader = newLazyReader(t, replayed) },
			"skip": func(t *rapid.T) {
				replayed = applyOperation(replayed, drawPush(t, model))
				reader.state = reader.state.ApplyCheckpoint(replayed.NewCheckpoint(reader.state.Slot))
			},
			"checkpoint": func(t *rapid.T) {
				var checkpoint *Checkpoint
				baseSlot := rapid.Uint64Range(0, replayed.Slot-1).Draw(t, "base slot")
				reader.readRefs(func(refs RefView) { checkpoint = refs.NewCheckpoint(baseSlot) })
				require.True(t, checkpoint.MatchesState(replayed))
			},
			"likely bases": func(t *rapid.T) {
				for _, state := range []*State{replayed, reader.state} {
					scanned := slices.DeleteFunc(selectLikelyBases(state.Refs.yieldBaseCandidates), func(ref Ref) bool { return ref.Name == state.Head })
					for _, ref := range state.ListLikelyBases() {
						require.Equal(t, newID(model[ref.Name[len(branchPrefix):]]), ref.ID)
						scanned = slices.DeleteFunc(scanned, func(other Ref) bool { return other.Name == ref.Name })
					}
					require.True(t, len(scanned) == 0 || state.Refs.table != nil, "the memo lacks %v", scanned)
				}
			},
			"read": func(t *rapid.T) {
				name, maxCount := branchGenerator.Draw(t, "name"), rapid.IntRange(1, 600).Draw(t, "count")
				var ref Ref
				var listed []Ref
				reader.readRefs(func(refs RefView) { ref, _ = refs.Get(name) })
				reader.readRefs(func(refs RefView) { listed = refs.ListFirst(NewPrefixRange(name), maxCount) })
				expected := slices.DeleteFunc(slices.Collect(replayed.MustViewRefs().All()), func(ref Ref) bool { return !strings.HasPrefix(ref.Name, name) })
				require.Equal(t, newID(model[name[len(branchPrefix):]]), ref.ID)
				require.True(t, slices.Equal(expected[:min(maxCount, len(expected))], listed))
			},
			"": func(t *rapid.T) {
				require.Equal(t, replayed.GetHeadID(), reader.state.GetHeadID())
				require.Equal(t, len(model), reader.state.Refs.Len())
			},
		})
	})
}

func TestOperationsNeedFewBlocks(t *testing.T) {
	reader := newLazyReader(t, newStateWithBranches(20_000))
	push := newPush(newUpdate("agent/5", 1, 2), newUpdate("agent/5x", 0, 2))
	push.ValidatedAt = reader.state.Slot
	require.Contains(t, applyOperation(reader.state, push).ListLikelyBases(), Ref{Name: branchPrefix + "agent/5x", ID: newID(2), Slot: 2})
	require.Contains(t, reader.state.ListLikelyBases(), Ref{Name: DefaultHead, ID: newID(1), Slot: 1})

	reader.readRefs(func(refs RefView) { refs.EvaluateOperation(&push) })
	require.LessOrEqual(t, reader.loadedBlockCount, 3)
	reader.readRefs(func(refs RefView) { refs.ListFirst(NewPrefixRange("").StartAt(branchPrefix+"agent/3"), 100) })
	require.LessOrEqual(t, reader.loadedBlockCount, 5)
}

func TestUnloadedRefIsNeverAbsent(t *testing.T) {
	reader, push := newLazyReader(t, newStateWithBranches(10)), newPush(newUpdate("agent/5", 0, 2))
	var escaped RefView
	reader.state.ReadRefs(func(refs RefView) { escaped = refs })
	require.Panics(t, func() { escaped.Get(branchPrefix + "agent/5") })
	require.Panics(t, func() { reader.state.EvaluateOperation(&push) })
	require.Panics(t, func() { reader.state.MustViewRefs() })

	reader.table[20] ^= 1
	require.ErrorIs(t, LoadBlocks(reader.state.ReadRefs(RefView.RequireAll), reader.table, 0), ErrDamaged)
}

func BenchmarkLoadCheckpoint(b *testing.B) {
	data := newStateWithBranches(1000).NewCheckpoint(0).Encode()
	b.ReportAllocs()
	for b.Loop() {
		checkpoint, err := DecodeFullCheckpoint(data)
		require.NoError(b, err)
		new(State).ApplyCheckpoint(checkpoint)
	}
	b.ReportMetric(float64(len(data)), "stored-bytes")
}

// BenchmarkBusyRefs applies a slot that updates a tenth of 6,000 branches, and then reads all of them.
func BenchmarkBusyRefs(b *testing.B) {
	const branchCount, slotCount = 6000, 10
	state := new(State).ApplyCheckpoint(newStateWithBranches(branchCount).NewCheckpoint(0))
	var updates [slotCount][]RefUpdate
	for index := range branchCount {
		updates[index%slotCount] = append(updates[index%slotCount], newUpdate(fmt.Sprint("agent/", index), 1, 2))
	}
	for b.Loop() {
		state = applyOperation(state, newPush(updates[state.Slot%slotCount]...))
		state.MustViewRefs().All()(func(Ref) bool { return true })
	}
}

// BenchmarkListLikelyBases lists after each slot of one push, among 100,000 changed refs.
func BenchmarkListLikelyBases(b *testing.B) {
	state := newStateWithBranches(100_000)
	for b.Loop() {
		state = applyOperation(state, newPush(newUpdate(fmt.Sprint("agent/", state.Slot, "/work"), 0, 1)))
		state.ListLikelyBases()
	}
}

// BenchmarkWriteRefTable replaces the table of a million refs, of which 8,192 have changed.
func BenchmarkWriteRefTable(b *testing.B) {
	const branchCount = 1_000_000
	state := &State{}
	for first := 0; first < branchCount; first += 1000 {
		push := Operation{Actor: fmt.Sprint("agent-", first), Pack: &Pack{}, Push: &Push{}}
		for index := first; index < first+1000; index++ {
			push.Push.Updates = append(push.Push.Updates, newUpdate(fmt.Sprint("agent-", index%5000, "/task-", index), 0, 1))
		}
		state = applyOperationAt(state, first, push)
	}
	var updates []RefUpdate
	for index := range 8192 {
		updates = append(updates, newUpdate(fmt.Sprint("agent-", index%5000, "/task-", index), 1, 2))
	}
	state = applyOperation(new(State).ApplyCheckpoint(state.NewCheckpoint(0)), newPush(updates...))
	b.ReportAllocs()
	for b.Loop() {
		b.ReportMetric(float64(len(state.NewCheckpoint(0).DetachRefs())), "stored-bytes")
	}
}
