package regroup

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRegroupingIsDueFromEachThreshold(t *testing.T) {
	maxSize := buildqueue.Size{ObjectCount: 1000, ByteCount: 600}
	isDue := func(blobSegmentSize int64, sourceSizes ...int64) bool {
		var packs []*repostate.Pack
		addPack := func(size int64, graph storedpack.GraphSummary) {
			summary := storedpack.Summary{PackSize: 100, Graph: &graph}
			summary.Checksums.Tail = make([]byte, 4)
			packs = append(packs, &repostate.Pack{Size: size, AddedAt: uint64(len(packs)), Summary: summary.Encode()})
		}
		if blobSegmentSize > 0 {
			addPack(blobSegmentSize, storedpack.GraphSummary{Role: storedpack.RoleBlobs})
		}
		for _, size := range sourceSizes {
			addPack(size, storedpack.GraphSummary{CommitCount: 1})
		}
		_, isDue := NewPlan(packs, 0, maxSize)
		return isDue
	}
	for threshold, sides := range map[string][2]bool{
		"the packs exceed one segment":  {isDue(0, 400, 200), isDue(0, 400, 201)},
		"a source is full":              {isDue(0, 300, 300, 300), isDue(0, 301, 300, 300)},
		"the second source is large":    {isDue(0, 600, 100), isDue(0, 600, 101)},
		"the first source fits one job": {isDue(0, 601, 400), isDue(0, 600, 400)},
		"the history has grown":         {isDue(1601, 400), isDue(1600, 400)},
	} {
		assert.Equal(t, [2]bool{false, true}, sides, threshold)
	}
}
