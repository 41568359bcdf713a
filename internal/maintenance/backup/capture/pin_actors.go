package capture

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// An erasure supersedes a slot with the actor of a pin by a reset, and then overwrites it without that actor.
// No marker follows that overwrite, so a snapshot that has the reset has the replacement too.

// redactSlot returns the replacement for data if reset supersedes that slot and it has the actor of a pin, and otherwise nil.
func redactSlot(data []byte, slot uint64, reset repostate.ResetSummary) []byte {
	if !reset.SupersedesSlot(slot) {
		return nil
	}
	record, err := repostate.DecodeRecord(data, slot)
	if err != nil || !slices.ContainsFunc(record.Decisions, repair.HasPinActor) {
		return nil
	}
	return repair.EncodeWithoutPinActors(record)
}

// discardPinActors starts again before the first slot if the manifest has a slot that redactSlot replaces.
func (c *copier) discardPinActors(ctx context.Context) (isDiscarded bool, err error) {
	slot, reset := uint64(0), c.replay.State.LastReset
	for data, err := range c.manifest.Log.ReadSlots(ctx, c.writer.Directory) {
		if transfer.IsLost(err) { // readLFSObjectSizes reports that.
			return false, nil
		} else if err != nil {
			return false, err
		}
		if slot++; redactSlot(data, slot, reset) != nil {
			isDiscarded = true
			break
		}
	}
	if isDiscarded {
		c.discardSlots()
		c.redactingReset = reset
		c.head, err = listHead(ctx, c.source, c.entry.Name) // The reset may have followed the first listing.
	}
	return isDiscarded, err
}
