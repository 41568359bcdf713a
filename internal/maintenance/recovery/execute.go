package recovery

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrBucketInUse reports a log that has grown since it was read.
var ErrBucketInUse = errors.New("another process writes to the bucket; stop every instance, and run the command again")

// executor writes the plan.
type executor struct {
	store     objstore.Store
	clock     *objstore.Clock
	inventory *inventory
	drafts    *draftSet
	links     *linkPlanner
	// location is that of Options, and lostPrefix the prefix of this run under keys.LostRoot.
	location, lostPrefix string
}

// executePlan takes each step for all names before the next. After a crash anywhere, the bucket is
// again a copy that lacks some recent keys, and still has everything that the plan keeps.
func (e *executor) executePlan(ctx context.Context) error {
	drafts := e.drafts.listUndamagedDrafts()
	e.drafts.reportProgress("writing the changes")
	if err := runConcurrently(ctx, e.drafts.concurrency, drafts, e.checkLogIsUnchanged); err != nil {
		return err
	}
	if err := e.saveFiles(ctx, drafts); err != nil {
		return err
	}
	if err := runConcurrently(ctx, e.drafts.concurrency, e.drafts.listDrafts(), e.storeLinks); err != nil {
		return err
	}
	for _, step := range []func(context.Context, *draft) error{
		e.storeDueMarker,
		e.storeChangeMarkers,
		e.truncateLog,
		e.fillErasedGaps,
		func(ctx context.Context, d *draft) error { return e.createSlots(ctx, d, d.appended[:d.releaseIndex]) },
		func(ctx context.Context, d *draft) error { return e.createSlots(ctx, d, d.appended[d.releaseIndex:]) },
		func(ctx context.Context, d *draft) error { return e.deleteKeys(ctx, d.garbageKeys) },
		e.deleteReportedSlots,
		e.deleteUploadMarker,
	} {
		if err := runConcurrently(ctx, e.drafts.concurrency, drafts, step); err != nil {
			return err
		}
	}
	if err := e.deleteKeys(ctx, e.links.obsoleteKeys); err != nil {
		return err
	}
	if err := e.deleteUsage(ctx); err != nil {
		return err
	}
	return collection.ReplaceLocation(ctx, e.store, e.location)
}

