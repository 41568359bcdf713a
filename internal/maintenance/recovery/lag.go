package recovery

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// defect is a key that the copy lacks, or the first change that a rollback undoes.
type defect struct {
	description string
	// writtenAt is the latest time at which it can have been written.
	writtenAt time.Time
}

func (p *planner) exceedsMaxLag(writtenAt time.Time) bool {
	return p.newestSlotTime.Sub(writtenAt) > p.MaxLag
}

// enforceMaxLag marks as damaged each name whose rollback has a cause that is older than lag explains, or that may be.
func (p *planner) enforceMaxLag(ctx context.Context) error {
	for _, d := range p.listUndamagedDrafts() {
		if d.lacksWholeLog() && p.DiscardsMissingLogs {
			continue
		}
		defects, err := p.listDefects(ctx, d)
		if err != nil {
			return err
		}
		packDefects, err := p.listPacksOfMissingSlots(ctx, d)
		if err != nil {
			return err
		}
		defects = append(defects, packDefects...)
		if index := slices.IndexFunc(defects, func(found defect) bool { return p.exceedsMaxLag(found.writtenAt) }); index >= 0 {
			err = p.markOldDefect(ctx, d, defects[index])
		} else {
			err = p.keepUndatedSlots(ctx, d)
		}
		if err == nil && d.isDamaged() && !d.mayLackLastSlot {
			err = p.checkSlotAfterDefect(ctx, d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listDefects dates the rollback of d. Its own slots do not suffice: a fork, rename or restore
// of today can need a key of any age, and a checkpoint may be all that remains of a slot.
func (p *planner) listDefects(ctx context.Context, d *draft) (defects []defect, _ error) {
	if d.lastValidSlot == d.report.LastKnownSlot {
		return nil, nil
	}
	if first, err := p.findIntactRecord(ctx, d.listing, slices.All(d.listUndoneSlots())); err != nil {
		return nil, err
	} else if first != nil {
		defects = append(defects, defect{fmt.Sprintf("the slots from %d on", first.Slot), first.Time.ToTime()})
	}
	for _, key := range d.derivedKeys {
		if checkpoint, err := p.readUndoneCheckpoint(ctx, d, key); err != nil {
			return nil, err
		} else if checkpoint != nil {
			defects = append(defects, defect{fmt.Sprintf("the checkpoint of slot %d", checkpoint.Metadata.Slot), checkpoint.Metadata.Time.ToTime()})
		}
	}
	for _, key := range d.unsubstitutedKeys {
		name, _ := keys.ParseRepository(key)
		owner, err := p.loadDraft(ctx, name)
		if err != nil {
			return nil, err
		}
		if addedAt, isKnown := owner.head.keyTimes[key]; isKnown {
			defects = append(defects, defect{"every state that needs " + key, addedAt.ToTime()})
		}
	}
	return defects, nil
}

// listPacksOfMissingSlots dates the packs whose writers knew a slot after those of d.head.
// It leaves those of a name without a log to keepUndatedPacks, and omits those on which an interrupted run has decided.
func (p *planner) listPacksOfMissingSlots(ctx context.Context, d *draft) (defects []defect, _ error) {
	for _, key := range slices.Sorted(maps.Keys(d.content)) {
		if d.lacksWholeLog() || d.hasUploadMarker() || !mayHoldObjects(key) || parseBaseSlot(key) <= d.head.state.Slot {
			continue
		}
		writtenAt, err := p.readOriginalTime(ctx, d.content[key])
		if err != nil {
			return nil, err
		}
		defects = append(defects, defect{key, writtenAt})
	}
	return defects, nil
}

// readOriginalTime returns the listed time of a key that the store cannot read.
func (p *planner) readOriginalTime(ctx context.Context, info objstore.ObjectInfo) (time.Time, error) {
	writtenAt, err := objstore.ReadOriginalTime(ctx, p.Store, info)
	if isMissingOrDamaged(err) || isUnreadable(err) {
		err = nil
	}
	return writtenAt, err
}

// readUndoneCheckpoint returns nil unless key holds an intact checkpoint of a slot that d undoes.
func (p *planner) readUndoneCheckpoint(ctx context.Context, d *draft, key string) (checkpoint *repostate.Checkpoint, err error) {
	checkpoints := p.logs.Open(d.name).History.Checkpoints
	if name, ok := keys.ParseCheckpointKey(key); ok && name.Slot > d.lastValidSlot {
		checkpoint, err = checkpoints.ReadCheckpoint(ctx, name)
	} else if key == keys.GetLatestKey(d.name) {
		checkpoint, err = checkpoints.ReadLatestCheckpoint(ctx)
	}
	if isMissingOrDamaged(err) || err == nil && (checkpoint == nil || checkpoint.Metadata.Slot <= d.lastValidSlot) {
		return nil, nil
	}
	return checkpoint, err
}

func (p *planner) markOldDefect(ctx context.Context, d *draft, old defect) error {
	return p.markDamaged(ctx, d, fmt.Sprintf("a rollback would discard %s, which is %s older than the newest slot of the bucket",
		old.description, p.newestSlotTime.Sub(old.writtenAt).Round(time.Second)))
}

// markDamaged cancels the plan of d, and gives it the state whose packs must stay protected.
func (p *planner) markDamaged(ctx context.Context, d *draft, damage string) error {
	d.appended, d.report.Actions, d.report.Lost, d.report.Damage = nil, nil, nil, damage
	served, err := p.logs.Open(d.name).ReadState(ctx, repolog.Fresh) // A checkpoint may hide the defect.
	if isMissingOrDamaged(err) || isUnreadable(err) {
		served, err = d.head.state, nil
	}
	d.history = newHistory(served)
	return err
}

// readNewestSlotTime returns the time of the last intact slot of d, kept or not, that recovery did not write.
func (p *planner) readNewestSlotTime(ctx context.Context, d *draft) (time.Time, error) {
	if d.isDamaged() {
		return d.state.Time.ToTime(), nil
	}
	last, err := p.findIntactRecord(ctx, d.listing, slices.Backward(d.listSlotsAfter(d.head.state.Slot)))
	if last == nil {
		return d.head.lastServedAt, err
	}
	return last.Time.ToTime(), nil
}

func (p *planner) findIntactRecord(ctx context.Context, listed *listing, slots iter.Seq2[int, uint64]) (record *repostate.Record, err error) {
	for _, slot := range slots {
		if record, err = p.readIntactRecord(ctx, listed, slot); record != nil || err != nil {
			break
		}
	}
	return record, err
}
