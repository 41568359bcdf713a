package purge

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Any missing slot may have created a fork. So a lost key is traced to the creation of its repository only by an unbroken
// sequence of slots: first those that its run of `packlog recover` has saved, and then those that the run has left in the log.

// logAnchor is a slot that must be in the log of owner since before savedAt, because lost keys follow it.
type logAnchor struct {
	owner   reponame.Name
	slot    uint64
	savedAt time.Time
}

// listUntracedOwners returns the sorted names with a lost slot, checkpoint or upload that follows a missing or damaged slot.
// isIntactSlot holds the Key of each of files that is an intact slot.
func (p *Purger) listUntracedOwners(ctx context.Context, files []LostFile, isIntactSlot map[string]bool) ([]reponame.Name, error) {
	var owners []reponame.Name
	anchorsByKey := make(map[string]logAnchor)
	for _, file := range files {
		previousSlot := parseKnownSlot(file.OriginalKey)
		if slot, isSlot := keys.ParseSlotKey(file.OriginalKey); isSlot {
			if previousSlot = slot - 1; !isIntactSlot[file.Key] {
				owners = append(owners, file.Owner)
			}
		}
		// The key that the previous slot has if the same run has saved it.
		previousKey := strings.TrimSuffix(file.Key, file.OriginalKey) + keys.GetSlotKey(file.Owner, previousSlot)
		if previousSlot > 0 && !isIntactSlot[previousKey] {
			anchorsByKey[previousKey] = logAnchor{file.Owner, previousSlot, file.ModifiedAt}
		}
	}
	anchors := slices.Collect(maps.Values(anchorsByKey))
	areStored, err := job.MapConcurrently(ctx, maxConcurrentLogReads, anchors, p.isAnchorStored)
	if err != nil {
		return nil, err
	}
	for index, anchor := range anchors {
		if !areStored[index] {
			owners = append(owners, anchor.owner)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(owners))), nil
}

// isAnchorStored reports false also for a slot that the recovery or a later repository has written under that number.
func (p *Purger) isAnchorStored(ctx context.Context, anchor logAnchor) (bool, error) {
	slotKey := keys.GetSlotKey(anchor.owner, anchor.slot)
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: slotKey}) {
		if err != nil || info.Key == slotKey {
			return info.ModifiedAt.Before(anchor.savedAt), err
		}
	}
	return false, nil
}
