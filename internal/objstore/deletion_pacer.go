package objstore

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// maxUnpacedKeyCount exempts the small deletions of checkpoints, markers and sweeps from the queue behind large ones.
	maxUnpacedKeyCount = 100
	// initialDeletionRate, in keys per second, leaves 1,500 of the 3,500 writes of one S3 partition to pushes.
	initialDeletionRate = 2000.0
	minDeletionRate     = 16.0
	// maxBatchInterval is the longest period whose keys form one batch.
	maxBatchInterval = 250 * time.Millisecond
	// deletionThrottleShare is the throttled share of the writes at which the rate neither rises nor falls.
	deletionThrottleShare = 0.02
	// The rate grows by slowStartGain per second until its first decrease, and then by steadyGain.
	// The growth is relative, so that of a fleet does not depend on the number of instances that delete.
	slowStartGain = 0.5
	steadyGain    = 0.05
	// deletionRateLifetime is the time without a batch after which the rate returns to initialDeletionRate.
	deletionRateLifetime = time.Minute
)

// deletionPacer limits the rate of deleted keys, each of which S3 counts as a write. The rate follows the throttled
// share of the writes, so deletions use the quota that pushes leave. The zero value is ready to use. See journal/deletion-pacing.md.
type deletionPacer struct {
	mutex       sync.Mutex
	rate, gain  float64
	nextBatchAt time.Time
	// otherWrites counts this process's unpaced writes since the last batch.
	otherWrites attemptCounts
}

// reserveBatch returns the size of the next batch of keyCount keys, and the delay until it is due.
func (p *deletionPacer) reserveBatch(keyCount int) (batchSize int, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.nextBatchAt) > deletionRateLifetime {
		p.rate, p.gain, p.otherWrites = initialDeletionRate, slowStartGain, attemptCounts{}
	}
	batchSize, delay = min(keyCount, p.getMaxBatchSizeLocked()), max(p.nextBatchAt.Sub(now), 0)
	p.nextBatchAt = now.Add(delay + time.Duration(float64(batchSize)/p.rate*float64(time.Second)))
	return batchSize, delay
}

func (p *deletionPacer) getMaxBatchSizeLocked() int {
	return min(int(p.rate*maxBatchInterval.Seconds()), MaxPageKeys)
}

// recordBatch adjusts the rate, by at most half. wasDelayed shows that the rate, and not the caller or the store's latency, is the limit.
func (p *deletionPacer) recordBatch(batchSize int, wasDelayed, isRetry bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var batchShare float64
	switch partial, isPartial := errors.AsType[*PartialDeletionError](err); {
	case isPartial:
		batchShare = float64(partial.ThrottledCount) / float64(batchSize)
	case errors.Is(err, ErrThrottled) && isRetry:
		batchShare = 1
	case errors.Is(err, ErrThrottled): // It is one sample among the writes. As batchSize samples, random throttling would lower the rate without end.
		batchShare = 1 / (1 + p.otherWrites.total)
	case err != nil:
		return
	}
	share := max(batchShare, p.otherWrites.getThrottledShare())
	p.otherWrites = attemptCounts{}
	switch change := p.gain * float64(batchSize) * (1 - share/deletionThrottleShare); {
	case change < 0:
		p.rate, p.gain = max(p.rate+change, p.rate/2, minDeletionRate), steadyGain
	case wasDelayed || p.getMaxBatchSizeLocked() < MaxPageKeys:
		p.rate += change
	}
}

func (p *deletionPacer) recordOtherWrite(isThrottled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.otherWrites.addAttempt(isThrottled)
}

// pacedStore sends one batch for each attempt of Delete. It delays no deletion for which a client waits.
type pacedStore struct {
	Store
	pacer *deletionPacer
}

func (s pacedStore) Delete(ctx context.Context, keys ...string) error {
	if len(keys) <= maxUnpacedKeyCount || admission.IsClientRequest(ctx) {
		return s.Store.Delete(ctx, keys...)
	}
	batchSize, delay := s.pacer.reserveBatch(len(keys))
	if delay > 0 && !ctxtime.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return DeleteFirstBatch(keys, batchSize, func(batch []string) error {
		err := s.Store.Delete(ctx, batch...)
		s.pacer.recordBatch(len(batch), delay > 0, ctx.Value(retriedKey{}) != nil, err)
		return err
	})
}
