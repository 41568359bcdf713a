package blockcache

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// The limits are explained in journal/clone-isolation.md.
const (
	// maxJoinedLoadAge is the age of a bulk load from which a push no longer only waits for it.
	maxJoinedLoadAge = 120 * time.Millisecond
	// maxBypassBlocks is the largest number of awaited blocks that are requested a second time.
	maxBypassBlocks = 24
)

// bypassSlowLoads waits for the bulk loads that include blocks, whose chunks are targets. If one
// reaches maxJoinedLoadAge, or the link is congested, it requests the remaining blocks by themselves and returns. On a
// saturated link they then arrive long before the rest of the 2 MiB that a clone asked for.
func bypassSlowLoads(ctx context.Context, blocks []Span, targets []*chunk) {
	if len(blocks) > maxBypassBlocks || admission.GetPriority(ctx) != admission.High {
		return
	}
	for index, block := range blocks {
		pending := targets[index].getLoad(int(block.Offset % ChunkSize / BlockSize))
		if pending == nil || !pending.isBulk() {
			continue
		}
		if block.File.reader.cache.GetLink().IsCongested() {
			startBypassLoads(ctx, blocks[index:])
			return
		}
		select {
		case <-pending.done:
		case <-pending.superseded:
		case <-ctx.Done():
			return
		case <-time.After(time.Until(pending.claimedAt.Add(maxJoinedLoadAge))):
			startBypassLoads(ctx, blocks[index:])
			return
		}
	}
}

func startBypassLoads(ctx context.Context, blocks []Span) {
	for _, request := range mergeSpans(blocks) {
		target := request.file.getChunk(request.index)
		for _, started := range request.file.startClaimedLoads(ctx, target, target.claimFromBulkLoads(request.mask)) {
			started.markUrgent()
		}
	}
}

// claimFromBulkLoads is claimBlocks for the requested blocks that bulk loads include. Each load has one block.
func (c *chunk) claimFromBulkLoads(requested blockMask) (claimed []*load) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, pending := range c.loads {
		if requested&(1<<index) != 0 && pending != nil && pending.isBulk() && c.getBlock(index) == nil {
			created := c.addLoadLocked(index, index+1)
			created.bypassedSuccess = pending.success
			claimed = append(claimed, created)
		}
	}
	return claimed
}
