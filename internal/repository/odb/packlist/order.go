package packlist

import (
	"slices"
	"sync"
	"weak"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const orderCacheSize = 64

// Order holds the search orders of one state's live packs, from which a list is derived without reading each pack. It is immutable.
type Order struct {
	live []*repostate.Pack
	// oldPacks holds the optimized and the condemned packs.
	oldPacks []*repostate.Pack
	// getNewFirst puts the other packs before oldPacks.
	getUsual, getNewFirst func() indexedList
}

type indexedList struct {
	*List
	ordinalByKey map[string]int
}

// NewOrder returns the Order of live.
func NewOrder(live []*repostate.Pack) *Order {
	order := &Order{live: live}
	var uploads, merged []*repostate.Pack
	for _, candidate := range live {
		switch {
		case candidate.Condemned || storedpack.IsOptimized(candidate.Summary):
			order.oldPacks = append(order.oldPacks, candidate)
		case IsFiltered(candidate):
			uploads = append(uploads, candidate)
		default:
			merged = append(merged, candidate)
		}
	}
	order.getUsual = sync.OnceValue(func() indexedList { return newIndexedList(live) })
	order.getNewFirst = sync.OnceValue(func() indexedList { return newIndexedList(order.oldPacks, uploads, merged) })
	return order
}

func newIndexedList(lastPacks []*repostate.Pack, firstGroups ...[]*repostate.Pack) indexedList {
	list := &List{}
	for _, packs := range firstGroups {
		list.groups = append(list.groups, list.appendGroup(packs, false, false))
	}
	list.appendLivePacks(lastPacks)
	ordinalByKey := make(map[string]int, len(list.Ordered))
	for ordinal, listed := range list.Ordered {
		ordinalByKey[listed.Key] = ordinal
	}
	return indexedList{list, ordinalByKey}
}

// OrderCache shares an Order among the concurrent requests on a state with many packs. It keeps
// none in memory. The zero value is empty, and it is safe for concurrent use. See journal/mixed-workload.md.
type OrderCache struct {
	mutex  sync.Mutex
	orders [orderCacheSize]weak.Pointer[Order]
}

// GetOrder returns the Order of live, which must not change afterwards.
func (c *OrderCache) GetOrder(live []*repostate.Pack) *Order {
	if len(live) < minSharedPackCount {
		return NewOrder(live)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := &c.orders[live[len(live)-1].Slot%orderCacheSize]
	order := cached.Value()
	if order == nil || !slices.Equal(order.live, live) {
		order = NewOrder(live)
		*cached = weak.Make(order)
	}
	return order
}
