package repolog

import (
	"fmt"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// anchorCacheSize covers the validation of a push on a busy log. An older anchor costs a slot read.
const anchorCacheSize = 128

// anchorCache holds the anchors of recent slots by their number modulo its size.
type anchorCache map[uint64]repostate.Position

func (c anchorCache) addAnchor(anchor repostate.Position) { c[anchor.Slot%anchorCacheSize] = anchor }

// findAnchor returns the anchor of slot if it is cached.
func (r *Reader) findAnchor(slot uint64) (anchor repostate.Position, isCached bool) {
	if slot == 0 {
		return repostate.Position{}, true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	anchor = r.anchors[slot%anchorCacheSize]
	return anchor, anchor.Slot == slot
}

// loadAnchor returns the anchor of slot, or objstore.ErrNotFound.
func (r *Reader) loadAnchor(slot uint64) (repostate.Position, error) {
	if anchor, isCached := r.findAnchor(slot); isCached {
		return anchor, nil
	}
	record, err, _ := r.reads.Do(fmt.Sprint("anchor ", slot), func() (any, error) { return r.ReadRecord(r.client.ctx, slot) })
	if err != nil {
		return repostate.Position{}, err
	}
	anchor := record.(*repostate.Record).GetPosition()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.anchors.addAnchor(anchor)
	return anchor, nil
}
