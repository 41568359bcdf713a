package ingest

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// memoryPerReference covers an object that the push refers to, in the map of the graph and in the list that replaces it.
	memoryPerReference     = 128
	memoryPerSubtreeChange = 8
	memoryPerTreeNode      = 128
	// minGraphMemory and memoryPerItem for each object are included in every sizeClass.
	minGraphMemory = 2 << 20
	// graphMemoryGrowthFactor applies each time that a pack is indexed again with more memory for its graph.
	graphMemoryGrowthFactor = 4
	// maxSmallGraphMemory is the extra memory for its graph above which a push loses its priority.
	maxSmallGraphMemory = 32 << 20
)

var errGraphMemoryExceeded = errors.New("the object graph exceeds its reserved memory")

// chargeMemory is safe for concurrent use.
func (g *objectGraph) chargeMemory(byteCount int64) error {
	if g.remainingMemory.Add(-byteCount) < 0 {
		return errGraphMemoryExceeded
	}
	return nil
}

// growGraphMemory returns the next value of c.extraGraphMemory. It exceeds the limit of a request only after that limit was too small.
func (c sizeClass) growGraphMemory(ctx context.Context) int64 {
	grown := graphMemoryGrowthFactor * max(c.extraGraphMemory, minGraphMemory)
	if clamped := admission.ClampMemory(ctx, c.memory+grown) - c.memory; clamped > c.extraGraphMemory {
		return clamped
	}
	return grown
}
