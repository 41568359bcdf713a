package blockcache

import (
	"context"
	"errors"
)

// maxDeferrals is the number of rounds after which an item of a batch waits
// for its blocks by itself. That guarantees progress under any eviction.
const maxDeferrals = 12

type batchItem struct{ index, deferralCount int }

// batch is the state of one RunBatch.
type batch struct {
	access *Access
	visit  func(access *Access, index int) error
	// deferred holds the unfinished items below next, in order.
	deferred    []batchItem
	next, count int
}

// RunBatch calls visit for each index below count, until it succeeds. A visit
// that needs absent blocks returns ErrDeferred, and is repeated after the
// blocks that the whole batch missed have been loaded in parallel. So a batch
// costs as many round trips as its slowest item, and visit must have no effect
// before its last read.
func (r *Reader) RunBatch(ctx context.Context, count int, visit func(access *Access, index int) error) error {
	if onDeferral := r.cache.onForcedDeferral; onDeferral != nil {
		visit = forceDeferrals(visit, onDeferral)
	}
	b := batch{access: r.NewAccess(ctx), visit: visit, count: count}
	for b.next < count || len(b.deferred) > 0 {
		if err := b.runRound(); err != nil {
			return err
		}
		if err := b.access.loadMisses(); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// runRound attempts the first unfinished items, until they have missed as much
// as stays pinned. Later items would displace the blocks of those.
func (b *batch) runRound() error {
	maxMissCount := int(b.access.reader.GetRoundBytes() / BlockSize)
	retried := b.deferred
	b.deferred = nil
	for len(b.access.misses) < maxMissCount && (len(retried) > 0 || b.next < b.count) {
		item := batchItem{index: b.next}
		if len(retried) > 0 {
			item, retried = retried[0], retried[1:]
		} else {
			b.next++
		}
		b.access.isDeferring, b.access.deferralCount = item.deferralCount < maxDeferrals, item.deferralCount
		if err := b.visit(b.access, item.index); errors.Is(err, ErrDeferred) {
			b.deferred = append(b.deferred, batchItem{item.index, b.access.deferralCount + 1})
		} else if err != nil {
			return err
		}
	}
	b.deferred = append(b.deferred, retried...)
	return nil
}

// MarkProgress reports that the current item of a batch has kept a partial result,
// and will resume from it. The item may then be deferred maxDeferrals more times.
func (a *Access) MarkProgress() { a.isDeferring, a.deferralCount = true, 0 }
