package repolog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxListingCount bounds the new listings after checkpoints turn out to be collected or damaged.
	maxListingCount = 4
	// earlyProbeCount covers the first slots of a burst, whose tail is stored late.
	earlyProbeCount = 2
	// busyProbeCount covers the slots that a combiner writes between a listing and the probes after it, and the absent one.
	busyProbeCount = 3
	// earlyProbeDelay saves those probes if the listing and the copies arrive together.
	earlyProbeDelay = 200 * time.Microsecond
	// maxUnprovenSlotCount is the number of slots that are read directly, rather than risk a round trip on a failed comparison.
	maxUnprovenSlotCount = 4
	// maxGapRatio limits the slots that are read before a tail, for each slot in it, and maxGapSlotCount their total.
	maxGapRatio     = 3
	maxGapSlotCount = 128
)

// listingSync is one sync of a Reader that is cold or too far behind for probes. It takes one round if the
// copies lead to the listed head. Otherwise a second round reads the checkpoints and slots that the listing names.
type listingSync struct {
	reader *Reader
	// known is the position at the start.
	known    position
	copies   copyReads
	isListed atomic.Bool
}

// syncByListing runs a listingSync. Most logs have no tail, so it requests that only if needsTail, for a push, or if the log had one.
func syncByListing(ctx context.Context, r *Reader, needsTail bool) error {
	known, _ := r.watchPosition()
	s := &listingSync{reader: r, known: known, copies: startCopyReads(r, known, needsTail || r.isUrgent(known) || known.expectsTail())}
	awaitConfirmation := r.startRollbackCheck(known, s.copies.isTailSufficient && r.client.hasDigestETags.Load())
	s.startEarlyProbes()
	awaitProbe := s.startHeadProbe()
	for listingCount := 1; ; listingCount++ {
		sentAt := time.Now()
		listing, err := r.listLog(ctx)
		s.isListed.Store(true)
		if err != nil {
			return err
		}
		r.suspectAfterSlowRequest(known.state, sentAt)
		if err := cmp.Or(awaitConfirmation(s.provesKnownSlot(listing)), r.confirmSuspectSlots(ctx)); err != nil {
			return err
		}
		if err := r.confirmKnownSlot(ctx, known.state, listing); err != nil {
			return err
		}
		if listingCount == maxListingCount {
			listing.checkpoints = nil
		}
		provesHead := listing.provesHead(r.store.GetProfile()) && listing.head >= known.head
		if known.state.Slot == 0 && (listing.hasLatest || !provesHead) {
			s.publishLatest() // A push validates on it while the later slots load.
		}
		if !provesHead {
			if len(listing.slots) > 0 {
				r.observeListedHead(listing.head, sentAt)
			}
			sentAt = time.Time{}
		}
		r.observeHead(listing.head, sentAt)
		if err := s.publishTail(ctx, listing); err != nil {
			return err
		}
		if err := s.readListedObjects(ctx, listing); err == nil && !provesHead && !awaitProbe() {
			return s.probeUntilHead(ctx)
		} else if !errors.Is(err, errUnusableCheckpoint) {
			return err
		}
	}
}

// startEarlyProbes reads the slots after the copies for a push on a cold Reader, if the listing is slower than those.
func (s *listingSync) startEarlyProbes() {
	r := s.reader
	if s.known.state.Slot > 0 || !r.isUrgent(s.known) {
		return
	}
	for offset := range uint64(earlyProbeCount) {
		r.client.startTask(func(ctx context.Context) {
			if lastSlot := s.copies.getLastSlot(); lastSlot > 0 && ctxtime.Sleep(ctx, earlyProbeDelay) && !s.isListed.Load() {
				_ = r.requestSlot(ctx, lastSlot+1+offset) // The sync repeats a read that fails.
			}
		})
	}
}

// startHeadProbe probes the slot after the known head if the listing may not prove that it is absent: on a store that omits keys, or for
// a push that may create the log. The returned function waits, and reports whether the slot was absent. It then records that.
func (s *listingSync) startHeadProbe() (awaitProbe func() (isHeadUnchanged bool)) {
	r, head, sentAt := s.reader, s.known.head, time.Now()
	isRequired := r.store.GetProfile().MayOmitKeys
	if s.known.state.Slot == 0 {
		isRequired = r.isUrgent(s.known) && !(logListing{isEmpty: true}).provesHead(r.store.GetProfile())
	}
	awaitAbsence := startOptionalTask(r.client, isRequired, func(ctx context.Context) bool {
		_, err := r.store.Get(ctx, keys.GetSlotKey(r.name, head+1), objstore.Range{Length: 1})
		return errors.Is(err, objstore.ErrNotFound)
	})
	return func() bool {
		isHeadUnchanged := r.getState().Slot == head && awaitAbsence()
		if isHeadUnchanged {
			r.observeHead(head, sentAt)
		}
		return isHeadUnchanged
	}
}

