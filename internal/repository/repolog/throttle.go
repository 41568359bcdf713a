package repolog

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// All instances share the rate of the log's prefix. See journal/high-rates.md.
const (
	// For throttledPeriod after a throttled probe, a Reader has one read of each slot
	// in flight. That costs a sync a round trip or more, so the period is short.
	throttledPeriod roundTrips = 8
	// throttledAttemptCount narrow attempts of a sync then replace the wide ones.
	throttledAttemptCount = 8
	// For unhedgedPeriod, it hedges no read of a paced slot. Those are large, so many would be hedged.
	unhedgedPeriod = time.Minute
)

func (p *slotProber) wasThrottledWithin(period time.Duration) bool {
	throttledAt := p.throttledAt.Load()
	return throttledAt != nil && time.Since(*throttledAt) < period
}

func (p *slotProber) isThrottled() bool {
	return p.wasThrottledWithin(p.reader.client.toDuration(throttledPeriod))
}

// probeFrame is readFrame, but returns no frame instead of retrying once another read or a checkpoint has supplied slot.
func (p *slotProber) probeFrame(ctx context.Context, slot uint64) ([]byte, error) {
	if current, _ := p.reader.watchPosition(); current.isPaced() && p.wasThrottledWithin(unhedgedPeriod) {
		ctx = objstore.DisableHedging(ctx)
	}
	serverErrorCount := 0
	frame, err := p.reader.readFrame(objstore.WithRetryCondition(ctx, func(err error) bool {
		if errors.Is(err, objstore.ErrThrottled) {
			p.throttledAt.Store(new(time.Now()))
		}
		if MayReportDamage(err) {
			if serverErrorCount++; serverErrorCount%serverErrorsPerCheckpointSkip == 0 {
				p.reader.startCheckpointSkip()
			}
		}
		return !p.reader.hasRecord(slot)
	}), slot)
	if errors.Is(err, objstore.ErrTransient) && p.reader.hasRecord(slot) {
		return nil, nil
	}
	return frame, err
}
