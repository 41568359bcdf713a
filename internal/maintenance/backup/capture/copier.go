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
	"github.com/veltrane/packlog/internal/repository/logstore"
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
	// capturedState is that of entry, and replay has the slots of manifest.
	capturedState *repostate.State
	replay        archive.Replay
	files         *fileSet
	head          logHead
	// isRecopy means that the backup's copy is not trusted.
	isRecopy bool
	// isEmptied is that of the markers.
	isEmptied bool
	// hasNewReset means that the Git LFS objects of files may not be those of the history.
	hasNewReset bool
	// redactingReset is the argument of redactSlot for each copied slot.
	redactingReset repostate.ResetSummary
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
		manifest, state, err = new(archive.Manifest), new(repostate.State), c.reportDamagedCopy(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	c.manifest, c.capturedState, c.replay = manifest, state, archive.NewReplay(state)
	c.files = newFileSet(a.Engine, a.source, c.writer, entry.Name, c.manifest.Files)
	return c, nil
}

// captureHead returns the entry of a slot that was the head after the call began. It reads slots before
// files, because a file is stored before the slot that names it. If collection has deleted a file
// meanwhile, a later slot has released it. If no slot has, the source has lost it.
func (c *copier) captureHead(ctx context.Context) (_ archive.Entry, err error) {
	if c.head, err = listHead(ctx, c.source, c.entry.Name); err != nil {
		return c.entry, err
	}
	if err := c.checkHistory(ctx); err != nil {
		return c.entry, err
	}
	if err := c.checkUnerasedSlot(ctx); err != nil {
		return c.entry, err
	}
	if c.isRecopy {
		c.discardSlots()
	}
	for isComplete := false; !isComplete; {
		if err := c.copyHistory(ctx); err != nil {
			return c.entry, err
		}
		if err := c.discardDamagedFiles(ctx); err != nil {
			return c.entry, err
		}
		if isComplete, err = c.files.copyFiles(ctx, c.replay.State); err != nil {
			return c.entry, err
		}
	}
	if c.replay.Slot == 0 && c.entry.Slot > 0 && !c.isNewSource && !c.isEmptied {
		return c.entry, fmt.Errorf("%w: the store has lost its whole log", repostate.ErrDamaged)
	}
	return c.writeEntry(ctx)
}

