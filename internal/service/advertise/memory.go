package advertise

import (
	"context"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxUnreservedMemory is about what the connection of a request holds anyway.
	maxUnreservedMemory = 128 << 10
	// memoryPerBlockByte covers a stored block of refs, and its parsed copy.
	memoryPerBlockByte = 2
	// lineOverhead is the length of a ref's line without the name, in SHA-256.
	lineOverhead = 70
)

// responseMemory is the charge for the refs that a Response has loaded or encoded. Both
// caches may evict them at any time, and the request then holds them until its client has read them.
type responseMemory struct {
	working               admission.Reservation
	waiting               *admission.Meter
	blockBytes, lineBytes int64
}

func (m *responseMemory) reserve(ctx context.Context, byteCount int64) error {
	if byteCount <= maxUnreservedMemory {
		m.working.Release()
		return nil
	}
	return m.working.Reserve(admission.WithPriority(ctx, admission.High), admission.ClampMemory(ctx, byteCount), admission.None)
}

func (m *responseMemory) tryMoveToWaiting(ctx context.Context, byteCount int64) bool {
	m.waiting.Close()
	m.waiting = admission.NewRequestMeter(ctx)
	isMoved := m.waiting.TrySetOptionalSize(byteCount)
	if isMoved {
		m.working.Release()
	}
	return isMoved
}

func (m *responseMemory) release() {
	m.working.Release()
	m.waiting.Close()
}

// BuildResponse loads and encodes the refs of state that plan lists, once there is memory for those that are not cached.
// It takes over reservation, which is all of the request's admission.Memory, and holds some until Response.WriteTo returns.
func (c *Cache) BuildResponse(ctx context.Context, repo *repository.Repository, state *repostate.State, reservation *admission.Reservation, plan func(repostate.RefView) *Listing) (*Response, error) {
	memory := responseMemory{working: *reservation}
	*reservation = admission.Reservation{}
	listing, err := c.loadListing(ctx, repo, state, plan, &memory)
	if err == nil {
		err = repo.Log.Verdicts.AwaitFinalRefs(ctx, state.Slot, state.Stamp)
	}
	if err != nil {
		memory.release()
		return nil, err
	}
	response := c.Encode(ctx, listing)
	response.memory = memory
	if memory.blockBytes+memory.lineBytes > maxUnreservedMemory {
		repo.Account.ChargeLoadedRefs()
		if err := response.prepareForSlowClient(ctx, repo); err != nil {
			response.release()
			return nil, err
		}
	}
	return response, nil
}

// prepareForSlowClient moves the lines out of the working memory, which small pushes
// need: to the memory of waiting requests if that has room, and otherwise to disk.
func (r *Response) prepareForSlowClient(ctx context.Context, repo *repository.Repository) error {
	memory := &r.memory
	if memory.tryMoveToWaiting(ctx, memory.blockBytes+min(memory.lineBytes, r.Size)) {
		return nil
	}
	r.spool = repo.NewRequestSpool(ctx)
	for _, part := range r.parts {
		if _, err := r.spool.Write(part); err != nil {
			return err
		}
	}
	r.parts = nil
	if !memory.tryMoveToWaiting(ctx, memory.blockBytes) {
		memory.working.Shrink(memory.blockBytes)
	}
	return nil
}

func (r *Response) release() {
	r.memory.release()
	if r.spool != nil {
		_ = r.spool.Close() // The content is no longer needed.
	}
}

// loadListing returns with the memory to encode listing reserved.
func (c *Cache) loadListing(ctx context.Context, repo *repository.Repository, state *repostate.State, plan func(repostate.RefView) *Listing, memory *responseMemory) (listing *Listing, err error) {
	readRefs := func(refs repostate.RefView) { listing = plan(refs) }
	blockBytes, refCount := measureBlocks(state.ReadRefs(readRefs))
	if blockBytes > 0 {
		// A line is at most lineOverhead longer than the stored ref.
		if err := memory.reserve(ctx, (memoryPerBlockByte+1)*blockBytes+lineOverhead*refCount); err != nil {
			return nil, err
		}
		if memory.working.IsHeld() { // Another request may have loaded the blocks during the wait.
			blockBytes, _ = measureBlocks(state.ReadRefs(readRefs))
		}
		if err := repo.Log.ReadRefs(ctx, state, readRefs); err != nil {
			return nil, err
		}
	}
	memory.blockBytes, memory.lineBytes = blockBytes, c.estimateEncodingMemory(listing)
	return listing, memory.reserve(ctx, memory.blockBytes+memory.lineBytes)
}

func measureBlocks(blocks []*repostate.RefBlock) (byteCount, refCount int64) {
	for _, block := range blocks {
		byteCount, refCount = byteCount+int64(block.Size), refCount+int64(block.RefCount)
	}
	return byteCount, refCount
}

// estimateEncodingMemory returns the size of the lines of listing that Encode would not find in the cache.
func (c *Cache) estimateEncodingMemory(listing *Listing) (byteCount int64) {
	for _, section := range listing.sections {
		if !c.hasEntry(newCacheKey(section.refs, listing.style, listing.isGzip())) {
			for first := range section.refs.All() {
				byteCount += int64(section.refs.GetMaxLen() * (lineOverhead + len(first.Name)))
				break
			}
		}
	}
	return byteCount
}
