package repostate

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
)

// Estimates of the heap bytes of a changed ref and of a block's description.
const (
	bytesPerChange = 176
	bytesPerBlock  = 160
)

// RefMap is a persistent map of refs: the table of a full checkpoint, whose blocks need not be
// loaded, under the changes since. Other packages read it through a RefView. See journal/many-refs.md.
type RefMap struct {
	// partitions has one element for each block, or at most one, with no block, if there is no table.
	partitions []refPartition
	// table is nil if the state derives from no checkpoint.
	table *RefTable
	// file is set if table is a copy of its Table.
	file   *RefFile
	length int
	// slot is the slot whose state owns the partitions slice and may modify it.
	slot uint64
	// misses is set in the states that derive from a call of State.ReadRefs.
	misses *missRecorder
	// baseMemo belongs to the state of slot. It is nil until a ref changes.
	baseMemo *atomic.Pointer[baseMemo]
}

// refPartition is the refs from the first name of its block up to that of the next.
type refPartition struct {
	block *RefBlock
	// changes overrides block. An entry with a zero ID is a deletion.
	changes Map[Ref]
}

// missRecorder collects the unloaded blocks that one call of State.ReadRefs needs.
type missRecorder struct {
	blocks   map[*RefBlock]bool
	isClosed bool
}

var noRefs, lostRefs = &packedRefs{}, &packedRefs{}

func newRefMap(table *RefTable) RefMap {
	refs := RefMap{partitions: make([]refPartition, len(table.Blocks)), table: new(*table), length: table.Len()}
	for index, block := range table.Blocks {
		refs.partitions[index].block = block
	}
	return refs
}

// Len returns the ref count.
func (m *RefMap) Len() int { return m.length }

// GetTableSlot returns the slot of the detached table from which blocks load, or 0 if there is none.
func (m *RefMap) GetTableSlot() uint64 {
	if m.table == nil || !m.table.IsDetached() {
		return 0
	}
	return m.table.slot
}

// EstimateSize returns the heap bytes of the loaded refs.
func (m *RefMap) EstimateSize() (size int64) {
	for _, partition := range m.partitions {
		size += bytesPerBlock + bytesPerChange*int64(partition.changes.Len())
		if stored := partition.getStoredRefs(); stored != nil {
			size += int64(len(stored.data) + 4*cap(stored.offsets))
		}
	}
	return size
}

// getStoredRefs returns nil if the block is not loaded.
func (p *refPartition) getStoredRefs() *packedRefs {
	if p.block == nil {
		return noRefs
	}
	return p.block.refs.Load()
}

// requireStoredRefs returns the refs of the partition's block. If that is not loaded, it records
// a miss, which voids the caller's result, or panics if nothing would notice the miss.
func (m *RefMap) requireStoredRefs(partition *refPartition) *packedRefs {
	if stored := partition.getStoredRefs(); stored != nil {
		return stored
	}
	if m.misses == nil || m.misses.isClosed {
		if m.IsLost() {
			return lostRefs
		}
		panic(fmt.Sprintf("the refs from %q are not loaded, and are read outside State.ReadRefs", partition.block.FirstName))
	}
	m.misses.blocks[partition.block] = true
	return noRefs
}

// searchPartition returns the index of the partition of name. It returns 0 if there is none.
func (m *RefMap) searchPartition(name string) int {
	return sort.Search(len(m.partitions)-1, func(index int) bool { return m.partitions[index+1].block.FirstName > name })
}

// get returns the ref name, or the zero Ref and false.
func (m *RefMap) get(name string) (Ref, bool) {
	if len(m.partitions) == 0 {
		return Ref{}, false
	}
	partition := &m.partitions[m.searchPartition(name)]
	change, isChanged := partition.changes.Get(name)
	if isChanged && change.ID.IsZero() {
		return Ref{}, false
	} else if isChanged && !change.isPartial {
		return change, true
	}
	switch stored, isStored := m.getStoredRef(partition, name); {
	case !isStored:
		return change, isChanged
	case isChanged:
		change.inheritRequestIDs(stored.RequestIDs, false)
		return change, true
	default:
		return stored, true
	}
}

