package repostate

import "iter"

// RunVersion identifies, by its address, the refs that a RefRun is taken from. It becomes
// unreachable with the last state that holds them, so it can be the weak key of a cached encoding.
type RunVersion struct{ _ byte }

// RefRun is a few hundred consecutive refs at most. Runs with equal Version and Names have equal refs.
type RefRun struct {
	Version *RunVersion
	Names   NameRange
	stored  *packedRefs
	changes []*Ref
	// unloadedCount is the number of refs that the run lacks for certain, because their block is not loaded.
	unloadedCount int
	// fileSlot is the result of RefMap.getFileSlot.
	fileSlot uint64
}

// GetMaxLen returns an upper bound of the ref count.
func (r RefRun) GetMaxLen() int {
	firstIndex, endIndex := r.stored.searchRange(r.Names)
	return endIndex - firstIndex + len(r.changes)
}

// All yields the refs in name order.
func (r RefRun) All() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		index, endIndex := r.stored.searchRange(r.Names)
		for _, change := range r.changes {
			changeIndex, isStored := r.stored.scanToName(index, change.Name)
			if !r.yieldStoredRefs(index, changeIndex, yield) {
				return
			}
			ref := *change
			index = changeIndex
			if isStored {
				ref.inheritRequestIDs(r.stored.getRequestIDs(index), false)
				index++
			}
			if !ref.ID.IsZero() && !yield(ref) {
				return
			}
		}
		r.yieldStoredRefs(index, endIndex, yield)
	}
}

func (r RefRun) yieldStoredRefs(firstIndex, endIndex int, yield func(Ref) bool) (isComplete bool) {
	for index := firstIndex; index < endIndex; index++ {
		ref := r.stored.getRef(index)
		if ref.Slot = max(ref.Slot, r.fileSlot); !yield(ref) {
			return false
		}
	}
	return true
}

// iterateRuns yields, in name order, the runs that hold the refs in names. A run may be empty.
func (m *RefMap) iterateRuns(names NameRange) iter.Seq[RefRun] {
	return func(yield func(RefRun) bool) {
		remaining := names
		for index := m.searchPartition(names.First); index < len(m.partitions) && !remaining.isEmpty(); index++ {
			part, isWholeBlock := remaining, false
			if index+1 < len(m.partitions) {
				part.End = min(part.End, m.partitions[index+1].block.FirstName)
				isWholeBlock = part.First != names.First && part.End != names.End
			}
			if !m.yieldPartitionRuns(&m.partitions[index], part, isWholeBlock, yield) {
				return
			}
			remaining.First = part.End
		}
	}
}

// yieldPartitionRuns yields one run for each chunk of changes, so that a change leaves the other runs' versions valid.
func (m *RefMap) yieldPartitionRuns(partition *refPartition, names NameRange, isWholeBlock bool, yield func(RefRun) bool) (isComplete bool) {
	stored, chunks := m.requireStoredRefs(partition), partition.changes.chunks
	if block := partition.block; block != nil && (len(chunks) == 0 || stored == noRefs) {
		run := RefRun{Version: &block.version, Names: names, stored: stored, fileSlot: m.getFileSlot()}
		if stored == noRefs && isWholeBlock {
			run.unloadedCount = int(block.RefCount)
		}
		return yield(run)
	}
	for index, _, _ := partition.changes.search(names.First); index < len(chunks) && !names.isEmpty(); index++ {
		chunk, part := chunks[index], names
		if index+1 < len(chunks) {
			part.End = min(part.End, chunks[index+1].entries[0].Name)
		}
		firstIndex, _ := chunk.search(part.First)
		endIndex, _ := chunk.search(part.End)
		if !yield(RefRun{Version: &chunk.version, Names: part, stored: stored, fileSlot: m.getFileSlot(), changes: chunk.entries[firstIndex:endIndex]}) {
			return false
		}
		names.First = part.End
	}
	return true
}

// iterateRange yields the refs in names, in name order.
func (m *RefMap) iterateRange(names NameRange) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for run := range m.iterateRuns(names) {
			for ref := range run.All() {
				if !yield(ref) {
					return
				}
			}
		}
	}
}

// listFirst returns the first maxCount refs in names. Unlike a loop over iterateRange
// that ends early, it does not record a miss for every block of the range.
func (m *RefMap) listFirst(names NameRange, maxCount int) (refs []Ref) {
	for run := range m.iterateRuns(names) {
		maxCount -= run.unloadedCount
		for ref := range run.All() {
			if len(refs) >= maxCount {
				break
			}
			refs = append(refs, ref)
		}
		if len(refs) >= maxCount {
			break
		}
	}
	return refs
}
