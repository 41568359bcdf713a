package object

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxBucketBits keeps the bucket offsets of SortIDs in the CPU's cache.
const maxBucketBits = 16

// SortIDs returns a sorted copy of ids without duplicates. IDs are uniformly distributed,
// so it distributes them by their first bits, and then sorts a few at a time.
func SortIDs(ids []ID) []ID {
	bucketBits := min(bits.Len(uint(len(ids))), maxBucketBits)
	getBucket := func(id *ID) uint16 { return binary.BigEndian.Uint16(id.raw[:]) >> (maxBucketBits - bucketBits) }
	starts := make([]uint32, 1<<bucketBits+1)
	for index := range ids {
		starts[getBucket(&ids[index])]++
	}
	for bucket := 1; bucket < len(starts); bucket++ {
		starts[bucket] += starts[bucket-1]
	}
	sorted := make([]ID, len(ids))
	for index := len(ids) - 1; index >= 0; index-- {
		bucket := getBucket(&ids[index])
		starts[bucket]--
		sorted[starts[bucket]] = ids[index]
	}
	for bucket, end := range starts[1:] {
		if start := starts[bucket]; end > start+1 {
			slices.SortFunc(sorted[start:end], ID.Compare)
		}
	}
	return slices.Compact(sorted)
}

// SplitSortedIDs returns the members of ids that are in set, and the others. Both arguments must be sorted.
func SplitSortedIDs(ids, set []ID) (members, others []ID) {
	members = make([]ID, 0, len(ids))
	for _, id := range ids {
		for len(set) > 0 && set[0] != id && set[0].Compare(id) < 0 {
			set = set[1:]
		}
		if len(set) > 0 && set[0] == id {
			members, set = append(members, id), set[1:]
		} else {
			others = append(others, id)
		}
	}
	return members, others
}
