package recovery

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// garbagePlanner disposes of the keys that no kept state needs.
type garbagePlanner struct {
	drafts *draftSet
	// lostPrefix is the prefix of this run under keys.LostRoot.
	lostPrefix string
}

func (g *garbagePlanner) planGarbage(ctx context.Context) error {
	if err := g.loadOwners(ctx); err != nil {
		return err
	}
	isProtected, err := g.drafts.listProtectedKeys(ctx)
	if err != nil {
		return err
	}
	isSaved, hasUnknownState := make(map[string]bool), g.drafts.findUnknownState() != nil
	for _, d := range g.drafts.listUndamagedDrafts() {
		// A name with an unknown state may have inherited any object. A run that finds the log of that fork links them.
		isKept := func(key string) bool {
			return isProtected[getProtectionKey(key)] || hasUnknownState && mayHoldObjects(key) && !d.isDecided(key)
		}
		if err := d.planGarbage(isKept); err != nil {
			return err
		} else if !d.isChanged() {
			continue
		}
		for _, info := range g.listDroppedFiles(d, isProtected) {
			if !isSaved[info.Key] {
				isSaved[info.Key], d.savedFiles = true, append(d.savedFiles, info)
			}
		}
		if len(d.savedFiles) > 0 {
			d.report.addAction("save %d dropped keys under %s", len(d.savedFiles), g.lostPrefix)
		}
	}
	return nil
}

// loadOwners completes the releasedKeys of each draft, and drafts their owners, whose states may protect them.
func (g *garbagePlanner) loadOwners(ctx context.Context) error {
	for _, d := range g.drafts.listUndamagedDrafts() {
		if d.lastValidSlot < d.head.state.Slot || len(d.substitutedKeys) > 0 {
			d.releasePacks(append(d.head.state.ListLiveAndPinnedPacks(), d.head.state.DescribeRefFiles()...))
		}
		if err := g.drafts.scanner.reader.inventory.loadAttachments(ctx, d.listing, d.releasedOwners...); err != nil {
			return err
		}
		d.releasedKeys = d.attachments.appendAttachmentKeys(d.releasedKeys)
		for _, key := range d.releasedKeys {
			if _, err := g.drafts.loadOwner(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// listDroppedFiles returns the undone slots of d with their copies, and the content that the run deletes or leaves to collection.
func (g *garbagePlanner) listDroppedFiles(d *draft, isProtected map[string]bool) (files []objstore.ObjectInfo) {
	for _, slot := range d.listUndoneSlots() {
		files = append(files, objstore.ObjectInfo{Key: keys.GetSlotKey(d.name, slot)})
	}
	for _, key := range d.listStaleKeys() {
		if d.lastValidSlot < d.report.LastKnownSlot && holdsSlots(d.name, key) {
			files = append(files, objstore.ObjectInfo{Key: key})
		}
	}
	for _, key := range d.listUndecidedKeys() {
		if info := d.content[key]; !isProtected[getProtectionKey(key)] && key != getUploadMarkerKey(d.name) {
			files = append(files, info)
		}
	}
	// A Git LFS object that no kept slot has registered is served no more, although its prefix may stay protected.
	for _, info := range d.listFiles(keys.GetLFSPrefix(d.name, d.state.CreatedSlot)) {
		if _, isRegistered := d.additions[info.Key]; !isRegistered && !d.report.isEmpty() {
			files = append(files, info)
		}
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(d.releasedKeys))) {
		if owner, _ := keys.ParseRepository(key); !isProtected[key] {
			files = append(files, g.drafts.byName[owner].listFiles(key)...)
		}
	}
	return files
}

// holdsSlots reports whether a derived key of name is a checkpoint, a ref table or a copy of slots. The others can be computed again.
func holdsSlots(name reponame.Name, key string) bool {
	return strings.HasPrefix(key, keys.LogRoot) || key == keys.GetTailKey(name) || strings.HasPrefix(key, keys.GetDerivedKey(name, keys.ResetCopy, ""))
}

// planGarbage disposes of the keys that lost slots wrote. Their slot numbers will be used again,
// so none of them may ever be committed: each is deleted, or fenced if isKept selects it.
func (d *draft) planGarbage(isKept func(key string) bool) (err error) {
	floor, fencedCount := d.state.Floor, 0
	for _, key := range d.listUndecidedKeys() {
		if !isKept(key) {
			d.garbageKeys = append(d.garbageKeys, key)
		} else if strings.HasPrefix(key, keys.UploadsRoot) && parseBaseSlot(key) >= floor {
			fencedCount, err = fencedCount+1, cmp.Or(err, d.fencePast(parseBaseSlot(key)))
		}
	}
	if fencedCount > 0 {
		d.report.addAction("fence %d uploads that no slot refers to, and that another name may use", fencedCount)
	}
	for key := range d.content { // Collection takes a key from beyond the end of the log as the sign of a copy.
		if _, isGarbage := slices.BinarySearch(d.garbageKeys, key); !isGarbage {
			err = cmp.Or(err, d.extendTo(max(parseBaseSlot(key), 1)))
		}
	}
	if err != nil || len(d.garbageKeys) == 0 {
		return err
	}
	d.report.addAction("remove %d keys that no slot refers to", len(d.garbageKeys))
	for _, key := range d.garbageKeys {
		if mayHoldObjects(key) && d.lacksWholeLog() {
			d.report.addAction("remove %s (%d bytes), since the copy has no log of this name", key, d.content[key].Size)
		}
	}
	return d.fencePast(d.state.Slot)
}
