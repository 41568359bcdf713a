package packlist

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// minSharedPackCount is the size of a group from which its table costs more than finding the shared ones.
	minSharedPackCount = 128
	// probesPerPack is the number of table probes that cost as much as adding one pack to a table.
	probesPerPack = 16
	// bytesPerPack estimates a pack's metadata, which a FilterRun keeps in memory.
	bytesPerPack = 600
	// bytesPerFilterKey covers a filterNode and its share of the chain heads.
	bytesPerFilterKey = 16
)

// FilterRun is the filter table of consecutive packs of one slot. It is immutable.
type FilterRun struct {
	packs []*repostate.Pack
	table filterTable
}

// GetMemorySize returns an estimate in bytes.
func (r *FilterRun) GetMemorySize() int {
	return bytesPerPack*len(r.packs) + bytesPerFilterKey*len(r.table.nodes)
}

// FilterRunKey identifies a FilterRun, though not uniquely.
type FilterRunKey struct {
	firstPack *repostate.Pack
	packCount int
}

// FilterRunCache shares runs among lists. It must be safe for concurrent use.
type FilterRunCache interface {
	// GetFilterRun returns nil if key is absent.
	GetFilterRun(key FilterRunKey) *FilterRun
	SetFilterRun(key FilterRunKey, run *FilterRun)
}

// filterIndex finds the packs whose filter has a key. A busy repository has thousands of such packs and a new Order for
// each slot, so the first lookups probe one shared table per slot. See journal/full-target.md.
type filterIndex struct {
	packs []*repostate.Pack
	// cache may be nil.
	cache      FilterRunCache
	probeCount atomic.Int64
	// getWholeRun returns one run of all packs.
	getSharedRuns, getWholeRun func() []*FilterRun
}

func newFilterIndex(packs []*repostate.Pack, cache FilterRunCache) *filterIndex {
	if len(packs) == 0 {
		return nil
	}
	index := &filterIndex{packs: packs, cache: cache}
	index.getSharedRuns = sync.OnceValue(index.loadSharedRuns)
	index.getWholeRun = sync.OnceValue(func() []*FilterRun { return []*FilterRun{{packs, newFilterTable(packs)}} })
	return index
}

func (x *filterIndex) loadSharedRuns() (runs []*FilterRun) {
	for rest := x.packs; len(rest) > 0; {
		key := FilterRunKey{rest[0], 1}
		for key.packCount < len(rest) && rest[key.packCount].Slot == rest[0].Slot {
			key.packCount++
		}
		packs := rest[:key.packCount]
		run := x.cache.GetFilterRun(key)
		if run == nil || !slices.Equal(run.packs, packs) {
			run = &FilterRun{slices.Clone(packs), newFilterTable(packs)}
			x.cache.SetFilterRun(key, run)
		}
		runs, rest = append(runs, run), rest[key.packCount:]
	}
	return runs
}

// selectRuns returns the shared runs until their probes have cost as much as one table of all packs.
func (x *filterIndex) selectRuns() []*FilterRun {
	if x.cache == nil || len(x.packs) < minSharedPackCount || x.probeCount.Load() > probesPerPack*int64(len(x.packs)) {
		return x.getWholeRun()
	}
	runs := x.getSharedRuns()
	x.probeCount.Add(int64(len(runs)))
	return runs
}

// visitMatches calls visit with the ascending indexes of the packs that match key. It returns false as soon as visit does.
func (x *filterIndex) visitMatches(key uint32, visit func(packIndex int) bool) bool {
	runStart := 0
	for _, run := range x.selectRuns() {
		for link := run.table.heads[run.table.getBucket(key)]; link != 0; link = run.table.nodes[link].next {
			if node := run.table.nodes[link]; node.key == key && !visit(runStart+int(node.packIndex)) {
				return false
			}
		}
		runStart += len(run.packs)
	}
	return true
}
