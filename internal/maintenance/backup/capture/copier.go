package capture

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// slotReadAhead bounds the slot reads that one repository has in flight.
const slotReadAhead = 64

// copier advances one repository from its entry to the head of its log.
type copier struct {
	*attempt
	entry    archive.Entry
	writer   archive.Writer
	manifest *archive.Manifest
	// replay has the slots of manifest.
	replay archive.Replay
	files  *fileSet
	// hasNewSlot means that manifest is no longer that of entry.
	hasNewSlot bool
	// endsInOldFormat describes the last new slot.
	endsInOldFormat bool
	// newRequirements holds what the new slots require of other repositories.
	newRequirements []requirement
}

// openCopier returns a copier at the slot of entry, or before the first slot if the backup has lost that state.
func (a *attempt) openCopier(ctx context.Context, entry archive.Entry) (*copier, error) {
	c := &copier{attempt: a, entry: entry, writer: a.backup.OpenRepository(entry.Name).NewWriter(a.snapshot.Number)}
	manifest, state, err := c.writer.LoadRepository(ctx, entry)
	if transfer.IsLost(err) {
		a.warnings.Add(entry.Name, "copied again, because its backup was damaged: "+err.Error())
		manifest, state, err = new(archive.Manifest), new(repostate.State), a.checkNotSuperseded(ctx)
	}
	if err != nil {
		return nil, err
	}
	c.manifest, c.replay = manifest, archive.NewReplay(state)
	c.files = newFileSet(a.Engine, a.source, c.writer, entry.Name, c.manifest.Files)
	return c, nil
}

// captureHead returns the entry of a slot that was the head after the call began. It reads slots before
// files, because a file is stored before the slot that names it. If collection has deleted a file
// meanwhile, a later slot has released it. If no slot has, the source has lost it.
func (c *copier) captureHead(ctx context.Context) (archive.Entry, error) {
	if err := c.checkHistory(ctx); err != nil {
		return c.entry, err
	}
	if err := c.checkUnerasedSlot(ctx); err != nil {
		return c.entry, err
	}
	listedSlot, err := c.findListedHead(ctx)
	if err != nil {
		return c.entry, err
	}
	for isComplete := false; !isComplete; {
		if err := c.copySlots(ctx, listedSlot); err != nil {
			return c.entry, err
		}
		if isComplete, err = c.files.copyFiles(ctx, c.replay.State); err != nil {
			return c.entry, err
		}
	}
	if c.replay.Slot == 0 && c.entry.Slot > 0 && !c.isNewSource {
		return c.entry, fmt.Errorf("%w: the store has lost its whole log", repostate.ErrDamaged)
	}
	return c.writeEntry(ctx)
}

// checkHistory starts again before the first slot unless the source still has the last captured one.
func (c *copier) checkHistory(ctx context.Context) error {
	if c.replay.Slot == 0 {
		return nil
	}
	data, err := c.readSlot(ctx, c.replay.Slot)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) || sha256.Sum256(data) == c.manifest.Log.LastSlotHash {
		return err
	}
	if !c.isNewSource {
		c.warnings.Add(c.entry.Name, fmt.Sprintf("the store has lost or replaced slot %d, which snapshot %d still holds",
			c.replay.Slot, c.snapshot.Number-1))
	}
	c.discardSlots()
	return nil
}

// checkUnerasedSlot starts again before the first slot if an erasure has replaced Log.UnerasedSlot.
func (c *copier) checkUnerasedSlot(ctx context.Context) error {
	slot := c.manifest.Log.UnerasedSlot
	if slot == 0 {
		return nil
	}
	data, err := c.readSlot(ctx, slot)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	if record, err := repostate.DecodeRecord(data, slot); err == nil && record.IsErasure() {
		c.discardSlots()
	}
	return nil
}

func (c *copier) discardSlots() {
	c.manifest.Log, c.replay = archive.Log{}, archive.NewReplay(new(repostate.State))
}

func (c *copier) readSlot(ctx context.Context, slot uint64) ([]byte, error) {
	return c.source.Get(ctx, keys.GetSlotKey(c.entry.Name, slot), objstore.Range{})
}

// findListedHead returns the newest slot that a listing shows, or 0.
func (c *copier) findListedHead(ctx context.Context) (uint64, error) {
	query := objstore.ListQuery{Prefix: keys.GetSlotsPrefix(c.entry.Name), MaxKeys: 1}
	for info, err := range objstore.ListAll(ctx, c.source, query) {
		if slot, ok := keys.ParseSlotKey(info.Key); ok || err != nil {
			return slot, err
		}
	}
	return 0, nil
}

// copySlots reads slots by number until one is absent. Through listedSlot, that is a gap.
func (c *copier) copySlots(ctx context.Context, listedSlot uint64) error {
	for probeCount := 1; ; probeCount = min(2*probeCount, slotReadAhead) {
		firstSlot := c.replay.Slot + 1
		readSlot := func(ctx context.Context, index int) ([]byte, error) { return c.readSlot(ctx, firstSlot+uint64(index)) }
		slotCount := int(max(listedSlot, c.replay.Slot)-c.replay.Slot) + probeCount
		for data, err := range transfer.ReadInOrder(ctx, slotCount, slotReadAhead, readSlot) {
			switch isAbsent := errors.Is(err, objstore.ErrNotFound); {
			case isAbsent && c.replay.Slot >= listedSlot:
				return c.replay.Damage
			case isAbsent:
				err = fmt.Errorf("%w: slot %d is missing, although slot %d exists", repostate.ErrDamaged, c.replay.Slot+1, listedSlot)
			case err == nil:
				err = c.appendSlot(ctx, data)
			}
			if err != nil {
				return err
			}
		}
	}
}

func (c *copier) appendSlot(ctx context.Context, data []byte) error {
	previous := c.replay.State
	record, err := c.replay.AddSlot(data)
	if err != nil {
		return err
	}
	for _, decision := range record.Decisions {
		if decision.Verdict.IsAccepted() {
			c.files.addLargeObjects(decision.Operation)
			c.newRequirements = append(c.newRequirements, listRequirements(previous, decision.Operation)...)
		}
	}
	if record.IsErasure() && previous.LastReset.LastErasureSlot != record.Slot-1 {
		c.manifest.Log.UnerasedSlot = record.Slot - 1
	}
	c.hasNewSlot, c.endsInOldFormat = true, record.LegacyVersion != 0
	return c.manifest.Log.AppendSlot(ctx, c.writer, data)
}

func (c *copier) writeEntry(ctx context.Context) (archive.Entry, error) {
	entry := c.entry
	entry.Slot, entry.Status, entry.Problem = c.replay.Slot, c.replay.State.Status, c.files.describeLoss()
	if entry.Slot == 0 || !c.hasNewSlot && slices.Equal(c.manifest.Files, c.files.required) {
		return entry, nil
	}
	if c.changedCount.Add(1); c.endsInOldFormat {
		c.hasOldFormat.Store(true)
	}
	relaxUnusedPins(c.newRequirements, c.replay.State)
	if err := c.requirements.add(c.options.SpoolDirectory, entry.Name, c.newRequirements); err != nil {
		return entry, err
	}
	if err := c.manifest.Log.Compact(ctx, c.writer, c.replay.State); err != nil {
		return entry, err
	}
	c.manifest.Files = c.files.required
	return c.writer.WriteManifest(ctx, entry, c.manifest)
}
