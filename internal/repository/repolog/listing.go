package repolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// logPageSize holds the usual few checkpoints and ref tables, the latest one and the newest slot.
	logPageSize = 12
	// minSkippedSlotCount is the number of slot reads that a checkpoint must save a warm Reader.
	minSkippedSlotCount = 3
	// maxReplayLength is the number of slots after the last checkpoint at which a reader writes one.
	maxReplayLength = 4 * checkpointInterval
)

// logListing is the top of a log.
type logListing struct {
	// head is the newest slot that is listed or has a checkpoint. If the store has lost
	// the latter and it were written again, the checkpoint would hide the new content.
	head      uint64
	hasLatest bool
	// isContiguous reports that the listing has every slot from oldestSlot through head, and isEmpty that it has no key.
	isContiguous, isEmpty bool
	// isLatestCurrent reports that the latest checkpoint was not stored before the first of checkpoints.
	isLatestCurrent bool
	// newestSlot describes the newest listed slot.
	newestSlot objstore.ObjectInfo
	// slots describes the listed slots by their number. The listing covers those from oldestSlot on.
	slots      map[uint64]objstore.ObjectInfo
	oldestSlot uint64
	// checkpoints is ordered newest first.
	checkpoints []keys.Checkpoint
	// tableSlots holds the slots of the detached ref tables, newest first.
	tableSlots []uint64
}

// listLog is readListing, and records what that shows.
func (r *Reader) listLog(ctx context.Context) (logListing, error) {
	epoch := r.getEpoch()
	listing, err := r.readListing(ctx)
	if err == nil {
		r.listedSlots.Store(&listedSlots{epoch, listing.slots})
		r.observeCheckpoint(listing.findNewestCheckpoint().Slot)
	}
	return listing, err
}

func (c *checkpointReader) readListing(ctx context.Context) (listing logListing, err error) {
	query := objstore.ListQuery{Prefix: keys.GetPrefix(keys.LogRoot, c.name), MaxKeys: logPageSize}
	var objects []objstore.ObjectInfo
	for page, err := range objstore.ListPages(ctx, c.store, query) {
		if err != nil {
			return listing, fmt.Errorf("list log of %s: %w", c.name, err)
		}
		objects = append(objects, page.Objects...)
		if listing = parseLogListing(objects, page.NextPageToken != ""); listing.newestSlot.Key != "" {
			break
		}
	}
	c.client.listedInterruptionCount.Store(new(c.client.interruptionCount.Load()))
	listing.checkpoints = slices.DeleteFunc(listing.checkpoints, func(name keys.Checkpoint) bool { return c.isUnreadableKey(name.GetKey(c.name)) })
	return listing, nil
}

func parseLogListing(objects []objstore.ObjectInfo, isTruncated bool) (listing logListing) {
	var newestStoredAt time.Time
	listing.slots = map[uint64]objstore.ObjectInfo{}
	for _, info := range objects {
		if keys.IsLatestKey(info.Key) {
			listing.hasLatest, listing.isLatestCurrent = true, !info.ModifiedAt.Before(newestStoredAt)
		} else if checkpoint, ok := keys.ParseCheckpointKey(info.Key); ok {
			if listing.checkpoints = append(listing.checkpoints, checkpoint); len(listing.checkpoints) == 1 {
				listing.head, newestStoredAt = checkpoint.Slot, info.ModifiedAt
			}
		} else if slot, ok := keys.ParseRefTableKey(info.Key); ok {
			listing.tableSlots = append(listing.tableSlots, slot)
		} else if slot, ok := keys.ParseSlotKey(info.Key); ok {
			if listing.slots[slot], listing.oldestSlot = info, slot; len(listing.slots) == 1 {
				listing.head, listing.newestSlot = max(listing.head, slot), info
			}
		}
	}
	if !isTruncated {
		listing.oldestSlot = 1
	}
	listing.isEmpty = len(objects) == 0
	listing.isContiguous = len(listing.slots) > 0 && listing.oldestSlot+uint64(len(listing.slots)) == listing.head+1
	return listing
}

// provesHead reports whether no slot followed head when the listing was sent. A store
// that may lose writes may be file-backed, and then omits the directories that it fails to open.
func (g logListing) provesHead(profile objstore.Profile) bool {
	return !profile.MayOmitKeys && (g.isContiguous || g.isEmpty && !profile.MayLoseWrites)
}

// chooseCheckpoints returns the checkpoints, oldest first, that lead from
// fromSlot to the newest slot up to lastSlot, or none if they save too little.
func (g logListing) chooseCheckpoints(fromSlot, lastSlot uint64) []keys.Checkpoint {
	for _, checkpoint := range g.checkpoints {
		base := keys.Checkpoint{Slot: checkpoint.BaseSlot}
		switch {
		case checkpoint.Slot > lastSlot:
		case fromSlot > 0 && checkpoint.Slot < fromSlot+minSkippedSlotCount:
			return nil
		case base.Slot <= fromSlot:
			return []keys.Checkpoint{checkpoint}
		case slices.Contains(g.checkpoints, base):
			return []keys.Checkpoint{base, checkpoint}
		}
	}
	return nil
}

// findNewestCheckpoint returns the checkpoint from which a cold reader replays the log, or the zero value.
func (g logListing) findNewestCheckpoint() (newest keys.Checkpoint) {
	if usable := g.chooseCheckpoints(0, g.head); len(usable) > 0 {
		newest = usable[len(usable)-1]
	}
	return newest
}

func (r *Reader) fetchCheckpoints(ctx context.Context, names []keys.Checkpoint) error {
	var deltaBase *slotEvidence
	if current, _ := r.watchPosition(); names[0].BaseSlot != 0 { // A delta keeps the refs of the state that it is applied to.
		deltaBase = current.evidence[0]
	}
	awaitConfirmation := r.startConfirmation(r.startEpoch(), deltaBase)
	checkpoints, err := r.readCheckpoints(ctx, names)
	if err := cmp.Or(awaitConfirmation(ctx), err); err != nil {
		return err
	}
	for {
		lastRequiredSlot := r.publishCheckpoint(checkpoints...)
		if lastRequiredSlot == 0 {
			return nil
		}
		if err := r.fetchExistingSlots(ctx, r.getState().Slot+1, lastRequiredSlot); err != nil {
			return err
		}
	}
}

// checkHeadNotLost fails the Reader if the log ends at its state, and so before a head that it has
// seen. The known head never falls, so only a new Reader accepts the shorter log.
func (r *Reader) checkHeadNotLost(ctx context.Context) error {
	known, _ := r.watchPosition()
	if listing, err := r.listLog(ctx); err == nil && listing.head == known.state.Slot && listing.head < known.head {
		return r.reportLostSlot(ctx, known.head)
	}
	return nil
}

var errGap = fmt.Errorf("log is %w, a slot before the newest is missing (see 'packlog repair --help')", repostate.ErrDamaged)

// reportGap turns the absence of a slot before the head into a report of damage.
func reportGap(err error) error {
	if errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("%w: %v", errGap, err) //nolint:errorlint // It must not read as "absent".
	}
	return err
}
