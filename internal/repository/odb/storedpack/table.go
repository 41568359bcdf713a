package storedpack

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	// pairSize is the length of a table's pair of 32-bit key and value.
	pairSize = 8
	// maxInterpolationSteps bounds the search among keys that are not uniform.
	maxInterpolationSteps = 12
	// maxExtrapolationSteps bounds the search among keys that are not consecutive.
	maxExtrapolationSteps = 3
)

// table is a stored array of pairs, sorted by key.
type table struct {
	pairs blockcache.Span
	count int64
}

func appendPair(buffer []byte, key, value uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, key), value)
}

func (t *table) readPair(access *blockcache.Access, index int64) (key, value uint32, err error) {
	pair, err := access.Read(t.pairs.File.GetSpan(t.pairs.Offset+index*pairSize, pairSize))
	if err != nil {
		return 0, 0, err
	}
	return binary.BigEndian.Uint32(pair), binary.BigEndian.Uint32(pair[4:]), nil
}

// pairWindow holds the pairs of one block of a table, in which a search stays after its first step.
type pairWindow struct {
	firstIndex int64
	pairs      []byte
}

func (w *pairWindow) readKey(access *blockcache.Access, t *table, index int64) (key uint32, err error) {
	if index < w.firstIndex || index >= w.firstIndex+int64(len(w.pairs))/pairSize {
		blockOffset := (t.pairs.Offset + index*pairSize) % blockcache.BlockSize
		w.firstIndex = max(index-blockOffset/pairSize, 0)
		endIndex := min(index+(blockcache.BlockSize-blockOffset)/pairSize, t.count)
		if endIndex == index { // The pair spans two blocks, and is copied.
			w.firstIndex, endIndex = index, index+1
		}
		if w.pairs, err = access.Read(t.pairs.File.GetSpan(t.pairs.Offset+w.firstIndex*pairSize, (endIndex-w.firstIndex)*pairSize)); err != nil {
			return 0, err
		}
	}
	return binary.BigEndian.Uint32(w.pairs[(index-w.firstIndex)*pairSize:]), nil
}

// findLowerBound returns the index of the first key that is not less than key.
// It interpolates, so that it reads one block and not a dozen.
func (t *table) findLowerBound(access *blockcache.Access, key uint32) (int64, error) {
	low, high := int64(0), t.count
	estimate := int64(uint64(key) * uint64(t.count) >> 32)
	var window pairWindow
	for step := 0; low < high; step++ {
		index := (low + high) / 2
		if step < maxInterpolationSteps {
			index = min(max(estimate, low), high-1)
		}
		found, err := window.readKey(access, t, index)
		if err != nil {
			return 0, err
		}
		if found < key {
			low = index + 1
		} else {
			high = index
		}
		estimate = index + (int64(key)-int64(found))*t.count>>32
	}
	return low, nil
}

// findDistinctKey searches a table whose keys are distinct. It first assumes
// that they are consecutive, as the positions of commits mostly are.
func (t *table) findDistinctKey(access *blockcache.Access, key uint32) (index int64, isFound bool, err error) {
	low, high := int64(0), min(t.count, int64(key)+1)
	index = high - 1
	var window pairWindow
	for step := 0; low < high; step++ {
		found, err := window.readKey(access, t, index)
		if err != nil || found == key {
			return index, err == nil, err
		}
		// The key is no further from index than from found.
		farthest := index + int64(key) - int64(found)
		if found < key {
			low, high = index+1, min(high, farthest+1)
		} else {
			low, high = max(low, farthest), index
		}
		if index = farthest; step >= maxExtrapolationSteps || index < low || index >= high {
			index = (low + high) / 2
		}
	}
	return 0, false, nil
}

// recordSet is variable-length records, keyed by object position. Its table
// maps each position to an offset in records, and ends with a sentinel pair.
type recordSet struct {
	table   table
	records blockcache.Span
}

func encodeRecordSet(records map[uint32][]byte) (encodedTable, encodedRecords []byte) {
	for _, position := range slices.Sorted(maps.Keys(records)) {
		encodedTable = appendPair(encodedTable, position, uint32(len(encodedRecords)))
		encodedRecords = append(encodedRecords, records[position]...)
	}
	return appendPair(encodedTable, math.MaxUint32, uint32(len(encodedRecords))), encodedRecords
}

// readRecord returns nil if position has no record.
func (s *recordSet) readRecord(access *blockcache.Access, position uint32) ([]byte, error) {
	index, isFound, err := s.table.findDistinctKey(access, position)
	if !isFound {
		return nil, err
	}
	_, start, err := s.table.readPair(access, index)
	if err != nil {
		return nil, err
	}
	_, end, err := s.table.readPair(access, index+1)
	if err != nil {
		return nil, err
	}
	return access.Read(s.records.Slice(int64(start), int64(end)-int64(start)))
}
