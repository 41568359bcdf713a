package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// lagLimit applies Options.MaxLag to the times that slots and checkpoints state.
type lagLimit struct {
	maxLag time.Duration
	// slotTimes holds the time of the newest slot of each name, and newestSlotTime approximates the time of the copy.
	slotTimes      map[reponame.Name]time.Time
	newestSlotTime time.Time
}

// defect is a key that the copy lacks, or the first change that a rollback undoes.
type defect struct {
	description string
	// writtenAt is the latest time at which it can have been written.
	writtenAt time.Time
}

func (l *lagLimit) addSlotTime(name reponame.Name, slotTime time.Time) {
	if l.slotTimes[name] = slotTime; slotTime.After(l.newestSlotTime) {
		l.newestSlotTime = slotTime
	}
}

// addDroppedSlotTimes counts the slots that earlier runs have dropped. Otherwise a repeated run would take the copy for an older one, and discard more.
func (l *lagLimit) addDroppedSlotTimes(ctx context.Context, store objstore.Store) error {
	var previousPrefix string
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.LostRoot}) {
		if err != nil {
			return err
		}
		originalKey, _ := keys.ParseLostKey(info.Key)
		slot, isSlot := keys.ParseSlotKey(originalKey)
		prefix := info.Key[:max(strings.LastIndex(info.Key, "/slots/"), 0)]
		if !isSlot || prefix == previousPrefix { // The newest slot of each run and name is listed first.
			continue
		}
		frame, err := store.Get(ctx, info.Key, objstore.Range{})
		if err != nil && !isMissingOrDamaged(err) && !isUnreadable(err) {
			return err
		}
		if record, err := repostate.DecodeRecord(frame, slot); err == nil {
			if previousPrefix = prefix; record.Time.ToTime().After(l.newestSlotTime) {
				l.newestSlotTime = record.Time.ToTime()
			}
		}
	}
	return nil
}

func (l *lagLimit) isExceeded(writtenAt time.Time) bool {
	return l.newestSlotTime.Sub(writtenAt) > l.maxLag
}

func (l *lagLimit) describeExcess(old defect) string {
	return fmt.Sprintf("a rollback would discard %s, which is %s older than the newest slot of the bucket",
		old.description, l.newestSlotTime.Sub(old.writtenAt).Round(time.Second))
}

// lagChecker finds the rollbacks whose cause is provably older than lag explains.
type lagChecker struct {
	reader              *logReader
	drafts              *draftSet
	lag                 *lagLimit
	discardsMissingLogs bool
}

// enforceMaxLag marks the names of those rollbacks as damaged.
func (c *lagChecker) enforceMaxLag(ctx context.Context) error {
	for _, d := range c.drafts.listUndamagedDrafts() {
		if d.lastValidSlot >= d.report.LastKnownSlot || d.lacksWholeLog() && c.discardsMissingLogs {
			continue
		}
		defects, err := c.listDefects(ctx, d)
		if index := slices.IndexFunc(defects, func(found defect) bool { return c.lag.isExceeded(found.writtenAt) }); index >= 0 {
			err = c.drafts.markDamaged(ctx, d, c.lag.describeExcess(defects[index]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listDefects dates the rollback of d. Its own slots do not suffice: a fork, rename or restore
// of today can need a key of any age, and a checkpoint may be all that remains of a slot.
func (c *lagChecker) listDefects(ctx context.Context, d *draft) (defects []defect, _ error) {
	if first, err := c.reader.findIntactRecord(ctx, d.listing, slices.All(d.listUndoneSlots())); err != nil {
		return nil, err
	} else if first != nil {
		defects = append(defects, defect{fmt.Sprintf("the slots from %d on", first.Slot), first.Time.ToTime()})
	}
	for _, key := range d.derivedKeys {
		if checkpoint, err := c.reader.readCheckpoint(ctx, d.name, key, d.lastValidSlot); err != nil {
			return nil, err
		} else if checkpoint != nil {
			defects = append(defects, defect{fmt.Sprintf("the checkpoint of slot %d", checkpoint.Metadata.Slot), checkpoint.Metadata.Time.ToTime()})
		}
	}
	for _, key := range d.unsubstitutedKeys {
		owner, err := c.drafts.loadOwner(ctx, key)
		if err != nil {
			return nil, err
		}
		if added, isKnown := owner.head.additions[key]; isKnown {
			defects = append(defects, defect{"every state that needs " + key, added.time.ToTime()})
		}
	}
	return defects, nil
}
