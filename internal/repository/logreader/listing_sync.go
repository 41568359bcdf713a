package logreader

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

const (
	// maxListingCount bounds the new listings after checkpoints turn out to be collected or damaged.
	maxListingCount = 4
	// maxUnprovenSlotCount is the number of slots that are read directly, rather than risk a round trip on a failed comparison.
	maxUnprovenSlotCount = 4
	// maxGapRatio limits the slots that are read before a tail, for each slot in it, and maxGapSlotCount their total.
	maxGapRatio     = 3
	maxGapSlotCount = 128
)

// listingSync is one sync of a Reader that is cold or too far behind for probes. It takes one round if the
// copies lead to the listed head. Otherwise a second round reads the checkpoints and slots that the listing names.
type listingSync struct {
	*syncer
	// known is the position at the start.
	known  Position
	copies copyReads
	check  logguard.ListingCheck
	// isUrgent means that a push waits for the sync.
	isUrgent bool
	isListed atomic.Bool
	// proof is nil until a probe has found a slot absent.
	proof atomic.Pointer[headProof]
}

// syncByListing runs a listingSync. Most logs have no tail, so it requests that only if needsTail, for a push, or if the log had one.
func (s *syncer) syncByListing(ctx context.Context, needsTail bool) error {
	known, _ := s.applied.watchPosition()
	copies := s.startCopyReads(known, needsTail || s.activity.isUrgent(known) || known.ExpectsTail())
	return (&listingSync{syncer: s, known: known, copies: copies, isUrgent: s.activity.isUrgent(known)}).readToHead(ctx)
}

func (s *listingSync) readToHead(ctx context.Context) error {
	known := s.known
	s.check = s.checks.StartListingCheck(known.FreshAt, s.copies.isTailSufficient && s.hasDigestETags.Load())
	s.startEarlyProbes()
	awaitProbe := s.startHeadProbe()
	for listingCount := 1; ; listingCount++ {
		sentAt := time.Now()
		_, endRequest := s.checks.StartRequest()
		listing, err := s.checks.ListLog(ctx)
		s.isListed.Store(true)
		if err != nil {
			return err
		}
		endRequest()
		if err := s.check.ConfirmListing(ctx, listing, s.findChainedSlot(listing)); err != nil {
			return err
		}
		if listingCount == maxListingCount {
			listing.Checkpoints = nil
		}
		provesHead := listing.ProvesHead(s.store.Bucket.GetProfile()) && listing.Head >= known.Head
		s.startListedSlotReads(listing)
		awaitProof := s.startListedHeadProbes(listing)
		if known.State.Slot == 0 && (listing.HasLatest || !provesHead) {
			if err := s.publishLatest(ctx); err != nil { // A push validates on it while the later slots load.
				return err
			}
			s.checks.StartReadBack(listing.Head) // It overlaps the probes that prove the head.
		}
		if !provesHead {
			if len(listing.Slots) > 0 {
				s.applied.observeListedHead(listing.Head, sentAt)
			}
			sentAt = time.Time{}
		}
		s.applied.observeHead(listing.Head, sentAt)
		if err := s.publishTail(ctx, listing); err != nil {
			return err
		}
		if listingCount > 1 {
			s.fetcher.fetchLaterDeltas(ctx, listing.ChooseCheckpoints(s.applied.getState().Slot, listing.Head), s.check.StartSkipCheck)
		}
		if err := s.readListedObjects(ctx, listing); err == nil && !provesHead && !awaitProbe() && !awaitProof() {
			return s.probeUntilHead(ctx)
		} else if !errors.Is(err, logstore.ErrUnusableCheckpoint) {
			return err
		}
	}
}

func (s *listingSync) awaitTail() *logstore.Tail {
	_, endRequest := s.checks.StartRequest()
	defer endRequest()
	return s.copies.awaitTail()
}

// findChainedSlot returns the known slot if listing ends after it, and the hash chain of a listed slot covers it. Otherwise it returns 0.
func (s *listingSync) findChainedSlot(listing logstore.Listing) uint64 {
	state := s.known.State
	if state.Slot >= listing.OldestSlot || !s.copies.isTailSufficient {
		return 0
	}
	tail := s.awaitTail()
	if records := tail.DecodeChain(state.Slot+1, tail.FindListedSlot(listing)); len(records) == 0 || records[0].PredecessorHash != state.GetPosition().Hash {
		return 0
	}
	return state.Slot
}

// publishLatest skips to the latest checkpoint, if that follows the applied state.
func (s *listingSync) publishLatest(ctx context.Context) error {
	latest := s.copies.awaitLatest()
	if latest == nil || latest.Metadata.Slot <= s.applied.getState().Slot {
		return nil
	}
	if err := s.check.StartSkipCheck()(ctx); err != nil {
		return err
	}
	s.applied.publishCheckpoint(latest)
	return nil
}