// getStoredRef returns the ref name in the block of partition, or the zero Ref and false.
func (m *RefMap) getStoredRef(partition *refPartition, name string) (Ref, bool) {
	stored := m.requireStoredRefs(partition)
	index, isStored := stored.searchName(name)
	if !isStored {
		return Ref{}, false
	}
	ref := stored.getRef(index)
	ref.Slot = max(ref.Slot, m.getFileSlot())
	return ref, true
}

// supplyRef makes get need no block for the name of current, whose ID is zero if it is absent. It takes from current only what m lacks.
func (m *RefMap) supplyRef(slot uint64, current Ref) {
	if len(m.partitions) == 0 {
		return
	}
	partition := &m.partitions[m.searchPartition(current.Name)]
	switch change, isChanged := partition.changes.Get(current.Name); {
	case partition.getStoredRefs() != nil:
	case !isChanged:
		m.override(slot, current)
	case change.isPartial:
		change.RequestIDs, change.isPartial = current.RequestIDs, false
		m.override(slot, change)
	}
}

// add creates ref in the unpublished state of slot. Like update and remove, it needs no block.
func (m *RefMap) add(slot uint64, ref Ref) {
	m.length++
	m.override(slot, ref)
}

// update replaces an existing ref, whose request IDs ref inherits.
func (m *RefMap) update(slot uint64, ref Ref) {
	ref.isPartial = true
	previous := m.ownPartition(slot, ref.Name).changes.set(slot, &ref)
	if previous != nil {
		ref.inheritRequestIDs(previous.RequestIDs, previous.isPartial)
	}
}

// remove deletes a ref, which exists unless the store has replaced an earlier slot.
func (m *RefMap) remove(slot uint64, name string) {
	m.length = max(m.length-1, 0)
	m.override(slot, Ref{Name: name})
}

// override sets ref, or deletes it if its ID is zero, and leaves the length to the caller.
func (m *RefMap) override(slot uint64, ref Ref) {
	partition := m.ownPartition(slot, ref.Name)
	if ref.ID.IsZero() && m.baseMemo != nil {
		m.invalidateBaseMemo(ref.Name)
	}
	if stored := partition.getStoredRefs(); stored != nil && ref.ID.IsZero() {
		if _, isStored := stored.searchName(ref.Name); !isStored {
			partition.changes.remove(slot, ref.Name)
			return
		}
	}
	partition.changes.set(slot, &ref)
}

// ownPartition returns the partition of name, after copying what earlier states share.
func (m *RefMap) ownPartition(slot uint64, name string) *refPartition {
	if m.slot != slot {
		m.partitions, m.slot = slices.Clone(m.partitions), slot
		m.inheritBaseMemo()
	}
	if len(m.partitions) == 0 {
		m.partitions = make([]refPartition, 1)
	}
	return &m.partitions[m.searchPartition(name)]
}

// listChangedAfter returns, in name order, the refs that were set after slot.
func (m *RefMap) listChangedAfter(slot uint64) (changed []Ref) {
	if m.table != nil && m.table.slot > slot {
		return slices.DeleteFunc(slices.Collect(m.iterateRange(NewPrefixRange(""))), func(ref Ref) bool { return ref.Slot <= slot })
	}
	for _, partition := range m.partitions {
		for ref := range partition.changes.All() {
			if ref.Slot > slot {
				ref, _ = m.get(ref.Name)
				changed = append(changed, ref)
			}
		}
	}
	return changed
}

// inheritRequestIDs completes a partial ref with the RequestIDs of the value that it replaced.
func (r *Ref) inheritRequestIDs(previousIDs string, isPreviousPartial bool) {
	if r.isPartial {
		r.RequestIDs, r.isPartial = joinRequestIDs(r.RequestIDs, previousIDs), isPreviousPartial
	}
}