// checkLogIsUnchanged also protects against a listing that has omitted a key, as MinIO's may.
func (e *executor) checkLogIsUnchanged(ctx context.Context, d *draft) error {
	if d.report.isEmpty() {
		return nil
	}
	nextSlotKey := keys.GetSlotKey(d.name, d.getLastSlot()+1)
	for _, key := range append([]string{nextSlotKey}, d.report.MissingKeys...) {
		if slot, isSlot := keys.ParseSlotKey(key); isSlot && slices.Contains(d.slots, slot) || e.inventory.isDamaged(key) { // It is listed.
			continue
		}
		if _, err := e.store.Get(ctx, key, objstore.Range{Length: 1}); err == nil {
			return fmt.Errorf("%s exists and was not listed: %w", key, ErrBucketInUse)
		} else if !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (e *executor) storeLinks(ctx context.Context, d *draft) error {
	for _, link := range d.links {
		if err := e.store.Put(ctx, link.GetKey(), objstore.NewBody(nil)); err != nil {
			return err
		}
	}
	return nil
}

func (e *executor) storeDueMarker(ctx context.Context, d *draft) error {
	if d.report.isEmpty() && !d.needsCollection() {
		return nil
	}
	return e.store.Put(ctx, keys.GetDueKey(e.clock.ReadTime().Truncate(time.Minute), d.name, [8]byte{}), objstore.NewBody(nil))
}

// storeChangeMarkers precedes the changes, because a run that follows a crash does not see those that were completed.
// The deletion of the upload marker shows them again to a backup that has read the log in between.
func (e *executor) storeChangeMarkers(ctx context.Context, d *draft) error {
	if !d.isChanged() {
		return nil
	}
	if err := e.store.Put(ctx, getUploadMarkerKey(d.name), objstore.NewBody(nil)); err != nil {
		return err
	}
	return job.PutHeadMarker(ctx, e.store, d.name, d.state.GetPosition())
}

// getUploadMarkerKey returns the key of an empty upload whose window is slot 1. After a crash, the next run deletes it as garbage.
func getUploadMarkerKey(name reponame.Name) string {
	return keys.Upload{Expiry: 1, Hash: sha256.Sum256([]byte(actor))}.GetKey(name)
}

func (e *executor) deleteUploadMarker(ctx context.Context, d *draft) error {
	if !d.isChanged() {
		return nil
	}
	return e.store.Delete(ctx, getUploadMarkerKey(d.name))
}

// truncateLog deletes what may have been computed from a lost slot, and then the discarded slots.
func (e *executor) truncateLog(ctx context.Context, d *draft) error {
	if !d.isChanged() && !d.hasUncheckedCopies() {
		return nil
	}
	var slotKeys []string
	for _, slot := range d.listDiscardedSlots() {
		slotKeys = append(slotKeys, keys.GetSlotKey(d.name, slot))
	}
	if err := e.deleteKeys(ctx, d.listStaleKeys()); err != nil {
		return err
	}
	return e.deleteKeys(ctx, slotKeys)
}

// fillErasedGaps stores an erasure in each of those slots. It follows any state, and no later slot depends on it.
func (e *executor) fillErasedGaps(ctx context.Context, d *draft) error {
	for _, slot := range d.erasedGaps {
		erasure := d.state.EraseRecord(&repostate.SlotRecord{Slot: slot, Stamp: repostate.Stamp{Time: d.state.Time}})
		if err := e.store.Put(ctx, keys.GetSlotKey(d.name, slot), objstore.NewBody(erasure.Encode())); err != nil {
			return err
		}
	}
	return nil
}

func (e *executor) deleteKeys(ctx context.Context, storeKeys []string) error {
	for batch := range slices.Chunk(storeKeys, objstore.MaxPageKeys) {
		if err := e.store.Delete(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}

// deleteReportedSlots takes an undamaged draft. Its other link to itself stays while any state is unknown.
func (e *executor) deleteReportedSlots(ctx context.Context, d *draft) error {
	var linkKeys []string
	for _, link := range e.links.storedLinks.ListReportedSlots(d.name) {
		linkKeys = append(linkKeys, link.GetKey())
	}
	return e.deleteKeys(ctx, slices.Compact(linkKeys))
}

func (e *executor) createSlots(ctx context.Context, d *draft, records []*repostate.SlotRecord) error {
	for _, record := range records {
		key := keys.GetSlotKey(d.name, record.Slot)
		if isStored, err := logguard.CreateSlot(ctx, e.store, d.name, record.Slot, record.Encode()); err != nil || !isStored {
			return fmt.Errorf("create %s: %w", key, cmp.Or(err, ErrBucketInUse))
		}
	}
	return nil
}

// saveFiles precedes every other write. It also copies damaged files, byte for byte.
func (e *executor) saveFiles(ctx context.Context, drafts []*draft) error {
	var files []objstore.ObjectInfo
	for _, d := range drafts {
		files = append(files, d.savedFiles...)
	}
	engine := transfer.NewEngine(transfer.Options{})
	return runConcurrently(ctx, e.drafts.concurrency, files, func(ctx context.Context, info objstore.ObjectInfo) error {
		err := engine.CopyObject(ctx, e.store, transfer.Object{Key: info.Key, MinSize: info.Size, SkipsHashCheck: true}, func(content *io.SectionReader) error {
			return e.store.Put(ctx, keys.GetLostKey(e.lostPrefix, info.Key), content)
		})
		if isUnreadable(err) {
			return fmt.Errorf("copy to %s: %w; if it cannot heal that key, delete it and run the command again", e.lostPrefix, err)
		} else if err != nil {
			return fmt.Errorf("copy %s to %s: %w", info.Key, e.lostPrefix, err)
		}
		return nil
	})
}
