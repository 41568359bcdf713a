package pruning

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	discardListMagic = "PLDL"
	// minListedSlotCount is the number of unscanned slots from which a scan reads and writes lists.
	minListedSlotCount = 256
	// maxListedSlotCount bounds the slots that a crash makes the next scan read again.
	maxListedSlotCount = 1 << 14
)

// discardList holds what a scan needs of consecutive slots. It depends on no retention period.
type discardList struct {
	// Last identifies the history: the hash of a slot covers all its predecessors.
	Last   repostate.Position `cbor:"1,keyasint"`
	Format object.Format      `cbor:"2,keyasint"`
	Slots  []slotDiscards     `cbor:"3,keyasint"`
	// ResetSlot is that of the last repair before the scan. A repair may rebuild a slot and keep the hashes of its successors.
	ResetSlot uint64 `cbor:"4,keyasint,omitempty"`
}

// slotDiscards holds the times of a slot, and the values that refs lost in it.
type slotDiscards struct {
	_                struct{} `cbor:",toarray"`
	Time, LatestTime repostate.Timestamp
	IDs              []object.ID
}

func (l *discardList) getFirstSlot() uint64 { return l.Last.Slot + 1 - uint64(len(l.Slots)) }

// slotRange is the slots of the stored list at key.
type slotRange struct {
	key         string
	first, last uint64
}

// listStoredRanges returns the ranges of the stored lists that end in or before lastSlot.
func (s *discardScan) listStoredRanges(ctx context.Context, lastSlot uint64) (ranges []slotRange, _ error) {
	for info, err := range objstore.ListAll(ctx, s.run.Store, objstore.ListQuery{Prefix: keys.GetDerivedKey(s.run.Repository.Name, keys.DiscardList, "")}) {
		if err != nil {
			return nil, err
		}
		if first, last, ok := keys.ParseDiscardListKey(info.Key); ok && last <= lastSlot {
			ranges = append(ranges, slotRange{info.Key, first, last})
		}
	}
	return ranges, nil
}

// loadStoredList returns nil if the list of stored is missing or damaged, or if it describes another history of the log.
func (s *discardScan) loadStoredList(ctx context.Context, stored slotRange) (*discardList, error) {
	list, err := loadList[discardList](ctx, s.run, discardListMagic, stored.key)
	if list == nil || list.Last.Slot != stored.last || list.getFirstSlot() != stored.first || list.Format != s.history.format || list.ResetSlot != s.history.resetSlot {
		return nil, err
	}
	record, err := s.run.Repository.Log.History.ReadRecord(ctx, stored.last)
	if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	} else if err != nil || record.GetPosition() != list.Last {
		return nil, err
	}
	return list, nil
}

// appendToList adds record to s.unstored. A list holds only slots that the hash of its last one covers.
func (s *discardScan) appendToList(ctx context.Context, record *repostate.SlotRecord, discards slotDiscards) error {
	last := s.unstored.Last
	if len(s.unstored.Slots) == maxListedSlotCount || record.Slot != last.Slot+1 || record.PredecessorHash != last.Hash || record.GetReset() != nil {
		if err := s.storeUnstoredSlots(ctx); err != nil {
			return err
		}
	}
	if !record.IsLegacy() {
		s.unstored.Last, s.unstored.Slots = record.GetPosition(), append(s.unstored.Slots, discards)
	}
	return nil
}

// storeUnstoredSlots empties s.unstored, and stores it if it has minListedSlotCount slots.
func (s *discardScan) storeUnstoredSlots(ctx context.Context) error {
	list := s.unstored
	if s.unstored, list.Format, list.ResetSlot = (discardList{}), s.history.format, s.history.resetSlot; len(list.Slots) < minListedSlotCount {
		return nil
	}
	return storeList(ctx, s.run, discardListMagic, keys.GetDiscardListKey(s.run.Repository.Name, list.getFirstSlot(), list.Last.Slot), list)
}