// probeUntilHead applies the slots after the state until one is absent.
func (s *listingSync) probeUntilHead(ctx context.Context) error {
	count := 1
	if current, _ := s.reader.watchPosition(); s.reader.hasActiveCombiner(current) {
		count = busyProbeCount
	}
	for ; ; count = min(count*widenedProbeCount, maxConcurrentReads) {
		if reachedHead, err := s.reader.probeSlots(ctx, count, 0, nil); reachedHead || err != nil {
			return err
		}
	}
}

func (s *listingSync) awaitTail() *logTail {
	defer s.reader.suspectAfterSlowRequest(s.known.state, time.Now())
	return s.copies.awaitTail()
}

// provesKnownSlot reports whether listing shows the content of the known slot, or that of a later one whose hash chain covers it.
func (s *listingSync) provesKnownSlot(listing logListing) bool {
	state := s.known.state
	if state.Slot >= listing.oldestSlot || !s.copies.isTailSufficient {
		frame := s.reader.frames.getFrame(state.Slot)
		return repostate.HasStamp(frame, state.Slot, state.Stamp) && listing.slots[state.Slot].HasContent(frame)
	}
	tail := s.awaitTail()
	records := tail.decodeChain(state.Slot+1, tail.findListedSlot(listing))
	return len(records) > 0 && records[0].PredecessorHash == state.GetPosition().Hash
}

func (s *listingSync) publishLatest() {
	if latest := s.copies.awaitLatest(); latest != nil {
		s.reader.publishCheckpoint(latest)
	}
}

// publishTail publishes the records of the tail that are new and proven to be in the log.
func (s *listingSync) publishTail(ctx context.Context, listing logListing) error {
	r := s.reader
	if listing.head <= r.getState().Slot {
		return nil
	}
	tail := s.awaitTail()
	provenSlot, err := s.findProvenSlot(ctx, tail, listing)
	records := tail.decodeChain(r.getState().Slot+1, provenSlot)
	if err != nil || len(records) == 0 {
		return err
	}
	for _, record := range slices.Backward(records) { // The state then advances in one step.
		if !r.hasRecord(record.Slot) {
			r.frames.addFrame(record.Slot, bytes.Clone(tail.getFrame(record.Slot)))
			r.publishRecord(record, 0)
		}
	}
	return s.closeGapBefore(ctx, records[0].Slot, len(records))
}

// findProvenSlot returns the newest slot of tail that the log holds with the same content, or 0.
func (s *listingSync) findProvenSlot(ctx context.Context, tail *logTail, listing logListing) (uint64, error) {
	r := s.reader
	lastSlot, appliedSlot := min(tail.lastSlot, listing.head), r.getState().Slot
	if tail.getFrame(lastSlot) == nil || lastSlot <= appliedSlot || listing.head-lastSlot >= checkpointInterval {
		return 0, nil
	}
	if slot := tail.findListedSlot(listing); slot > 0 {
		r.client.hasDigestETags.Store(true)
		return slot, nil
	}
	// The store's ETags are not digests, or the tail is of another history.
	if listing.head-appliedSlot <= maxUnprovenSlotCount {
		return 0, nil
	}
	if err := r.fetchExistingSlots(ctx, lastSlot, listing.head); err != nil || !bytes.Equal(r.frames.getFrame(lastSlot), tail.getFrame(lastSlot)) {
		return 0, err
	}
	return lastSlot, nil
}

// closeGapBefore advances the state to firstSlot, the first of tailSlotCount published slots, by the latest checkpoint.
// Without that, it reads the slots of a short gap, which also name the recent pushes.
func (s *listingSync) closeGapBefore(ctx context.Context, firstSlot uint64, tailSlotCount int) error {
	r := s.reader
	if r.getState().Slot < firstSlot {
		s.publishLatest()
	}
	appliedSlot := r.getState().Slot
	if r.CountRecentPushes() == 0 || firstSlot > appliedSlot+uint64(min(maxGapRatio*tailSlotCount, maxGapSlotCount)) {
		return nil
	}
	return r.fetchExistingSlots(ctx, appliedSlot+1, firstSlot-1)
}

// readListedObjects is the second round. It sends no request if the state is at the head of listing.
func (s *listingSync) readListedObjects(ctx context.Context, listing logListing) error {
	r, state := s.reader, s.reader.getState()
	replayStart := state.Slot
	prefersReplay := hasLargeCheckpoint(state) && listing.head <= state.Slot+busyCheckpointInterval
	var group errgroup.Group
	if names := listing.chooseCheckpoints(replayStart, listing.head); len(names) > 0 && !prefersReplay {
		replayStart = names[len(names)-1].Slot
		group.Go(func() error { return r.fetchCheckpoints(ctx, names) })
	}
	group.Go(func() error { return r.fetchExistingSlots(ctx, replayStart+1, listing.head) })
	err := group.Wait()
	if err == nil && listing.head >= replayStart+maxReplayLength {
		r.listener.handleLongReplay(r.getState())
	}
	return err
}
