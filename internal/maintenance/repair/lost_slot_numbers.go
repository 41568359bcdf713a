package repair

import (
	"context"
	"encoding/binary"

	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// skipLostSlotNumbers appends an empty slot for each that the store may have lost after the head. A position
// in the event feed is only a number, so a consumer that has read those slots sees only a Reset after them.
func (p *Plan) skipLostSlotNumbers(ctx context.Context, log *repolog.Log) error {
	if err := p.catchUp(ctx, log); err != nil {
		return err
	}
	lastLostSlot, err := p.findLastLostSlot(ctx, log)
	for err == nil && p.state.Slot < lastLostSlot {
		hash := p.state.GetPosition().Hash
		record := p.state.Decide(nil, repostate.Stamp{Time: repostate.NewTimestamp(log.Runtime.ReadWallClock()), WriterID: binary.BigEndian.Uint64(hash[:])})
		var isStored bool
		if isStored, err = p.appendSlot(ctx, record, record.Seal()); isStored {
			p.state = p.state.Apply(record)
		} else if err == nil {
			err = p.catchUp(ctx, log)
		}
	}
	return err
}

// findLastLostSlot returns an upper bound. Each lost slot has decided an upload that no slot of the repaired
// log decides, except that empty ones may begin, renew or end an exclusive period before and after each of those.
func (p *Plan) findLastLostSlot(ctx context.Context, log *repolog.Log) (uint64, error) {
	windows, err := log.Writer.ListUndecidedWindows(ctx, p.state)
	emptyCount := uint64(0)
	if p.store.GetProfile().MayOverwrite { // A claim and its resignation need no upload.
		emptyCount = commitpolicy.MaxEmptySlotCount
	}
	lastSlot, lastExpiry := p.state.Slot+uint64(len(windows))*(1+emptyCount), p.state.Slot
	for _, window := range windows {
		lastSlot, lastExpiry = max(lastSlot, window.Base+1), max(lastExpiry, window.Expiry)
	}
	return min(lastSlot, lastExpiry) + emptyCount, err
}
