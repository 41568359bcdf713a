package repostate

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

const maxChunkLength = 256

// Entry is the constraint on the values of a Map.
type Entry interface {
	getKey() string
	getSlot() uint64
}

// Map is a persistent map, ordered by key. Consecutive states share all
// unchanged chunks, so a slot costs memory in proportion to its changes.
type Map[T Entry] struct {
	chunks []*mapChunk[T]
	length int
	// slot is the slot whose state owns the chunks slice and may modify it.
	slot uint64
}

// mapChunk is a non-empty run of consecutive entries. It is replaced whenever they change.
type mapChunk[T Entry] struct {
	entries []*T
	// slot is the slot whose state owns entries and may modify them.
	slot    uint64
	version RunVersion
}

func (c *mapChunk[T]) search(key string) (index int, found bool) {
	return slices.BinarySearchFunc(c.entries, key, func(entry *T, key string) int { return strings.Compare((*entry).getKey(), key) })
}

// Len returns the entry count.
func (m Map[T]) Len() int { return m.length }

// Get returns the entry with the given key, or the zero T and false.
func (m Map[T]) Get(key string) (entry T, found bool) {
	chunkIndex, entryIndex, found := m.search(key)
	if found {
		entry = *m.chunks[chunkIndex].entries[entryIndex]
	}
	return entry, found
}

// All yields the entries in key order.
func (m Map[T]) All() iter.Seq[T] { return m.From("") }

// From yields, in key order, the entries whose key is not less than firstKey.
func (m Map[T]) From(firstKey string) iter.Seq[T] {
	return func(yield func(T) bool) {
		chunkIndex, entryIndex, _ := m.search(firstKey)
		for _, chunk := range m.chunks[chunkIndex:] {
			for _, entry := range chunk.entries[entryIndex:] {
				if !yield(*entry) {
					return
				}
			}
			entryIndex = 0
		}
	}
}

// iterateChunksAfter yields the entries of each chunk that was modified after slot.
func (m Map[T]) iterateChunksAfter(slot uint64) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := 0; m.slot > slot && index < len(m.chunks); index++ {
			if chunk := m.chunks[index]; chunk.slot > slot && slices.ContainsFunc(chunk.entries, func(entry *T) bool { return !yield(entry) }) {
				return
			}
		}
	}
}

// WithPrefix yields, in key order, the entries whose key starts with prefix.
func (m Map[T]) WithPrefix(prefix string) iter.Seq[T] {
	return func(yield func(T) bool) {
		for entry := range m.From(prefix) {
			if !strings.HasPrefix(entry.getKey(), prefix) || !yield(entry) {
				return
			}
		}
	}
}

// search returns the position of key, or the position at which to insert it.
func (m Map[T]) search(key string) (chunkIndex, entryIndex int, found bool) {
	if len(m.chunks) == 0 {
		return 0, 0, false
	}
	chunkIndex = sort.Search(len(m.chunks)-1, func(index int) bool {
		return (*m.chunks[index+1].entries[0]).getKey() > key
	})
	entryIndex, found = m.chunks[chunkIndex].search(key)
	return chunkIndex, entryIndex, found
}

// set inserts or replaces entry in the unpublished state of slot. It returns the replaced entry, or nil.
func (m *Map[T]) set(slot uint64, entry *T) (replaced *T) {
	if m.length == 0 {
		*m = Map[T]{chunks: []*mapChunk[T]{{entries: []*T{entry}, slot: slot}}, length: 1, slot: slot}
		return nil
	}
	chunkIndex, entryIndex, found := m.search((*entry).getKey())
	chunk := m.ownChunk(slot, chunkIndex)
	if found {
		replaced, chunk.entries[entryIndex] = chunk.entries[entryIndex], entry
		return replaced
	}
	m.length++
	chunk.entries = slices.Insert(chunk.entries, entryIndex, entry)
	if len(chunk.entries) > maxChunkLength {
		upperHalf := &mapChunk[T]{entries: slices.Clone(chunk.entries[maxChunkLength/2:]), slot: slot}
		chunk.entries = chunk.entries[:maxChunkLength/2]
		m.chunks = slices.Insert(m.chunks, chunkIndex+1, upperHalf)
	}
	return nil
}

// remove deletes key from the unpublished state of slot.
func (m *Map[T]) remove(slot uint64, key string) {
	chunkIndex, entryIndex, found := m.search(key)
	if !found {
		return
	}
	m.length--
	chunk := m.ownChunk(slot, chunkIndex)
	chunk.entries = slices.Delete(chunk.entries, entryIndex, entryIndex+1)
	if len(chunk.entries) == 0 {
		m.chunks = slices.Delete(m.chunks, chunkIndex, chunkIndex+1)
	}
}

// ownChunk returns the chunk at index, after copying what earlier states share.
func (m *Map[T]) ownChunk(slot uint64, index int) *mapChunk[T] {
	if m.slot != slot {
		m.chunks, m.slot = slices.Clone(m.chunks), slot
	}
	if shared := m.chunks[index]; shared.slot != slot {
		m.chunks[index] = &mapChunk[T]{entries: slices.Clone(shared.entries), slot: slot}
	}
	return m.chunks[index]
}
