package repostate

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// RefView reads the refs of a state. It is valid during the call of State.ReadRefs that passed
// it, or for good if it comes from State.MustViewRefs. So are the methods of its State that
// evaluate, decide or apply operations, and NewCheckpoint: on a bare state, they panic if they need an unloaded block.
type RefView struct{ *State }

// ReadRefs calls read, and returns the unloaded blocks that it needed, in offset order. If there
// is one, read has seen those refs as absent: the caller must load the blocks and call ReadRefs again.
// So read may have no effect but to overwrite its results.
func (s *State) ReadRefs(read func(RefView)) (missing []*RefBlock) {
	recorded, recorder := *s, &missRecorder{blocks: map[*RefBlock]bool{}}
	recorded.Refs.misses = recorder
	read(RefView{&recorded})
	recorder.isClosed = true
	return slices.SortedFunc(maps.Keys(recorder.blocks), func(left, right *RefBlock) int { return cmp.Compare(left.Offset, right.Offset) })
}

// TryApply is Apply for a state that need not be loaded whole. It returns nil if record needs an unloaded block.
func (s *State) TryApply(record *SlotRecord) (next *State) {
	if missing := s.ReadRefs(func(refs RefView) { next = refs.Apply(record) }); len(missing) > 0 {
		return nil
	}
	next.Refs.misses = nil
	return next
}

// ApplyRecords returns the state after records, which follow v in order. One call finds the unloaded blocks of all of them.
func (v RefView) ApplyRecords(records []*SlotRecord) *State {
	state := v.State
	for _, record := range records {
		state = state.Apply(record)
	}
	return state
}

// ListUnloadedBlocks returns the blocks that a read of the refs in names would have to load.
func (s *State) ListUnloadedBlocks(names NameRange) []*RefBlock {
	return s.ReadRefs(func(refs RefView) { refs.IterateRuns(names)(func(RefRun) bool { return true }) })
}

// MustViewRefs returns the refs of a state that is loaded whole, as a replayed one is. It panics on any other.
func (s *State) MustViewRefs() RefView {
	view := RefView{s}
	view.RequireAll()
	return view
}

// RequireAll needs every block, without reading a ref.
func (v RefView) RequireAll() {
	for index := range v.Refs.partitions {
		v.Refs.requireStoredRefs(&v.Refs.partitions[index])
	}
}

// Get returns the ref name, or the zero Ref and false.
func (v RefView) Get(name string) (Ref, bool) { return v.Refs.get(name) }

// All yields the refs in name order.
func (v RefView) All() iter.Seq[Ref] { return v.WithPrefix("") }

// WithPrefix yields, in name order, the refs whose name starts with prefix.
func (v RefView) WithPrefix(prefix string) iter.Seq[Ref] {
	return v.Refs.iterateRange(NewPrefixRange(prefix))
}

// ListFirst returns the first maxCount refs in names. It needs few blocks besides theirs.
func (v RefView) ListFirst(names NameRange, maxCount int) []Ref {
	return v.Refs.listFirst(names, maxCount)
}

// IterateRuns yields, in name order, the runs that hold the refs in names. They stay valid after the view.
func (v RefView) IterateRuns(names NameRange) iter.Seq[RefRun] { return v.Refs.iterateRuns(names) }
