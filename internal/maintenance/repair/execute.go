package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrPlanOutdated reports that a running instance has written a slot with which the Plan does not agree.
var ErrPlanOutdated = errors.New("the log has changed since the repair was planned")

// Execute repairs the log while instances run. It changes no stored slot. model_test.go checks the order of its steps.
//
// A crash before the Reset leaves placeholders, at which readers report the same damage as at
// the gap, and copies of packs, which are collected. A crash after it leaves a repaired log,
// which incremental backups see after its next write or repair.
func (p *Plan) Execute(ctx context.Context) error {
	if err := p.expandState(ctx); err != nil {
		return err
	}
	options := p.LogOptions
	options.ReadWallClock = p.stored.log.Runtime.ReadWallClock
	logs := repolog.NewClient(p.store, options)
	defer logs.Close()
	search, err := p.startHolderSearch(ctx, logs)
	if err != nil {
		return err
	}
	if err := p.repairLog(ctx, logs); err != nil {
		return err
	}
	if err := search.deleteReportedSlots(ctx, p); err != nil {
		return err
	}
	return search.linkHolders(ctx, p.name)
}

func (p *Plan) repairLog(ctx context.Context, logs *repolog.Client) error {
	if p.state != nil && p.state.Refs.IsLost() {
		return fmt.Errorf("the initial refs of the fork %s are %w too; replace it from a backup", p.name, repostate.ErrDamaged)
	}
	substitutes, err := p.fillGaps(ctx)
	if err != nil {
		return err
	}
	if len(substitutes) == 0 && !p.hasInvalidCheckpoint {
		return errors.Join(p.markLastReset(ctx), p.deleteCheckpoints(ctx, p.invalidKeys))
	}
	reset := &repostate.Reset{LastErasureSlot: p.stored.lastReset.LastErasureSlot}
	if reset.Substitutes, err = p.addEarlierSubstitutes(ctx, logs.Open(p.name), substitutes); err != nil {
		return err
	}
	if err := p.prepareDelivery(ctx); err != nil {
		return err
	}
	if err := p.skipLostSlotNumbers(ctx, logs.Open(p.name)); err != nil {
		return err
	}
	if err := p.appendReset(ctx, logs, reset); err != nil {
		return err
	}
	// The checkpoints hold the lost history, which a restore of a deleted repository would read.
	return errors.Join(p.deleteCheckpoints(ctx, p.stored.checkpointKeys), p.putDueMarker(ctx, 0))
}

// fillGaps creates each absent slot, so that no instance takes it for the end of the
// log. It returns the Records that the store then does not hold with their original bytes.
func (p *Plan) fillGaps(ctx context.Context) (substitutes []repostate.Substitute, _ error) {
	for _, record := range p.Records {
		original, isRestored := p.copies[record.Slot], false
		isIntact, isAbsent := false, slices.Contains(p.stored.absentSlots, record.Slot)
		if slices.Contains(p.stored.damagedSlots, record.Slot) { // The store may have lost it after the listing.
			isIntact, isAbsent = p.readSlotCondition(ctx, record.Slot)
		}
		if isAbsent {
			content := original
			if isRestored = original != nil; !isRestored {
				content = (&repostate.SlotRecord{Slot: record.Slot, IsPlaceholder: true, LastResetSlot: p.stored.lastReset.Slot}).Encode()
			}
			// The slot was written before, so no exclusive period covers it.
			if isStored, err := objstore.CreateOrCompare(ctx, p.store, keys.GetSlotKey(p.name, record.Slot), content); err != nil {
				return nil, fmt.Errorf("create slot %d of %s: %w", record.Slot, p.name, err)
			} else if !isStored {
				return nil, fmt.Errorf("%w: slot %d of %s: %w", ErrPlanOutdated, record.Slot, p.name, objstore.ErrExists)
			}
		} else if isIntact {
			return nil, fmt.Errorf("%w: slot %d of %s is intact again: %w", ErrPlanOutdated, record.Slot, p.name, objstore.ErrExists)
		}
		switch {
		case original == nil:
			substitutes = append(substitutes, repostate.Substitute{Slot: record.Slot, Frame: record.Encode()})
		case !isRestored:
			substitutes = append(substitutes, repostate.Substitute{Slot: record.Slot, Frame: original})
		}
	}
	return substitutes, nil
}

