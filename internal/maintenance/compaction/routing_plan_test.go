package compaction

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The fleet target adds about 1.2 million objects per job, 30,240 times in 14 days.
func TestRunsOfTwoWeeksAreFewAndRarelyRewritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var runs repostate.RoutingRuns
	var addedCount, writtenCount int64
	maxRunCount := 0
	for index := range 30_240 {
		objectCount := 600_000 + random.Uint32N(1_200_000)
		runs, addedCount = append(runs, &repostate.RoutingRun{ObjectCount: objectCount}), addedCount+int64(objectCount)
		for inputs := planRunMerge(runs); inputs != nil; inputs = planRunMerge(runs) {
			var mergedCount int64
			for _, input := range inputs {
				mergedCount += int64(input.ObjectCount)
			}
			assert.LessOrEqual(t, mergedCount, int64(repostate.MaxRunObjectCount))
			first := slices.Index(runs, inputs[0])
			runs, writtenCount = slices.Replace(runs, first, first+len(inputs), &repostate.RoutingRun{ObjectCount: uint32(mergedCount)}), writtenCount+mergedCount
		}
		if maxRunCount = max(maxRunCount, len(runs)); index == 89 {
			assert.LessOrEqual(t, maxRunCount, 6, "in the first hour")
		}
	}
	assert.LessOrEqual(t, maxRunCount, 30)
	assert.Less(t, writtenCount, 7*addedCount)
}
