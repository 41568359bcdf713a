package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb"
)

// maxDeltaBaseCommits limits the commits, besides the tips, whose trees
// findDeltaBases compares. Compaction stores the newest versions whole, so the
// newest commits gain most: see journal/fetch-deltas.md.
const maxDeltaBaseCommits = 256

// findDeltaBases pairs the selected trees and blobs with the version of the
// same path in their commit's member of baseTrees.
func (w *Walker) findDeltaBases(ctx context.Context, history *missingHistory, baseTrees map[object.ID]object.ID, selected *odb.ObjectSet) (map[object.ID]object.ID, error) {
	bases := map[object.ID]object.ID{}
	addBase := func(change Change) (bool, error) {
		entryType := change.NewMode.GetType()
		isComparable := entryType != object.TypeCommit && entryType == change.OldMode.GetType()
		if !isComparable || !bases[change.NewID].IsZero() || len(change.Path) > maxPathLength {
			return false, nil
		}
		isSelected, err := selected.Contains(ctx, change.NewID)
		if isSelected {
			bases[change.NewID] = change.OldID
		}
		return isSelected, err
	}
	var roots []Change
	isTip := newIDSet(history.tips)
	for index, commit := range history.commits {
		if index >= maxDeltaBaseCommits && !isTip[commit.ID] || baseTrees[commit.ID].IsZero() {
			continue
		}
		root := Change{OldMode: object.ModeTree, NewMode: object.ModeTree, OldID: baseTrees[commit.ID], NewID: commit.Tree}
		isNew, err := addBase(root)
		if err != nil {
			return nil, err
		}
		if isNew {
			roots = append(roots, root)
		}
	}
	return bases, w.walkChanges(ctx, roots, addBase)
}

// findSelectedDeltaBases pairs the selected trees and blobs with their selected
// version in the first parent. Pushes that are not thin each store a whole version.
func (w *Walker) findSelectedDeltaBases(ctx context.Context, history *missingHistory, selected *odb.ObjectSet) (map[object.ID]object.ID, error) {
	trees, parentTrees := map[object.ID]object.ID{}, map[object.ID]object.ID{}
	for _, commit := range slices.Backward(history.commits) {
		if trees[commit.ID] = commit.Tree; len(commit.Parents) > 0 {
			parentTrees[commit.ID] = trees[commit.Parents[0]]
		}
	}
	bases, err := w.findDeltaBases(ctx, history, parentTrees, selected)
	if err != nil {
		return nil, err
	}
	for id, base := range bases {
		if isSelected, err := selected.Contains(ctx, base); err != nil {
			return nil, err
		} else if !isSelected {
			delete(bases, id)
		}
	}
	return bases, nil
}

// findBaseTrees maps each missing commit to the tree of its nearest
// first-parent ancestor that the client has, or else to that of the client's
// commit that is nearest in time.
func (h *missingHistory) findBaseTrees() map[object.ID]object.ID {
	baseTrees := make(map[object.ID]object.ID, len(h.commits)+len(h.clientCommits))
	for _, commit := range h.clientCommits {
		baseTrees[commit.ID] = commit.Tree
	}
	byTime := slices.SortedFunc(slices.Values(h.clientCommits), compareByTime)
	for _, commit := range slices.Backward(h.commits) {
		var tree object.ID
		if len(commit.Parents) > 0 {
			tree = baseTrees[commit.Parents[0]]
		}
		if tree.IsZero() {
			index, _ := slices.BinarySearchFunc(byTime, commit, compareByTime)
			tree = byTime[min(index, len(byTime)-1)].Tree
		}
		baseTrees[commit.ID] = tree
	}
	return baseTrees
}