// checkHistory starts again before the first slot unless the source still has the last captured one, or a reset supersedes that.
func (c *copier) checkHistory(ctx context.Context) error {
	slot := c.replay.Slot
	if slot == 0 {
		return nil
	}
	data, err := c.readSlot(ctx, slot)
	if sha256.Sum256(data) == c.manifest.Log.LastSlotHash {
		return nil
	} else if err != nil && !errors.Is(err, objstore.ErrNotFound) && !c.head.readLastReset().SupersedesSlot(slot) {
		return err
	}
	if !c.isNewSource {
		if !c.isEmptied && !hasStamp(data, slot, c.replay.State.Stamp) {
			if err := c.checkDivergedSource(ctx, c.entry.Name); err != nil {
				return err
			}
		}
		c.warnings.Add(c.entry.Name, fmt.Sprintf("the store has lost or replaced slot %d, which snapshot %d still holds", slot, c.snapshot.Number-1))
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
	c.files.lfsObjectSizes = archive.LFSObjectSizes{}
}

// discardDamagedFiles makes a recopy forget, once, the blobs that do not have their hashes.
func (c *copier) discardDamagedFiles(ctx context.Context) error {
	if !c.isRecopy {
		return nil
	}
	c.isRecopy = false
	lostKeys, err := c.manifest.VisitBlobs(ctx, func(ctx context.Context, file archive.File) error {
		return c.CheckObject(ctx, c.backup.Store, c.writer.GetObject(file.Blob))
	})
	if !transfer.IsLost(err) {
		return err
	}
	for _, key := range lostKeys {
		c.files.blobs[key] = archive.BlobRef{}
	}
	return c.checkNotSuperseded(ctx)
}

func (c *copier) readSlot(ctx context.Context, slot uint64) ([]byte, error) {
	return c.source.Get(ctx, keys.GetSlotKey(c.entry.Name, slot), objstore.Range{})
}

// copyHistory is copySlots, and reads the Git LFS objects from the whole log again if a reset has changed its history.
func (c *copier) copyHistory(ctx context.Context) error {
	for hasOwnBundles := c.replay.Slot == 0; ; hasOwnBundles = true {
		if err := c.copySlots(ctx); err != nil || !c.hasNewReset {
			return err
		}
		c.hasNewReset = false
		if isDiscarded, err := c.discardPinActors(ctx); err != nil {
			return err
		} else if isDiscarded {
			continue
		}
		if isRead, err := c.readLFSObjectSizes(ctx); isRead || err != nil {
			return err
		} else if hasOwnBundles {
			return fmt.Errorf("the backup's store has lost slots of %s that were just written", c.entry.Name)
		}
	}
}

// readLFSObjectSizes takes the Git LFS objects from all slots of the manifest. If the backup has lost some, it discards them all.
func (c *copier) readLFSObjectSizes(ctx context.Context) (isRead bool, err error) {
	c.files.lfsObjectSizes, err = c.manifest.Log.ReadLFSObjectSizes(ctx, c.writer.Directory, c.replay.State)
	if transfer.IsLost(err) {
		c.discardSlots()
		return false, c.reportDamagedCopy(ctx, err)
	}
	return err == nil, err
}

func (c *copier) reportDamagedCopy(ctx context.Context, loss error) error {
	c.warnings.Add(c.entry.Name, "copied again, because its backup was damaged: "+loss.Error())
	return c.checkNotSuperseded(ctx)
}

// copySlots reads slots by number until one is absent. Through the known head, that is a gap.
func (c *copier) copySlots(ctx context.Context) error {
	for probeCount := 1; ; probeCount = min(2*probeCount, slotReadAhead) {
		firstSlot := c.replay.Slot + 1
		readSlot := func(ctx context.Context, index int) ([]byte, error) {
			return c.readSlotOrPlaceholder(ctx, firstSlot+uint64(index))
		}
		slotCount := int(max(c.head.listedSlot, c.replay.Slot)-c.replay.Slot) + probeCount
		for data, err := range transfer.ReadInOrder(ctx, slotCount, slotReadAhead, readSlot) {
			switch isAbsent := errors.Is(err, objstore.ErrNotFound); {
			case isAbsent && c.replay.Slot >= firstSlot && c.replay.State.Refs.IsLost():
				// This read may precede that of the ref file, and so the slot that has released that file. The next round repeats it.
				err = nil
			case isAbsent && c.replay.Slot >= c.head.knownSlot:
				return c.replay.CheckState()
			case isAbsent:
				err = fmt.Errorf("%w: slot %d is missing, although the log has reached slot %d", repostate.ErrDamaged, c.replay.Slot+1, c.head.knownSlot)
			case err == nil:
				err = c.appendSlot(ctx, data)
			}
			if err != nil {
				return err
			}
		}
	}
}

// readSlotOrPlaceholder returns a placeholder for a slot that cannot be read, and that is no part of the history.
func (c *copier) readSlotOrPlaceholder(ctx context.Context, slot uint64) ([]byte, error) {
	data, err := c.readSlot(ctx, slot)
	if err != nil && slot < c.head.listedSlot && c.head.readLastReset().SupersedesSlot(slot) {
		return (&repostate.SlotRecord{Slot: slot, IsPlaceholder: true}).Encode(), nil
	} else if placeholder := redactSlot(data, slot, c.redactingReset); placeholder != nil {
		return placeholder, nil
	}
	return data, err
}

func (c *copier) appendSlot(ctx context.Context, data []byte) error {
	previous := c.replay.State
	record, err := c.replay.AddSlot(data, logstore.NewRefFileReader(ctx, c.source))
	if err != nil {
		return err
	}
	if slot := c.replay.Slot; record.Slot != slot || record.IsPlaceholder {
		if reset := c.head.readLastReset(); !reset.SupersedesSlot(slot) && !reset.ErasesSlot(slot) {
			return fmt.Errorf("slot %d is %w, and no repair has superseded it", slot, repostate.ErrDamaged)
		}
	}
	c.files.lfsObjectSizes.AddRecord(record)
	c.hasNewReset = c.hasNewReset || record.GetReset() != nil && !record.IsErasure()
	for _, decision := range record.Decisions {
		if decision.Verdict.IsAccepted() {
			c.newRequirements = append(c.newRequirements, listRequirements(previous, decision.Operation)...)
		}
	}
	if record.IsErasure() && previous.LastReset.LastErasureSlot != record.Slot-1 {
		c.manifest.Log.UnerasedSlot = record.Slot - 1
	}
	c.hasNewSlot, c.endsInOldFormat = true, record.IsLegacy()
	return c.manifest.Log.AppendSlot(ctx, c.writer, data)
}

func (c *copier) writeEntry(ctx context.Context) (archive.Entry, error) {
	entry, state := c.entry, c.replay.State
	entry.Slot, entry.Status, entry.Problem = c.replay.Slot, state.Status, c.files.describeLoss()
	entry.IsImporting = state.Exists() && state.IsImporting
	adjustPinRequirements(c.newRequirements, entry.Name, state)
	requirements := slices.Concat(c.newRequirements, listVanishedPins(c.capturedState, state))
	if err := c.requirements.add(c.options.SpoolDirectory, entry.Name, requirements); err != nil {
		return entry, err
	}
	if entry.Slot == 0 || !c.hasNewSlot && slices.Equal(c.manifest.Files, c.files.required) {
		return entry, nil
	}
	if c.changedCount.Add(1); c.endsInOldFormat {
		c.hasOldFormat.Store(true)
	}
	if err := c.manifest.Log.Compact(ctx, c.writer, state); err != nil {
		return entry, err
	}
	c.manifest.Files = c.files.required
	return c.writer.WriteManifest(ctx, entry, c.manifest)
}
