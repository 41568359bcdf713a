package repack

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateCountsOneWholeObjectPerFamily(t *testing.T) {
	const root, wholeLength, deltaLength, deltaCount = 0, 1000, 10, 100
	estimate := newSegmentEstimate(SegmentLimit{ObjectCount: 1000, ByteCount: wholeLength + deltaCount*deltaLength})
	for index := range uint32(deltaCount) {
		require.True(t, estimate.tryAddEntry(entryEstimate{at: index + 1, root: root, length: deltaLength, size: compressionRatio * wholeLength}))
	}
	require.True(t, estimate.tryAddEntry(entryEstimate{at: root, root: root, length: wholeLength, size: compressionRatio * wholeLength}))
	require.False(t, estimate.tryAddEntry(entryEstimate{at: 500, root: 500, length: 1, size: 1}))
}
