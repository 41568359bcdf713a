package logwriter

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A slot of many megabytes takes seconds to decide and store, and loses to every small one. Under contention its
// writer therefore first wins a small slot that extends the followers' timeouts. See journal/bugs/many-refs-starved.md.

const (
	// maxSmallManifestSize is the size up to which a manifest counts toward no limit but maxConcurrentManifestReads.
	maxSmallManifestSize = 16 << 10
	// maxLargeManifestBytes bounds the other manifests of a slot, and of an uploadQueue. A single one may exceed it.
	maxLargeManifestBytes = 4 << 20
	// From minSlowSlotSize bytes of those on, a slot needs an extension of slotTimePerByte for each.
	minSlowSlotSize = 512 << 10
	slotTimePerByte = 300 * time.Nanosecond
)

// pendingProposal is an upload that the next slots may decide.
type pendingProposal struct {
	repostate.Proposal
	// manifestSize is 0 for a small manifest of another instance.
	manifestSize int
	// anchor is the position on which an upload of another instance relies.
	anchor repostate.Position
}

// batch is what one Write proposes.
type batch struct {
	proposals []pendingProposal
	mark      commitpolicy.Mark
	// largeByteCount is the size of the manifests above maxSmallManifestSize.
	largeByteCount int
	// mayBeEmpty means that the slot is written for its mark, even if it decides nothing.
	mayBeEmpty   bool
	isDuplicated bool
}

func (b *batch) listProposals() []repostate.Proposal {
	proposals := make([]repostate.Proposal, len(b.proposals))
	for index, proposal := range b.proposals {
		proposals[index] = proposal.Proposal
	}
	return proposals
}

func isLargeProposal(proposal pendingProposal) bool {
	return proposal.manifestSize > maxSmallManifestSize
}

// fitsLargeManifestLimit reports whether a manifest of size bytes may join others of heldByteCount.
func fitsLargeManifestLimit(heldByteCount, size int) bool {
	return heldByteCount == 0 || heldByteCount+size <= maxLargeManifestBytes
}

// planBatch returns the batch for action, which is a Write of the slot after state.
func (d *driver) planBatch(action *commitpolicy.Action, state *repostate.State) batch {
	if action.IsEmpty {
		return batch{mark: action.Mark, mayBeEmpty: true}
	}
	d.queue.ready = slices.DeleteFunc(d.queue.ready, d.hasReplacedAnchor)
	proposals := slices.Concat(d.listBacklog(), d.queue.ready)
	planned := batch{mark: action.Mark, isDuplicated: action.IsDuplicated}
	planned.proposals, planned.largeByteCount = limitLargeProposals(proposals[:min(len(proposals), cmp.Or(action.MaxCount, len(proposals)))])
	if d.client.options.IsShortLived {
		planned.mark = commitpolicy.Mark{SlotInterval: action.Mark.SlotInterval, LastShardedSlot: action.Mark.LastShardedSlot}
	}
	isExtended := state.WriterID == d.writerID && state.Slot == d.extendingSlot
	if isExtended {
		planned.mark.TimeoutExtension = 0
	}
	if planned.largeByteCount < minSlowSlotSize {
		return planned
	}
	planned.isDuplicated = false
	if isExtended || !action.Mark.IsCombining && d.lostSlowSlotDuration == 0 {
		return planned
	}
	d.extendingSlot = state.Slot + 1
	extension := max(time.Duration(planned.largeByteCount)*slotTimePerByte, 2*d.lostSlowSlotDuration, action.Mark.TimeoutExtension)
	planned.mark.IsCombining, planned.mark.IsTakeover = true, false
	planned.mark.TimeoutExtension = min(extension, d.client.options.Tuning.MaxTimeoutExtension)
	return batch{proposals: slices.DeleteFunc(planned.proposals, isLargeProposal), mark: planned.mark, mayBeEmpty: true}
}

// limitLargeProposals returns proposals without the newest large ones that exceed the limit, and the size of the other large ones.
func limitLargeProposals(proposals []pendingProposal) (_ []pendingProposal, largeByteCount int) {
	large := slices.DeleteFunc(slices.Clone(proposals), func(proposal pendingProposal) bool { return !isLargeProposal(proposal) })
	slices.SortStableFunc(large, func(left, right pendingProposal) int {
		return cmp.Compare(left.UploadWindow.Base, right.UploadWindow.Base)
	})
	for ; len(large) > 0 && fitsLargeManifestLimit(largeByteCount, large[0].manifestSize); large = large[1:] {
		largeByteCount += large[0].manifestSize
	}
	return slices.DeleteFunc(proposals, func(proposal pendingProposal) bool { return slices.Contains(large, proposal) }), largeByteCount
}

// handleBatchResult makes a slow slot that has lost its race get an extension next time.
func (d *driver) handleBatchResult(written batch, isWon bool, duration time.Duration) {
	if written.largeByteCount < minSlowSlotSize {
		return
	}
	if d.lostSlowSlotDuration = duration; isWon {
		d.lostSlowSlotDuration = 0
	}
}
