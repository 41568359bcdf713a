package logguard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Only a write with other bytes can destroy a slot. An exclusive period prevents that write, so the slot needs no read-back:
//
//  1. Slot n may state a period. Its writer may then mark its first proposal of n+1 as uncontested,
//     and sends that only within the period, which it counts from before its first write of n.
//  2. Every other write of n+1 needs a proof of absence that is sent after the period and the read-back delay, counted from applying n.
//
// That proof finds an uncontested slot unless the store delays its write for longer than a read-back
// tolerates. Each instance uses only its own monotonic clock. See journal/exclusive-periods.md.

const (
	// minRemainingPeriod is the time that encoding and sending an uncontested record may take.
	minRemainingPeriod = 15 * time.Millisecond
	// maxPeriod bounds a period with its read-back. Every other writer waits for it, however slow the reads of its holder are.
	maxPeriod = 2 * time.Second
)

// ErrPeriodEnded reports that no further write of an uncontested record may be sent. An earlier one may still take effect.
var ErrPeriodEnded = errors.New("the exclusive period of the previous slot has ended")

// Proposal holds the conditions under which one record may be written.
type Proposal struct {
	appliedSlot
	// periodEnd is the end of the period that the record states.
	periodEnd time.Time
	// sendDeadline is zero unless the record is uncontested.
	sendDeadline time.Time
	// followsOwnSlot means that no other proposal of the slot can be uncontested.
	followsOwnSlot bool
}

// checkSendDeadline precedes each request that writes the record.
func (p *Proposal) checkSendDeadline() error {
	if p.stamp.IsUncontested && time.Now().After(p.sendDeadline) {
		return ErrPeriodEnded
	}
	return nil
}

// periodTracker applies the rules of exclusive periods to the proposals of one writer.
type periodTracker struct {
	log *guardedLog

	mutex sync.Mutex
	// last is nil before the first proposal.
	last *Proposal
}

// ProposeRecord precedes Seal of record, which follows state. It marks record as uncontested, or else extends its period by its read-back.
func (c *WriteChecks) ProposeRecord(state *repostate.State, record *repostate.SlotRecord) *Proposal {
	t, now := c.periods, time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	proposal := &Proposal{followsOwnSlot: t.last != nil && t.last.appliedSlot == getAppliedSlot(state)}
	if proposal.followsOwnSlot && t.last.periodEnd.Sub(now) > minRemainingPeriod {
		record.IsUncontested, proposal.sendDeadline = true, t.last.periodEnd
	} else if record.ExclusiveMilliseconds > 0 {
		record.ExclusiveMilliseconds = uint16(min(record.GetExclusivePeriod()+c.GetReadBackDuration(), maxPeriod).Milliseconds())
	}
	proposal.appliedSlot, proposal.periodEnd = appliedSlot{slot: record.Slot, stamp: record.Stamp}, now.Add(record.GetExclusivePeriod())
	t.last = proposal
	return proposal
}

// isLastProposal reports whether this writer has proposed slot, and nothing since.
func (t *periodTracker) isLastProposal(slot appliedSlot) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.last != nil && t.last.appliedSlot == slot
}

// expectsUncontestedWrite reports whether the last proposal is of the slot before slot, and its period has not ended.
func (t *periodTracker) expectsUncontestedWrite(slot uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.last != nil && t.last.slot+1 == slot && time.Now().Before(t.last.periodEnd)
}

// awaitPeriodEnd returns once a read may prove the absence of the slot after predecessor, or a later slot is applied.
// It returns the instant from which that read may be sent, which is zero if predecessor is nil or has no period in effect.
func (t *periodTracker) awaitPeriodEnd(ctx context.Context, predecessor *slotEvidence) (minProofTime time.Time, _ error) {
	if predecessor == nil || predecessor.stamp.ExclusiveMilliseconds == 0 || !t.log.getProfile().MayOverwrite || t.log.isListedAsOld(predecessor.slot) {
		return time.Time{}, nil
	}
	minProofTime = predecessor.appliedAt.Add(predecessor.stamp.GetExclusivePeriod() + t.log.getReadBackDelay())
	select {
	case <-time.After(time.Until(minProofTime)):
	case <-predecessor.superseded:
	case <-ctx.Done():
		return minProofTime, context.Cause(ctx)
	}
	return minProofTime, nil
}
