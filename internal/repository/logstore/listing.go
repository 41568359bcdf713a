package logstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// ListingPageSize holds the usual few checkpoints and ref tables, the latest one and the newest slot.
	ListingPageSize = 12
	// minSkippedSlotCount is the number of slot reads that a checkpoint must save a warm Reader.
	minSkippedSlotCount = 3
)

// Listing is the top of a log.
type Listing struct {
	// Head is the newest slot that is listed or has a checkpoint. If the store has lost
	// the latter and it were written again, the checkpoint would hide the new content.
	Head      uint64
	HasLatest bool
	// isContiguous reports that the listing has every slot from OldestSlot through head, and hasKeys that it is not empty.
	isContiguous, hasKeys bool
	// IsLatestCurrent reports that the latest checkpoint was not stored before the first of checkpoints.
	IsLatestCurrent bool
	// newestSlot describes the newest listed slot.
	newestSlot objstore.ObjectInfo
	// Slots describes the listed slots by their number. The listing covers those from OldestSlot on.
	Slots      map[uint64]objstore.ObjectInfo
	OldestSlot uint64
	// Checkpoints is ordered newest first.
	Checkpoints []keys.Checkpoint
	// TableSlots holds the slots of the detached ref tables, newest first.
	TableSlots []uint64
}

func (s *Store) ReadListing(ctx context.Context) (listing Listing, err error) {
	query := objstore.ListQuery{Prefix: keys.GetPrefix(keys.LogRoot, s.Name), MaxKeys: ListingPageSize}
	var objects []objstore.ObjectInfo
	for page, err := range objstore.ListPages(ctx, s.Bucket, query) {
		if err != nil {
			return listing, fmt.Errorf("list log of %s: %w", s.Name, err)
		}
		objects = append(objects, page.Objects...)
		if listing = parseLogListing(objects, page.NextPageToken != ""); listing.newestSlot.Key != "" {
			break
		}
	}
	listing.Checkpoints = slices.DeleteFunc(listing.Checkpoints, func(name keys.Checkpoint) bool { return s.isUnreadableKey(name.GetKey(s.Name)) })
	return listing, nil
}

func parseLogListing(objects []objstore.ObjectInfo, isTruncated bool) (listing Listing) {
	var newestStoredAt time.Time
	listing.Slots = map[uint64]objstore.ObjectInfo{}
	for _, info := range objects {
		if keys.IsLatestKey(info.Key) {
			listing.HasLatest, listing.IsLatestCurrent = true, !info.ModifiedAt.Before(newestStoredAt)
		} else if checkpoint, ok := keys.ParseCheckpointKey(info.Key); ok {
			if listing.Checkpoints = append(listing.Checkpoints, checkpoint); len(listing.Checkpoints) == 1 {
				listing.Head, newestStoredAt = checkpoint.Slot, info.ModifiedAt
			}
		} else if slot, ok := keys.ParseRefTableKey(info.Key); ok {
			listing.TableSlots = append(listing.TableSlots, slot)
		} else if slot, ok := keys.ParseSlotKey(info.Key); ok {
			if listing.Slots[slot], listing.OldestSlot = info, slot; len(listing.Slots) == 1 {
				listing.Head, listing.newestSlot = max(listing.Head, slot), info
			}
		}
	}
	if !isTruncated {
		listing.OldestSlot = 1
	}
	listing.hasKeys = len(objects) > 0
	listing.isContiguous = len(listing.Slots) > 0 && listing.OldestSlot+uint64(len(listing.Slots)) == listing.Head+1
	return listing
}

// ProvesHead reports whether no slot followed head when the listing was sent. A store
// that may lose writes may be file-backed, and then omits the directories that it fails to open.
func (g Listing) ProvesHead(profile objstore.Profile) bool {
	return !profile.MayOmitKeys && (g.isContiguous || !g.hasKeys && !profile.MayLoseWrites)
}

// ChooseCheckpoints returns the checkpoints, oldest first, that lead from
// fromSlot to the newest slot up to lastSlot, or none if they save too little.
func (g Listing) ChooseCheckpoints(fromSlot, lastSlot uint64) []keys.Checkpoint {
	for _, checkpoint := range g.Checkpoints {
		base := keys.Checkpoint{Slot: checkpoint.BaseSlot}
		switch {
		case checkpoint.Slot > lastSlot:
		case fromSlot > 0 && checkpoint.Slot < fromSlot+minSkippedSlotCount:
			return nil
		case base.Slot <= fromSlot:
			return []keys.Checkpoint{checkpoint}
		case slices.Contains(g.Checkpoints, base):
			return []keys.Checkpoint{base, checkpoint}
		}
	}
	return nil
}

// FindNewestCheckpoint returns the checkpoint from which a cold reader replays the log, or the zero value.
func (g Listing) FindNewestCheckpoint() (newest keys.Checkpoint) {
	if usable := g.ChooseCheckpoints(0, g.Head); len(usable) > 0 {
		newest = usable[len(usable)-1]
	}
	return newest
}
