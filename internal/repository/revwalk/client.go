package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// maxExaminedHaves limits the haves whose content findClientObjects reads. Git sends its newest commits first.
const maxExaminedHaves = 64

// findClientObjects returns the part of the client's objects that is cheap to
// find and likely to matter: the trees of the commits next to the missing
// history, what its newest commits changed (a rebase or a revert repeats that),
// and all of the history that stored bitmaps cover.
func (w *Walker) findClientObjects(ctx context.Context, query *Query, history *missingHistory) (*reach.Set, error) {
	objects := reach.NewSet(w.objects)
	if query.Filter.omitsTreesAndBlobs() || len(history.clientCommits) == 0 {
		return objects, nil
	}
	haves, err := w.readCommits(ctx, query.Haves[:min(len(query.Haves), maxExaminedHaves)])
	if err != nil {
		return nil, err
	}
	var indexed, unindexed []object.ID
	for _, commit := range slices.Concat(history.clientCommits, haves) {
		// A bitmap would also cover the history below a shallow commit.
		if commit.hasGeneration() && len(query.ClientShallow) == 0 {
			indexed = append(indexed, commit.ID)
		} else {
			unindexed = append(unindexed, commit.ID)
		}
	}
	if err := objects.AddHistory(ctx, indexed); err != nil {
		return nil, err
	}
	if err := objects.AddTrees(ctx, getTreeIDs(history.clientCommits), objects.Clone()); err != nil {
		return nil, err
	}
	return objects, objects.AddChanges(ctx, removeSeenIDs(unindexed, newIDSet(getCommitIDs(history.clientCommits))))
}

// findDeltaBases returns the bases for the deltas of a thin pack. A client lacks the members of
// clientObjects below the depth limit of filter, and would fetch such a base with all its subtrees.
func (w *Walker) findDeltaBases(ctx context.Context, filter Filter, history *missingHistory, clientObjects *reach.Set) (*reach.Set, error) {
	if filter.treeDepthLimit == 0 {
		return clientObjects, nil
	}
	ids, err := w.listUpperLevels(ctx, getTreeIDs(history.clientCommits), nil, filter)
	if err != nil {
		return nil, err
	}
	bases := reach.NewSet(w.objects)
	return bases, bases.Add(ctx, append(ids, getCommitIDs(history.clientCommits)...)...)
}