// readSlotCondition reports whether one read of slot returns a record that readers can apply, or finds no key.
func (p *Plan) readSlotCondition(ctx context.Context, slot uint64) (isIntact, isAbsent bool) {
	ctx = objstore.WithRetryCondition(ctx, func(error) bool { return false })
	stored, readErr := p.store.Get(ctx, keys.GetSlotKey(p.name, slot), objstore.Range{})
	record, err := repostate.DecodeRecord(stored, slot)
	return err == nil && !record.IsPlaceholder, errors.Is(readErr, objstore.ErrNotFound)
}

// addEarlierSubstitutes returns substitutes with those of the last Reset, so that readers need only one Reset.
func (p *Plan) addEarlierSubstitutes(ctx context.Context, log *repolog.Log, substitutes []repostate.Substitute) ([]repostate.Substitute, error) {
	if p.stored.lastReset.Slot == 0 {
		return substitutes, nil
	}
	record, err := log.History.ReadRecord(ctx, p.stored.lastReset.Slot)
	if err != nil {
		return nil, err
	}
	substitutes = append(substitutes, record.GetReset().Substitutes...)
	slices.SortStableFunc(substitutes, func(left, right repostate.Substitute) int { return cmp.Compare(left.Slot, right.Slot) })
	return slices.CompactFunc(substitutes, func(left, right repostate.Substitute) bool { return left.Slot == right.Slot }), nil
}

// appendReset completes reset and creates the slot after the head with it. That is the commit point: every
// instance must read that slot before it can write. If an instance wins the slot, the repaired state follows it.
func (p *Plan) appendReset(ctx context.Context, logs *repolog.Client, reset *repostate.Reset) error {
	log, committer := logs.Open(p.name), commit.NewCommitter(logs.Open(p.name), logs.Open)
	for lostCount := 0; ; {
		if err := p.catchUp(ctx, log); err != nil {
			return err
		}
		copiedCount, err := p.copyRevivedPacks(ctx, reset)
		if err != nil {
			return err
		} else if copiedCount > 0 {
			continue
		}
		reset.State = p.state.NewCheckpoint(0)
		hash := p.state.GetPosition().Hash // As a writer ID, it gives the Resets of different histories different stamps.
		record := reset.NewRecord(repairActor, repostate.Stamp{Time: repostate.NewTimestamp(log.Runtime.ReadWallClock()), WriterID: binary.BigEndian.Uint64(hash[:])})
		frame := record.Seal()
		switch isStored, err := p.appendSlot(ctx, record, frame); {
		case err != nil:
			return err
		case isStored:
			p.ResetSlot, p.state = record.Slot, p.state.Apply(record)
			return errors.Join(p.store.Put(ctx, p.getResetCopyKey(record.Slot), objstore.NewBody(frame)),
				job.PutHeadMarker(ctx, p.store, p.name, record.GetPosition()), log.SettleAfterReset(ctx, record))
		case lostCount == maxReservationCount:
			return fmt.Errorf("instances wrote slot %d of %s despite %d reservations; check their clocks", record.Slot, p.name, lostCount)
		}
		reserveSlot(ctx, committer, record.Slot, 1<<lostCount)
		lostCount++
	}
}

// maxReservationCount bounds the reservations of a repair, whose lifetime doubles from 1 s to 64 s.
const maxReservationCount = 7

