package capture

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// headListingSize usually covers the checkpoints of a log, which sort first, and its newest slot.
const headListingSize = 16

// logHead is what one listing shows of the end of a log in the source.
type logHead struct {
	// listedSlot is the newest listed slot, or 0. knownSlot is the newest that a listed slot or checkpoint proves to have existed.
	listedSlot, knownSlot uint64
	// readLastReset returns the last reset through listedSlot, or the zero value if there is none or it cannot be read.
	readLastReset func() repostate.ResetSummary
}

func listHead(ctx context.Context, source objstore.Store, name reponame.Name) (head logHead, _ error) {
	query := objstore.ListQuery{Prefix: keys.GetPrefix(keys.LogRoot, name), MaxKeys: headListingSize}
	for info, err := range objstore.ListAll(ctx, source, query) {
		if err != nil {
			return head, err
		}
		if checkpoint, ok := keys.ParseCheckpointKey(info.Key); ok {
			head.knownSlot = max(head.knownSlot, checkpoint.Slot)
		} else if slot, ok := keys.ParseSlotKey(info.Key); ok {
			head.listedSlot, head.knownSlot = slot, max(head.knownSlot, slot)
			break
		}
	}
	head.readLastReset = sync.OnceValue(func() repostate.ResetSummary {
		record, err := readRecord(ctx, source, name, head.listedSlot)
		if err == nil && record.LastResetSlot != 0 {
			record, err = readRecord(ctx, source, name, record.LastResetSlot)
		}
		if err != nil || record.GetReset() == nil {
			return repostate.ResetSummary{}
		}
		return record.GetReset().GetSummary()
	})
	return head, nil
}

func readRecord(ctx context.Context, source objstore.Store, name reponame.Name, slot uint64) (*repostate.SlotRecord, error) {
	data, err := source.Get(ctx, keys.GetSlotKey(name, slot), objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeRecord(data, slot)
}
