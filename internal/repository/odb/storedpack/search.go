package storedpack

import (
	"encoding/binary"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

// PositionTest reports whether the entry at position is the one that a search is for.
type PositionTest func(position uint32) (bool, error)

// FindObject returns the position of id and sets row to its row.
func (p *Pack) FindObject(access *blockcache.Access, id *object.ID, row *Row) (position uint32, isFound bool, err error) {
	return p.FindPosition(access, GetKey(id), p.ObjectCount, func(position uint32) (bool, error) {
		return p.HasIDAt(access, position, id, row)
	})
}

// FindKey returns the lowest position of an ID that starts with key. It reads no row.
func (p *Pack) FindKey(access *blockcache.Access, key uint32) (position uint32, isFound bool, err error) {
	return p.FindPosition(access, key, p.ObjectCount, func(uint32) (bool, error) { return true, nil })
}

// HasIDAt sets row to the row at position, and reports whether that is the row of id.
func (p *Pack) HasIDAt(access *blockcache.Access, position uint32, id *object.ID, row *Row) (bool, error) {
	err := p.ReadRow(access, position, row)
	return err == nil && row.HasID(id), err
}

// FindPosition returns the lowest position whose ID starts with key and that
// passes test. No position from end on may pass it.
func (p *Pack) FindPosition(access *blockcache.Access, key, end uint32, test PositionTest) (position uint32, isFound bool, err error) {
	if p.PrefersPrefix.Load() {
		position, isFound, err = p.searchTable(access, &p.prefixLookup, key, test)
		if isFound || err != nil || int64(end) <= p.prefixLookup.count {
			return position, isFound, err
		}
	}
	return p.searchTable(access, &p.lookup, key, test)
}

func (p *Pack) searchTable(access *blockcache.Access, searched *table, key uint32, test PositionTest) (position uint32, isFound bool, err error) {
	index, err := searched.findLowerBound(access, key)
	for ; err == nil && index < searched.count; index++ {
		var foundKey uint32
		if foundKey, position, err = searched.readPair(access, index); err != nil || foundKey != key {
			break
		}
		if position >= p.ObjectCount {
			return 0, false, p.NewDamageError("position %d is out of range", position)
		}
		if isFound, err = test(position); isFound {
			return position, true, nil
		}
	}
	return 0, false, err
}

// VisitKeys calls visit for the key and the position of every object whose key is from firstKey to lastKey.
func (p *Pack) VisitKeys(access *blockcache.Access, firstKey, lastKey uint32, visit func(key, position uint32)) error {
	var window pairWindow
	index, err := p.lookup.findLowerBound(access, firstKey)
	for err == nil && index < p.lookup.count {
		if _, err := window.readKey(access, &p.lookup, index); err != nil {
			return err
		}
		for pairs := window.pairs[(index-window.firstIndex)*pairSize:]; len(pairs) >= pairSize; pairs, index = pairs[pairSize:], index+1 {
			key, position := binary.BigEndian.Uint32(pairs), binary.BigEndian.Uint32(pairs[KeySize:])
			if key > lastKey {
				return nil
			} else if position >= p.ObjectCount {
				return p.NewDamageError("position %d is out of range", position)
			}
			visit(key, position)
		}
	}
	return err
}
