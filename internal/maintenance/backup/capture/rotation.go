package capture

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// The markers miss a change whose upload the store has lost, or that a release before 0.4.0 or another program
// has made. So each snapshot also lists one page of each shard's logs, and the next one continues after it.

// scanNextPage forces the capture of each repository on the next page of shard that has a later slot than its entry.
func (a *attempt) scanNextPage(ctx context.Context, shard *archive.Shard, entries archive.Entries) error {
	var lastName reponame.Name
	keyCount, startAfter := 0, shard.ScanCursor
	shard.ScanCursor = ""
	for info, err := range shard.Range.ListObjects(ctx, a.source, keys.LogRoot, startAfter) {
		if err != nil {
			return err
		}
		name, _ := keys.ParseRepository(info.Key)
		slot, isSlot := keys.ParseSlotKey(info.Key)
		if isSlot && name != lastName && shard.Range.Contains(name) && isValidName(name) {
			if entry := entries[name]; entry.Slot < slot {
				entry.Name, entry.ForcedCapture = name, max(entry.ForcedCapture, archive.CaptureHead)
				entries[name] = entry
			}
			lastName = name
		}
		if keyCount++; keyCount == objstore.MaxPageKeys {
			if shard.ScanCursor = info.Key; isSlot { // The earlier slots follow.
				shard.ScanCursor = keys.GetSlotsPrefix(name) + "~"
			}
			break
		}
	}
	return nil
}
