package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxSlotWriteDelay bounds the difference between the time that a slot states and the modification time of its original key.
const maxSlotWriteDelay = time.Minute

// hasNewModificationTime reports whether the key of slot 1 was stored again, as a copying tool does.
func (d *draft) hasNewModificationTime() bool {
	return !d.head.firstSlotTime.IsZero() && d.firstSlotModifiedAt.Sub(d.head.firstSlotTime) > maxSlotWriteDelay
}

// keepUndatedPacks marks as damaged each name that has no slot, but packs of unknown age. Its message names no key that a fork with a log needs.
func (p *planner) keepUndatedPacks(ctx context.Context) error {
	isProtected := p.listProtectedKeys()
	for _, d := range p.listUndamagedDrafts() {
		packKeys := p.listUndatedPacks(d, isProtected)
		if len(packKeys) == 0 {
			continue
		}
		damage := fmt.Sprintf("its whole log is missing, and its packs may be old; copy %s; to discard the repository instead, first copy every other missing log that you keep and run recover again, "+
			"and then delete only the keys that it prints; no fork with a log needs these: %s",
			keys.GetPrefix(keys.LogRoot, d.name), strings.Join(packKeys, " "))
		if err := p.markDamaged(ctx, d, damage); err != nil {
			return err
		}
	}
	return nil
}

// listUndatedPacks returns the sorted keys of the unprotected packs that prove a slot of a name without any, unless something shows that they are recent.
func (p *planner) listUndatedPacks(d *draft, isProtected map[string]bool) (packKeys []string) {
	if len(d.slots) > 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(d.content)) {
		base, isPack := keys.ParsePackKey(key)
		isDated := !p.hasNewModificationTimes && d.content[key].ModifiedAt.Before(p.newestSlotTime)
		if isPack && base > 0 && !isProtected[key] && !isDated && !d.hasUploadOfPack(base) {
			packKeys = append(packKeys, key)
		}
	}
	return packKeys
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