// publishTail publishes the records of the tail that are new and proven to be in the log.
func (s *listingSync) publishTail(ctx context.Context, listing logstore.Listing) error {
	if listing.Head <= s.applied.getState().Slot {
		return nil
	}
	tail := s.awaitTail()
	provenSlot, err := s.findProvenSlot(ctx, tail, listing)
	records := tail.DecodeChain(s.applied.getState().Slot+1, provenSlot)
	if err != nil || len(records) == 0 {
		return err
	}
	for _, record := range slices.Backward(records) { // The state then advances in one step.
		if !s.applied.hasRecord(record.Slot) {
			s.store.Frames.AddFrame(record.Slot, bytes.Clone(tail.GetFrame(record.Slot)))
			s.applied.publishRecord(record, 0)
		}
	}
	s.cacheFramesBefore(tail, records[0].Slot)
	return s.closeGapBefore(ctx, records[0].Slot, len(records))
}

// cacheFramesBefore keeps the slots of tail that a checkpoint has skipped, as far as the hash chain of provenSlot covers them. Otherwise
// the next tail that this instance writes would lack them, and cost each reader behind that checkpoint two round trips.
func (s *listingSync) cacheFramesBefore(tail *logstore.Tail, provenSlot uint64) {
	state := s.applied.getState()
	if state.Slot < provenSlot || s.store.Frames.GetFrame(provenSlot-1) != nil {
		return
	}
	for _, record := range tail.DecodeChain(state.LastReset.Slot+1, provenSlot) {
		s.store.Frames.AddFrame(record.Slot, bytes.Clone(tail.GetFrame(record.Slot)))
	}
}

// findProvenSlot returns the newest slot of tail that the log holds with the same content, or 0.
func (s *listingSync) findProvenSlot(ctx context.Context, tail *logstore.Tail, listing logstore.Listing) (uint64, error) {
	lastSlot, appliedSlot := min(tail.LastSlot, listing.Head), s.applied.getState().Slot
	if tail.GetFrame(lastSlot) == nil || lastSlot <= appliedSlot || listing.Head-lastSlot >= logstore.CheckpointInterval {
		return 0, nil
	}
	if len(listing.Checkpoints) > 0 && listing.Checkpoints[0].Slot > lastSlot { // It may be that of a Reset, which supersedes slots of tail.
		return 0, nil
	}
	if slot := tail.FindListedSlot(listing); slot > 0 {
		s.hasDigestETags.Store(true)
		return slot, nil
	}
	// The store's ETags are not digests, or the tail is of another history.
	if listing.Head-appliedSlot <= maxUnprovenSlotCount {
		return 0, nil
	}
	if err := s.fetcher.fetchExistingSlots(ctx, lastSlot, listing.Head); err != nil || !bytes.Equal(s.store.Frames.GetFrame(lastSlot), tail.GetFrame(lastSlot)) {
		return 0, err
	}
	return lastSlot, nil
}

// closeGapBefore advances the state to firstSlot, the first of tailSlotCount published slots, by the latest checkpoint.
// Without that, it reads the slots of a short gap, which also name the recent pushes.
func (s *listingSync) closeGapBefore(ctx context.Context, firstSlot uint64, tailSlotCount int) error {
	if s.applied.getState().Slot < firstSlot {
		if err := s.publishLatest(ctx); err != nil {
			return err
		}
	}
	appliedSlot := s.applied.getState().Slot
	if !s.listener.NeedsRecords() || firstSlot > appliedSlot+uint64(min(maxGapRatio*tailSlotCount, maxGapSlotCount)) {
		return nil
	}
	return s.fetcher.fetchExistingSlots(ctx, appliedSlot+1, firstSlot-1)
}

// readListedObjects is the second round. It sends no request if the state is at the head of listing.
func (s *listingSync) readListedObjects(ctx context.Context, listing logstore.Listing) error {
	state := s.applied.getState()
	replayStart := state.Slot
	prefersReplay := logstore.HasLargeCheckpoint(state) && listing.Head <= state.Slot+logstore.BusyCheckpointInterval
	var group errgroup.Group
	if names := listing.ChooseCheckpoints(replayStart, listing.Head); len(names) > 0 && !prefersReplay {
		replayStart = names[len(names)-1].Slot
		awaitCheck := s.check.StartSkipCheck()
		group.Go(func() error { return s.fetcher.fetchCheckpoints(ctx, names, awaitCheck) })
	}
	group.Go(func() error { return s.fetcher.fetchExistingSlots(ctx, replayStart+1, listing.Head) })
	err := group.Wait()
	if err == nil && listing.Head >= replayStart+logstore.MaxReplayLength {
		s.listener.HandleLongReplay(s.applied.getState())
	}
	return err
}
