package pack

import (
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
)

// refDeltaTable maps the ID of a base to the entry indexes of the deltas that
// wait for it. Each delta is taken once, so resolution cannot loop, however
// many copies of an object a pack holds.
type refDeltaTable struct {
	mutex sync.Mutex
	// byBase is nil if the pack has no such delta, and never replaced after the scan.
	byBase map[object.ID][]int32
}

// addDelta is called only during the scan.
func (t *refDeltaTable) addDelta(base object.ID, index int32) {
	if t.byBase == nil {
		t.byBase = make(map[object.ID][]int32)
	}
	t.byBase[base] = append(t.byBase[base], index)
}

// takeDeltas removes and returns the deltas against base.
func (t *refDeltaTable) takeDeltas(base object.ID) []int32 {
	if t.byBase == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	indexes := t.byBase[base]
	delete(t.byBase, base)
	return indexes
}

// hasDeltas must not run concurrently with takeDeltas.
func (t *refDeltaTable) hasDeltas() bool { return len(t.byBase) > 0 }

// listBases returns the bases in the order of their first deltas. It must not
// run concurrently with takeDeltas.
func (t *refDeltaTable) listBases() []object.ID {
	ids := make([]object.ID, 0, len(t.byBase))
	for id := range t.byBase {
		ids = append(ids, id)
	}
	slices.SortFunc(ids, func(a, b object.ID) int { return int(t.byBase[a][0] - t.byBase[b][0]) })
	return ids
}
