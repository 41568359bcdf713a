package logstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxScanWindowBytes bounds the slots that a planned scan reads ahead, unless its first slot alone is larger.
const maxScanWindowBytes = 2 << 20

// ScanPlan is a range of slots that ReadRecords can read within a known amount of memory.
type ScanPlan struct {
	LastSlot uint64
	// WindowBytes is the largest stored size of the slots that the scan holds at once.
	WindowBytes int64
}

// PlanScan selects at least the first of the slots firstSlot through lastSlot, which must exist. It lists them unless they are cached.
func (h *History) PlanScan(ctx context.Context, firstSlot, lastSlot uint64) (ScanPlan, error) {
	return h.planScan(ctx, firstSlot, lastSlot, MaxConcurrentReads)
}

// PlanRetainedScan is PlanScan for a caller that holds the content of all slots until the scan ends.
func (h *History) PlanRetainedScan(ctx context.Context, firstSlot, lastSlot uint64) (ScanPlan, error) {
	return h.planScan(ctx, firstSlot, lastSlot, objstore.MaxPageKeys)
}

func (h *History) planScan(ctx context.Context, firstSlot, lastSlot uint64, windowSlotCount int) (plan ScanPlan, _ error) {
	sizes, err := h.listSlotSizes(ctx, firstSlot, min(lastSlot, firstSlot+objstore.MaxPageKeys-1))
	windowBytes := int64(0)
	for index, size := range sizes {
		if windowBytes += size; index >= windowSlotCount {
			windowBytes -= sizes[index-windowSlotCount]
		}
		if index > 0 && windowBytes > maxScanWindowBytes {
			break
		}
		plan = ScanPlan{firstSlot + uint64(index), max(plan.WindowBytes, windowBytes)}
	}
	return plan, err
}

func (h *History) listSlotSizes(ctx context.Context, firstSlot, lastSlot uint64) ([]int64, error) {
	sizes := make([]int64, lastSlot-firstSlot+1)
	for index := range sizes {
		sizes[index] = int64(len(h.store.Frames.GetFrame(firstSlot + uint64(index))))
	}
	if !slices.Contains(sizes, 0) {
		return sizes, nil
	}
	query := objstore.ListQuery{Prefix: keys.GetSlotsPrefix(h.store.Name), StartAfter: keys.GetSlotKey(h.store.Name, lastSlot+1), MaxKeys: len(sizes)}
	for info, err := range objstore.ListAll(ctx, h.store.Bucket, query) {
		if err != nil {
			return nil, fmt.Errorf("list slots of %s: %w", h.store.Name, err)
		}
		slot, isSlot := keys.ParseSlotKey(info.Key)
		if isSlot && slot >= firstSlot && slot <= lastSlot {
			sizes[slot-firstSlot] = info.Size
		}
		if isSlot && slot <= firstSlot {
			break
		}
	}
	return sizes, nil
}
