package recovery

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrBucketInUse reports a log that has grown since it was read.
var ErrBucketInUse = errors.New("another process writes to the bucket; stop every instance, and run the command again")

// executePlan takes each step for all names before the next. After a crash anywhere, the bucket is
// again a copy that lacks some recent keys, and still has everything that the plan keeps.
func (p *planner) executePlan(ctx context.Context) error {
	drafts := p.listUndamagedDrafts()
	p.reportProgress("writing the changes")
	if err := runConcurrently(ctx, p.Concurrency, drafts, p.checkLogIsUnchanged); err != nil {
		return err
	}
	if err := runConcurrently(ctx, p.Concurrency, p.listDrafts(), p.storeLinks); err != nil {
		return err
	}
	for _, step := range []func(context.Context, *draft) error{
		p.storeDueMarker,
		p.storeChangeMarkers,
		p.truncateLog,
		p.fillErasedGaps,
		func(ctx context.Context, d *draft) error { return p.createSlots(ctx, d, d.appended[:d.releaseIndex]) },
		func(ctx context.Context, d *draft) error { return p.createSlots(ctx, d, d.appended[d.releaseIndex:]) },
		func(ctx context.Context, d *draft) error { return p.deleteKeys(ctx, d.garbageKeys) },
		p.deleteReportedSlots,
		p.deleteUploadMarker,
	} {
		if err := runConcurrently(ctx, p.Concurrency, drafts, step); err != nil {
			return err
		}
	}
	if err := p.deleteKeys(ctx, p.obsoleteLinkKeys); err != nil {
		return err
	}
	return collection.ReplaceLocation(ctx, p.Store, p.Location)
}

// checkLogIsUnchanged also protects against a listing that has omitted a key, as MinIO's may.
func (p *planner) checkLogIsUnchanged(ctx context.Context, d *draft) error {
	if d.report.isEmpty() {
		return nil
	}
	nextSlotKey := keys.GetSlotKey(d.name, d.getLastSlot()+1)
	for _, key := range append([]string{nextSlotKey}, d.report.MissingKeys...) {
		if slot, isSlot := keys.ParseSlotKey(key); isSlot && slices.Contains(d.slots, slot) || p.inventory.isDamaged(key) { // It is listed.
			continue
		}
		if _, err := p.Store.Get(ctx, key, objstore.Range{Length: 1}); err == nil {
			return fmt.Errorf("%s exists and was not listed: %w", key, ErrBucketInUse)
		} else if !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (p *planner) storeLinks(ctx context.Context, d *draft) error {
	for _, link := range d.links {
		if err := p.Store.Put(ctx, link.GetKey(), objstore.NewBody(nil)); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) storeDueMarker(ctx context.Context, d *draft) error {
	if d.report.isEmpty() && !d.needsCollection() {
		return nil
	}
	return p.Store.Put(ctx, keys.GetDueKey(p.Clock.ReadTime().Truncate(time.Minute), d.name, [8]byte{}), objstore.NewBody(nil))
}

// storeChangeMarkers precedes the changes, because a run that follows a crash does not see those that were completed.
// The deletion of the upload marker shows them again to a backup that has read the log in between.
func (p *planner) storeChangeMarkers(ctx context.Context, d *draft) error {
	if d.report.isEmpty() && len(d.appended) == 0 {
		return nil
	}
	if err := p.Store.Put(ctx, getUploadMarkerKey(d.name), objstore.NewBody(nil)); err != nil {
		return err
	}
	return job.PutHeadMarker(ctx, p.Store, d.name, d.state.GetPosition())
}

// getUploadMarkerKey returns the key of an empty upload whose window is slot 1. After a crash, the next run deletes it as garbage.
func getUploadMarkerKey(name reponame.Name) string {
	return keys.Upload{Expiry: 1, Hash: sha256.Sum256([]byte(actor))}.GetKey(name)
}

func (p *planner) deleteUploadMarker(ctx context.Context, d *draft) error {
	if d.report.isEmpty() && len(d.appended) == 0 {
		return nil
	}
	return p.Store.Delete(ctx, getUploadMarkerKey(d.name))
}

// truncateLog deletes what may have been computed from a lost slot, and then the discarded slots.
func (p *planner) truncateLog(ctx context.Context, d *draft) error {
	if d.report.isEmpty() && len(d.appended) == 0 && !d.hasUncheckedCopies() {
		return nil
	}
	staleKeys := slices.DeleteFunc(d.derivedKeys, func(key string) bool {
		slot := parseDerivedSlot(key)
		return slot > 0 && slot <= d.lastValidSlot
	})
	var slotKeys []string
	for _, slot := range d.listDiscardedSlots() {
		slotKeys = append(slotKeys, keys.GetSlotKey(d.name, slot))
	}
	if err := p.deleteKeys(ctx, staleKeys); err != nil {
		return err
	}
	return p.deleteKeys(ctx, slotKeys)
}

// fillErasedGaps stores an erasure in each of those slots. It follows any state, and no later slot depends on it.
func (p *planner) fillErasedGaps(ctx context.Context, d *draft) error {
	for _, slot := range d.erasedGaps {
		erasure := d.state.EraseRecord(&repostate.Record{Slot: slot, Stamp: repostate.Stamp{Time: d.state.Time}})
		if err := p.Store.Put(ctx, keys.GetSlotKey(d.name, slot), objstore.NewBody(erasure.Encode())); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) createSlots(ctx context.Context, d *draft, records []*repostate.Record) error {
	for _, record := range records {
		key, data := keys.GetSlotKey(d.name, record.Slot), record.Encode()
		err := p.Store.Create(ctx, key, data)
		if errors.Is(err, objstore.ErrExists) { // An earlier attempt of the same request may have succeeded.
			var stored []byte
			if stored, err = p.Store.Get(ctx, key, objstore.Range{}); err == nil && !bytes.Equal(stored, data) {
				err = ErrBucketInUse
			}
		}
		if err != nil {
			return fmt.Errorf("create %s: %w", key, err)
		}
	}
	return nil
}

func (p *planner) deleteKeys(ctx context.Context, storeKeys []string) error {
	for batch := range slices.Chunk(storeKeys, objstore.MaxPageKeys) {
		if err := p.Store.Delete(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}
