package repack

import (
	"context"
	"maps"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Neither a repack nor a fetch may have the memory to compute the delta of a large file.
// So the pushed one becomes its forward delta, and passes from each repack to the next.

// readLargeDeltas returns those of packs, which were staged as inputs.
func readLargeDeltas(ctx context.Context, objects *odb.View, packs []*repostate.Pack, inputs []stagedPack) (odb.DeltaEntries, error) {
	all := odb.DeltaEntries{}
	for index, input := range inputs {
		if !input.wasSearched {
			continue
		}
		deltas, err := objects.ReadLargeForwardDeltas(ctx, packs[index], input.entries, trailer.MaxForwardObjectBytes)
		if err != nil {
			return nil, wrapReadError(packs[index], err)
		}
		maps.Copy(all, deltas)
	}
	return all, nil
}

// saveLargeDeltas copies those of tierTip to c.largeDeltas, before boundChains replaces them.
func (c *catalog) saveLargeDeltas() error {
	remainingBytes := int64(maxForwardBytes)
	for index := range c.nodes {
		current := &c.nodes[index]
		if current.tier != tierTip || current.base == noNode || current.Length > remainingBytes ||
			max(current.Size, c.nodes[current.base].Size) <= trailer.MaxForwardObjectBytes {
			continue
		}
		entry := make([]byte, current.Length)
		if _, err := c.staging.ReadAt(entry, current.Offset); err != nil {
			return err
		}
		c.largeDeltas[odb.DeltaKey{ID: current.ID, BaseID: c.nodes[current.base].ID}] = entry
		remainingBytes -= current.Length
	}
	return nil
}
