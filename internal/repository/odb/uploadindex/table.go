package uploadindex

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
)

const (
	// A table has from 2^minTableBits to 2^maxTableBits entries of entryBytes. It is the unit in which the index frees memory.
	minTableBits, maxTableBits = 6, 18
	entryBytes                 = 8
)

// keyTable is a hash table with linear probing, for one writer and any number of readers. Entries are never moved or
// removed, so those of one key are probed in the order of their addition, and an addition changes no earlier result.
type keyTable struct {
	// entries holds a key in the upper half, and in the lower 1 plus the upload's distance from firstNumber. 0 is free.
	entries     []atomic.Uint64
	firstNumber uint64
	usedCount   int
	// multiplier is odd and random, so that a client cannot choose IDs that form one long probe sequence.
	multiplier uint32
	shift      int
}

// newKeyTable returns a table for the uploads from firstNumber on, with room for keyCount keys if 2^maxTableBits entries suffice.
func newKeyTable(firstNumber uint64, keyCount int) *keyTable {
	bitCount := min(max(bits.Len(uint(keyCount*4/3)), minTableBits), maxTableBits)
	return &keyTable{entries: make([]atomic.Uint64, 1<<bitCount), firstNumber: firstNumber, multiplier: rand.Uint32() | 1, shift: 32 - bitCount}
}

func (t *keyTable) hasRoomFor(keyCount int) bool { return t.usedCount+keyCount <= len(t.entries)/4*3 }

func (t *keyTable) getMemorySize() int64 { return entryBytes * int64(len(t.entries)) }

// addKey does nothing if the table has MaxMatchCount uploads with key: it is a delta base that completed many thin packs.
func (t *keyTable) addKey(key uint32, number uint64) {
	matchCount, isAdded := 0, false
	free := t.visitNumbers(key, func(known uint64) {
		matchCount, isAdded = matchCount+1, known == number
	})
	if matchCount < MaxMatchCount && !isAdded {
		free.Store(uint64(key)<<32 | (number - t.firstNumber + 1))
		t.usedCount++
	}
}

// visitNumbers calls visit with the ascending numbers of the uploads that have key, and returns the free entry after them.
func (t *keyTable) visitNumbers(key uint32, visit func(number uint64)) (free *atomic.Uint64) {
	for index := int(key * t.multiplier >> t.shift); ; index = (index + 1) & (len(t.entries) - 1) {
		entry := t.entries[index].Load()
		if entry == 0 {
			return &t.entries[index]
		}
		if uint32(entry>>32) == key {
			visit(t.firstNumber + uint64(uint32(entry)) - 1)
		}
	}
}
