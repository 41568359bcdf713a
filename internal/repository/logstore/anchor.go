package logstore

import (
	"fmt"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// anchorCacheSize covers the validation of a push on a busy log. An older anchor costs a slot read.
const anchorCacheSize = 128

// ObserveState takes each state that a reader applies.
func (h *History) ObserveState(state *repostate.State) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.appliedReset, h.anchors[state.Slot%anchorCacheSize] = state.LastReset, state.GetPosition()
}

// CountAnchors returns the number of cached anchors.
func (h *History) CountAnchors() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.anchors)
}

// FindAnchor returns the anchor of slot if it is cached.
func (h *History) FindAnchor(slot uint64) (anchor repostate.Position, isCached bool) {
	if slot == 0 {
		return repostate.Position{}, true
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	anchor = h.anchors[slot%anchorCacheSize]
	return anchor, anchor.Slot == slot
}

// LoadAnchor returns the anchor of slot, or objstore.ErrNotFound.
func (h *History) LoadAnchor(slot uint64) (repostate.Position, error) {
	if anchor, isCached := h.FindAnchor(slot); isCached {
		return anchor, nil
	}
	record, err, _ := h.store.reads.Do(fmt.Sprint("anchor ", slot), func() (any, error) { return h.ReadRecord(h.store.runtime.GetContext(), slot) })
	if err != nil {
		return repostate.Position{}, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slot % anchorCacheSize
	if h.anchors[index].Slot != slot { // A slot that was applied during the read has precedence.
		h.anchors[index] = record.(*repostate.SlotRecord).GetPosition()
	}
	return h.anchors[index], nil
}
