package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxSlotWriteDelay bounds the difference between the time that a slot states and the modification time of its original key.
const maxSlotWriteDelay = time.Minute

// hasNewModificationTime reports whether the key of slot 1 was stored again, as a copying tool does.
func (d *draft) hasNewModificationTime() bool {
	return !d.head.firstSlotTime.IsZero() && d.firstSlotModifiedAt.Sub(d.head.firstSlotTime) > maxSlotWriteDelay
}

// findUndatedPack returns the key of a pack that proves a slot of a name without any, if nothing shows that it is recent. Otherwise it returns "".
func (p *planner) findUndatedPack(d *draft, isProtected map[string]bool) string {
	if len(d.slots) > 0 {
		return ""
	}
	for _, key := range slices.Sorted(maps.Keys(d.content)) {
		base, isPack := keys.ParsePackKey(key)
		isDated := !p.hasNewModificationTimes && d.content[key].ModifiedAt.Before(p.newestSlotTime)
		if isPack && base > 0 && !isProtected[key] && !isDated && !d.hasUploadOfPack(base) {
			return key
		}
	}
	return ""
}

// hasUploadOfPack reports whether l has an upload that may be an input or the announcement of a pack with base.
// Collection deletes both after the grace period, so such a pack is probably recent.
func (l *listing) hasUploadOfPack(base uint64) bool {
	for key := range l.content {
		if upload, isUpload := keys.ParseUploadKey(key); isUpload && (upload.Base < base || upload.Base == base && !upload.HasPack) {
			return true
		}
	}
	return false
}
