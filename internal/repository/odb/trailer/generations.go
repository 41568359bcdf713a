package trailer

import (
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxUnnumberedCommitCount bounds the commits without a generation number that are read from other packs.
const maxUnnumberedCommitCount = 1 << 20

// readExternalGenerations returns the generations of the parents in other packs. It computes those that no
// segment stores yet, since an unknown one would pass to every later segment.
func (b *graphBuilder) readExternalGenerations(ctx context.Context) (map[storedpack.Reference]uint32, error) {
	generations := map[storedpack.Reference]uint32{}
	if b.graph.IsMerge {
		return generations, nil // Most parents are in other merged packs, and have none.
	}
	references := map[object.ID]storedpack.Reference{}
	for _, commit := range b.graph.Commits {
		for _, parent := range commit.Parents {
			if b.isExternal(parent) {
				references[b.graph.Externals[int(parent)-len(b.entries)]] = parent
			}
		}
	}
	ids := slices.SortedFunc(maps.Keys(references), object.ID.Compare)
	known, parents, err := readUnnumberedHistory(ctx, b.reader, ids)
	if err != nil {
		return nil, err
	}
	computeGenerations(ids, known, func(id object.ID) ([]object.ID, bool) {
		ids, isFound := parents[id]
		return ids, isFound
	})
	for id, reference := range references {
		generations[reference] = known[id]
	}
	return generations, nil
}

// readUnnumberedHistory follows ids to the commits that have a generation number. It returns those, and the parents of the others.
func readUnnumberedHistory(ctx context.Context, reader *packreader.Reader, ids []object.ID) (map[object.ID]uint32, map[object.ID][]object.ID, error) {
	generations, parents, visited := map[object.ID]uint32{}, map[object.ID][]object.ID{}, roaring.New()
	for len(ids) > 0 && len(parents) < maxUnnumberedCommitCount {
		locations, err := reader.Commits.LocateAll(ctx, ids)
		if err != nil {
			return nil, nil, err
		}
		var starts []object.ID
		for index, at := range locations {
			if _, isRead := parents[ids[index]]; at != packlist.NoLocation && !isRead {
				starts, parents[ids[index]] = append(starts, ids[index]), nil
			}
		}
		limits := packreader.ChainLimits{MaxAncestorCount: maxUnnumberedCommitCount / (len(starts) + 1), Excluded: visited, EndsAtGeneration: true}
		chains, err := reader.Commits.ReadChains(ctx, starts, limits)
		if err != nil {
			return nil, nil, err
		}
		ids = nil
		for index, id := range starts {
			for position, commit := range chains[index] {
				if position > 0 {
					id = chains[index][position-1].Parents[0]
				}
				if commit.Generation != 0 || len(commit.Parents) > packreader.MaxReadAheadParentCount {
					generations[id] = commit.Generation
				} else {
					parents[id], ids = commit.Parents, append(ids, commit.Parents...)
				}
			}
		}
	}
	return generations, parents, nil
}

// computeGenerations adds commits and their ancestors to generations. One whose parents getParents does not know gets 0, like its descendants.
func computeGenerations[Commit comparable](commits []Commit, generations map[Commit]uint32, getParents func(Commit) ([]Commit, bool)) {
	for stack := slices.Clone(commits); len(stack) > 0; {
		commit, depth := stack[len(stack)-1], len(stack)
		if _, isDone := generations[commit]; isDone { // A commit is on the stack once for each reference to it.
			stack = stack[:depth-1]
			continue
		}
		parents, isKnown := getParents(commit)
		var highest uint32
		for _, parent := range parents {
			generation, isDone := generations[parent]
			if !isDone {
				stack = append(stack, parent)
			}
			highest, isKnown = max(highest, generation), isKnown && generation != 0
		}
		if len(stack) == depth {
			if generations[commit] = 0; isKnown {
				generations[commit] = highest + 1
			}
		}
	}
}
