package webhook

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// storedReceipt is one key. storedAt is read from the store's clock.
type storedReceipt struct {
	slotRange
	storedAt time.Time
}

// omitLostSlots returns the part of each receipt whose slots were stored before it. A store that loses the newest slots of
// a log may keep their receipts, and the log then uses their numbers again. A wrong omission only repeats a message.
func omitLostSlots(ctx context.Context, store objstore.Store, repo *repository.Repository, stored []storedReceipt) (ranges []slotRange, _ error) {
	lastSlots := make([]uint64, len(stored))
	for index, receipt := range stored {
		lastSlots[index] = receipt.last
	}
	infos, err := listSlots(ctx, store, repo.Name, lastSlots)
	if err != nil {
		return nil, err
	}
	for _, receipt := range stored {
		info, exists := infos[receipt.last]
		if !exists || info.ModifiedAt.After(receipt.storedAt) {
			if receipt.last, err = findLastCoveredSlot(ctx, store, repo, receipt); err != nil {
				return nil, err
			}
		}
		if receipt.first <= receipt.last {
			ranges = append(ranges, receipt.slotRange)
		}
	}
	return ranges, nil
}

// findLastCoveredSlot returns the newest slot of receipt that existed before it, or 0.
func findLastCoveredSlot(ctx context.Context, store objstore.Store, repo *repository.Repository, receipt storedReceipt) (uint64, error) {
	query := objstore.ListQuery{Prefix: keys.GetSlotsPrefix(repo.Name), StartAfter: keys.GetSlotKey(repo.Name, receipt.last+1)}
	for info, err := range objstore.ListAll(ctx, store, query) {
		slot, isSlot := keys.ParseSlotKey(info.Key)
		switch {
		case err != nil || isSlot && slot < receipt.first:
			return 0, err
		case !isSlot:
		case !info.ModifiedAt.After(receipt.storedAt), repo.Log.NewCursor().State.LastReset.ErasesSlot(slot):
			return slot, nil
		default: // A copy of the bucket or a repair stores an old slot again.
			if record, err := repo.Log.History.ReadRecord(ctx, slot); err == nil && record.Time.ToTime().Before(receipt.storedAt.Add(-tenant.ClockTolerance)) {
				return slot, nil
			}
		}
	}
	return 0, nil
}

// listSlots describes those of slots that exist. One request covers the slots within a page of each other.
func listSlots(ctx context.Context, store objstore.Store, name reponame.Name, slots []uint64) (map[uint64]objstore.ObjectInfo, error) {
	infos := make(map[uint64]objstore.ObjectInfo, len(slots))
	for remaining := slices.Sorted(slices.Values(slots)); len(remaining) > 0; {
		last := remaining[len(remaining)-1]
		start, _ := slices.BinarySearch(remaining, last-min(last, objstore.MaxPageKeys-1))
		query := objstore.ListQuery{Prefix: keys.GetSlotsPrefix(name), StartAfter: keys.GetSlotKey(name, last+1), MaxKeys: int(last-remaining[start]) + 1}
		for info, err := range objstore.ListAll(ctx, store, query) {
			if err != nil {
				return nil, err
			}
			slot, isSlot := keys.ParseSlotKey(info.Key)
			if _, isSelected := slices.BinarySearch(remaining, slot); isSlot && isSelected {
				infos[slot] = info
			}
			if isSlot && slot <= remaining[start] {
				break
			}
		}
		remaining = remaining[:start]
	}
	return infos, nil
}
