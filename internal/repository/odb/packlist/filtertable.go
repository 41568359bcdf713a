package packlist

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// filterTable is a chained hash table of the filters of many small packs. Each
// chain is in ascending pack order. Node 0 is unused, so that 0 ends a chain.
type filterTable struct {
	heads []uint32
	nodes []filterNode
}

type filterNode struct{ key, packIndex, next uint32 }

func newFilterTable(packs []*repostate.Pack) filterTable {
	keyCount := 0
	for _, filtered := range packs {
		keyCount += int(filtered.ObjectCount)
	}
	table := filterTable{heads: make([]uint32, 1<<bits.Len(uint(keyCount/2))), nodes: make([]filterNode, 1, keyCount+1)}
	for packIndex, filtered := range slices.Backward(packs) {
		filter, _ := storedpack.GetFilter(filtered.Summary, filtered.ObjectCount)
		for ; len(filter) > 0; filter = filter[storedpack.KeySize:] {
			key := binary.BigEndian.Uint32(filter)
			head := &table.heads[table.getBucket(key)]
			table.nodes = append(table.nodes, filterNode{key, uint32(packIndex), *head})
			*head = uint32(len(table.nodes) - 1)
		}
	}
	return table
}

func (t *filterTable) getBucket(key uint32) uint32 { return key & uint32(len(t.heads)-1) }
