package packreader

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
)

// A batch that would search one key in all packs, and then the next key, needs
// all tables in memory at once. A join takes one table after the other.
const (
	// minJoinedSearches is the number of keys times packs from which a batch is joined.
	minJoinedSearches = 512
	// minJoinedTableBytes is the size of the tables besides the first from which a batch is joined.
	minJoinedTableBytes = 1 << 20
)

// countJoinedPacks returns the number of first packs whose tables a batch of keyCount keys should join.
func (l *Locator) countJoinedPacks(keyCount int) int {
	count := l.index.Packs.CountUnfilteredPacks()
	if keyCount*count < minJoinedSearches || l.index.Packs.GetLaterTableBytes() < minJoinedTableBytes {
		return 0
	}
	if first := l.index.opened.getPack(0); first != nil && first.PrefersPrefix.Load() {
		return 0
	}
	return count
}

// tablePart is the keys that one item of a batch searches in the pack at ordinal. They need about one chunk of its table.
type tablePart struct {
	ordinal int
	keys    []RankedIndex
}

// joinTables lowers s.candidates to the matches in the first packCount packs.
func (s *batchSearch) joinTables(ctx context.Context, packCount int) error {
	var parts []tablePart
	for ordinal := range packCount {
		stored, err := s.locator.index.OpenPack(ordinal)
		if err != nil {
			return err
		}
		partCount := int(stored.GetLookupSpan().Length/blockcache.ChunkSize) + 1
		for keys := range slices.Chunk(s.keys, len(s.keys)/partCount+1) {
			parts = append(parts, tablePart{ordinal, keys})
		}
	}
	var keys []uint32
	var indexes []int
	return s.locator.index.Blocks.RunBatch(ctx, len(parts), func(access *blockcache.Access, item int) error {
		ordinal := parts[item].ordinal
		start := s.locator.index.Packs.GetStart(ordinal)
		keys, indexes = keys[:0], indexes[:0]
		for _, key := range parts[item].keys {
			if s.candidates[key.GetIndex()] > start {
				keys, indexes = append(keys, key.GetRank()), append(indexes, key.GetIndex())
			}
		}
		return s.locator.index.opened.getPack(ordinal).JoinKeys(access, keys, func(keyIndex int, position uint32) error {
			return s.addMatch(access, indexes[keyIndex], start+position)
		})
	})
}

func (s *batchSearch) addMatch(access *blockcache.Access, index int, at packlist.Location) error {
	if s.comparesRows {
		if err := s.locator.index.ReadRow(access, at, &s.row); err != nil || !s.row.HasID(&s.ids[index]) {
			return err
		}
	}
	s.candidates[index] = min(s.candidates[index], at)
	return nil
}