// reserveSlot commits a ReserveSlot on the state that the running instances have. It ignores
// errors, because that state may be unreadable, and the Reset can win without a reservation.
func reserveSlot(ctx context.Context, committer *commit.Committer, headSlot uint64, lifetimeSeconds uint8) {
	operation := repostate.Operation{Actor: repairActor, ValidatedAt: headSlot, ReserveSlot: &repostate.ReserveSlot{LifetimeSeconds: lifetimeSeconds}}
	_, _ = committer.CommitUpload(ctx, commit.Upload{Operation: operation})
}

// markLastReset stores the head marker of an earlier repair, which may have crashed after its Reset.
func (p *Plan) markLastReset(ctx context.Context) error {
	if p.stored.lastReset.Slot != p.stored.head {
		return nil
	}
	frame, err := p.store.Get(ctx, keys.GetSlotKey(p.name, p.stored.head), objstore.Range{})
	if err != nil {
		return err
	}
	record, err := repostate.DecodeRecord(frame, p.stored.head)
	if err != nil {
		return err
	}
	return job.PutHeadMarker(ctx, p.store, p.name, record.GetPosition())
}

// catchUp applies to the repaired state the slots that running instances have written on the lost one.
func (p *Plan) catchUp(ctx context.Context, log *repolog.Log) error {
	head, err := p.findListedHead(ctx)
	if err != nil {
		return err
	}
	if head, err = log.Store.SkipUnlistedSlots(ctx, max(head, p.state.Slot)); err != nil {
		return err
	}
	for record, err := range log.History.ReadRecords(ctx, p.state.Slot+1, head) {
		if err != nil {
			return err
		}
		if record.GetReset() != nil || !record.FollowsState(p.state) || p.state.CountContradictions(record) > 0 {
			return fmt.Errorf("%w: slot %d of %s does not follow from the rebuilt slots", ErrPlanOutdated, record.Slot, p.name)
		}
		p.state = p.state.Apply(record)
	}
	if len(p.Records) > 0 && p.Records[0].IsLost && needsHistory(p.state, p.Records[0].Slot) {
		return fmt.Errorf("%w: %s was deleted or renamed", ErrPlanOutdated, p.name)
	}
	return nil
}

func (p *Plan) findListedHead(ctx context.Context) (uint64, error) {
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: keys.GetSlotsPrefix(p.name), MaxKeys: 1}) {
		if slot, ok := keys.ParseSlotKey(info.Key); ok || err != nil {
			return slot, err
		}
	}
	return 0, nil
}

// appendSlot stores frame, which holds record, after the last slot of p.state. It returns false if another writer wins that slot.
func (p *Plan) appendSlot(ctx context.Context, record *repostate.SlotRecord, frame []byte) (isStored bool, err error) {
	if err := p.readBackLastSlot(ctx); err != nil {
		return false, err
	}
	if isStored, err = logguard.CreateFinalSlot(ctx, p.store, p.name, record, frame); err != nil {
		return false, fmt.Errorf("create slot %d of %s: %w", record.Slot, p.name, err)
	} else if isStored {
		p.lastAppendedSlot = record.Slot
	}
	return isStored, nil
}

// readBackLastSlot fails if a racing write replaces the last slot of p.state, whose replacement an instance may then acknowledge.
func (p *Plan) readBackLastSlot(ctx context.Context) error {
	slot := p.state.Slot
	if slot == p.lastAppendedSlot || slices.ContainsFunc(p.Records, func(rebuilt *repostate.SlotRecord) bool { return rebuilt.Slot == slot }) {
		return nil
	}
	isReplaced, err := logguard.ReadBackSlot(ctx, p.store, p.name, slot, p.state.Stamp)
	if isReplaced {
		return fmt.Errorf("%w: slot %d of %s was overwritten", ErrPlanOutdated, slot, p.name)
	}
	return err
}

func (p *Plan) deleteCheckpoints(ctx context.Context, storeKeys []string) error {
	if len(storeKeys) == 0 {
		return nil
	}
	if err := p.store.Delete(ctx, storeKeys...); err != nil {
		return fmt.Errorf("delete checkpoints of %s: %w", p.name, err)
	}
	return nil
}
