package compaction

import (
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The constants are derived in journal/routing-index.md.
const (
	// minUncoveredPackCount is the number of packs from which a run saves more reads than it costs.
	minUncoveredPackCount = 8
	// segmentsPerFirstRun bounds the objects that one job sorts in memory.
	segmentsPerFirstRun = 2
	maxMergedRunCount   = 8
)

// listUncoveredPacks returns, oldest first, the packs that no merge will rewrite and no run covers, unless they are too few for a run.
func listUncoveredPacks(state *repostate.State, maxSize buildqueue.Size) (packs []*repostate.Pack) {
	for _, pack := range state.Packs {
		if !pack.Condemned && !pack.IsCohort() && isUnmergeable(pack, maxSize) && !maxSize.IsOversized(pack) && state.RoutingRuns.FindRun(pack.Route.RunID) < 0 {
			packs = append(packs, pack)
		}
	}
	if len(packs) < minUncoveredPackCount {
		return nil
	}
	return packs
}

// planRunMerge returns consecutive runs of which the first is no larger than the others together, or nil. So the
// sizes of the runs halve, as the digits of a binary counter do, and each entry is rewritten once per doubling.
func planRunMerge(runs repostate.RoutingRuns) (inputs repostate.RoutingRuns) {
	for end := len(runs); end > 1 && inputs == nil; end-- {
		var laterCount int64
		for index, run := range slices.Backward(runs[max(end-maxMergedRunCount, 0):end]) {
			if laterCount+int64(run.ObjectCount) > repostate.MaxRunObjectCount {
				break
			}
			if int64(run.ObjectCount) <= laterCount {
				inputs = runs[max(end-maxMergedRunCount, 0)+index : end]
			}
			laterCount += int64(run.ObjectCount)
		}
	}
	return inputs
}
