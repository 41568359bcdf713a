package storedpack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	// joinWindowPairs is the number of pairs that JoinKeys scans before it interpolates again.
	joinWindowPairs = 64
	// deferredWindowPairs is the number of pairs that it skips after a block that is not in memory.
	deferredWindowPairs = blockcache.BlockSize / pairSize / 4
)

// JoinKeys calls visit for each member of keys, which are sorted, with each position
// whose ID starts with it. It searches all keys before it returns ErrDeferred.
func (p *Pack) JoinKeys(access *blockcache.Access, keys []uint32, visit func(keyIndex int, position uint32) error) (resultErr error) {
	var scannedCount int64
	for first := 0; first < len(keys) && scannedCount < p.lookup.count; {
		index, err := p.lookup.findLowerBound(access, keys[first])
		var window []byte
		if index = max(index, scannedCount); err == nil {
			window, err = access.Read(p.lookup.pairs.Slice(index*pairSize, joinWindowPairs*pairSize))
		}
		if errors.Is(err, blockcache.ErrDeferred) {
			end := int64(keys[first]) + deferredWindowPairs<<32/p.lookup.count
			for resultErr = err; first < len(keys) && int64(keys[first]) <= end; {
				first++
			}
			continue
		} else if err != nil {
			return err
		}
		scannedCount = index + joinWindowPairs
		for pair := range slices.Chunk(window, pairSize) {
			key, position := binary.BigEndian.Uint32(pair), binary.BigEndian.Uint32(pair[KeySize:])
			for first < len(keys) && keys[first] < key {
				first++
			}
			for match := first; match < len(keys) && keys[match] == key; match++ {
				if position >= p.ObjectCount {
					return p.NewDamageError("position %d is out of range", position)
				}
				resultErr = cmp.Or(resultErr, visit(match, position))
			}
		}
	}
	return resultErr
}
