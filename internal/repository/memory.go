package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	minReadMemory = 1 << 20
	// MaxReadMemory covers the blocks that one reader pins, most of which the cache holds too, and the objects that it inflates.
	MaxReadMemory = 48 << 20
	// readMemoryPerByte applies to a repository that a reader can hold whole. A reader charges inflated objects beyond the size of its packs itself.
	readMemoryPerByte = 2
	// memoryPerListedRef covers a decoded ref and its encodings. Up to maxUnreservedRefCount need no reservation.
	memoryPerListedRef    = 768
	maxUnreservedRefCount = 1000
)

// EstimateReadMemory returns what a request should reserve to read the repository's objects. It sends no request.
func (r *Repository) EstimateReadMemory() int64 {
	state := r.Log.NewCursor().State
	if state.Slot == 0 {
		return MaxReadMemory
	}
	estimate := int64(minReadMemory)
	for index := 0; index < len(state.Packs) && estimate < MaxReadMemory; index++ {
		estimate += readMemoryPerByte * state.Packs[index].Size
	}
	return min(estimate, MaxReadMemory)
}

// EstimateRefListMemory returns what a request should reserve for an operation or event that lists all refs of state, or 0.
func EstimateRefListMemory(ctx context.Context, state *repostate.State) int64 {
	return EstimateMemoryOfRefs(ctx, state.Refs.Len())
}

// EstimateMemoryOfRefs is EstimateRefListMemory for a list of refCount refs.
func EstimateMemoryOfRefs(ctx context.Context, refCount int) int64 {
	if refCount <= maxUnreservedRefCount {
		return 0
	}
	return admission.ClampMemory(ctx, memoryPerListedRef*int64(refCount))
}

// isLargeState reports whether state is too large to stay in memory until the Manager's periodic trim.
func isLargeState(state *repostate.State) bool {
	return state.Refs.Len()+state.LFSObjects.Len() > maxUnreservedRefCount
}

// SyncWithinBudget returns the result of sync. If that had to load a large state, it evicts others and charges its refs to memory.
// A reservation before the load would be held during store requests: see journal/bugs/cold-listings-starve-clones.md.
func (r *Repository) SyncWithinBudget(ctx context.Context, memory *admission.Reservation, sync func(context.Context) (*repostate.State, error)) (*repostate.State, error) {
	if r.Log.NewCursor().State.Slot > 0 || memory.IsHeld() {
		return sync(ctx)
	}
	state, err := sync(ctx)
	if err == nil && isLargeState(state) {
		r.Account.ChargeLoadedRefs()
	}
	if err == nil && state.Refs.Len() > maxUnreservedRefCount {
		err = memory.Reserve(admission.WithPriority(ctx, admission.High), admission.ClampMemory(ctx, state.Refs.EstimateSize()), admission.None)
	}
	return state, err
}

// estimateTableSize returns the heap bytes of the loaded refs and the Git LFS entries of state.
func estimateTableSize(state *repostate.State) int64 {
	return state.Refs.EstimateSize() + state.EstimateQueueSize() + int64(state.LFSObjects.Len()*bytesPerLFSObject+len(state.RemovedLFSObjects)*bytesPerRemovedOID)
}

// NewRequestSpool returns an empty temporary file for what a request must not keep in memory.
func (r *Repository) NewRequestSpool(ctx context.Context) *pack.Spool {
	return r.objects.NewRequestSpool(ctx)
}
