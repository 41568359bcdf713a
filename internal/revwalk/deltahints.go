package revwalk

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb"
)

// maxDeltaBaseCommits limits the commits, besides the tips, whose trees
// findDeltaHints compares. Compaction stores the newest versions whole, so the
// newest commits gain most: see journal/fetch-deltas.md.
const maxDeltaBaseCommits = 256

// hintCollector records the selected objects among the changes between trees.
type hintCollector struct {
	odb.DeltaHints
	selected *odb.ObjectSet
	// isVisited holds the objects that have been the new side of a change.
	isVisited idSet
}

// findDeltaHints compares the tree of each commit with its member of baseTrees,
// whose versions of the changed paths become the ClientVersions.
func (w *Walker) findDeltaHints(ctx context.Context, history *missingHistory, baseTrees map[object.ID]object.ID, selected *odb.ObjectSet) (odb.DeltaHints, error) {
	collector := hintCollector{
		DeltaHints: odb.DeltaHints{ClientVersions: map[object.ID]object.ID{}, Paths: map[object.ID]string{}},
		selected:   selected, isVisited: idSet{},
	}
	var roots []Change
	isTip := newIDSet(history.tips)
	for index, commit := range history.commits {
		if index >= maxDeltaBaseCommits && !isTip[commit.ID] || baseTrees[commit.ID].IsZero() {
			continue
		}
		root := Change{OldMode: object.ModeTree, NewMode: object.ModeTree, OldID: baseTrees[commit.ID], NewID: commit.Tree}
		isNew, err := collector.addChange(ctx, root)
		if err != nil {
			return odb.DeltaHints{}, err
		}
		if isNew {
			roots = append(roots, root)
		}
	}
	return collector.DeltaHints, w.walkChanges(ctx, roots, func(change Change) (bool, error) { return collector.addChange(ctx, change) })
}

// addChange reports whether the new side of change is selected and was not visited before.
func (c *hintCollector) addChange(ctx context.Context, change Change) (bool, error) {
	entryType := change.NewMode.GetType()
	if change.NewID.IsZero() || entryType == object.TypeCommit || len(change.Path) > maxPathLength {
		return false, nil
	}
	isSelected, err := c.selected.Contains(ctx, change.NewID)
	if !isSelected {
		return false, err
	}
	isNew := !c.isVisited[change.NewID]
	c.isVisited[change.NewID], c.Paths[change.NewID] = true, change.Path
	if !change.OldID.IsZero() && entryType == change.OldMode.GetType() {
		c.Paths[change.OldID] = change.Path
		c.ClientVersions[change.NewID] = cmp.Or(c.ClientVersions[change.NewID], change.OldID)
	}
	return isNew, err
}

// findParentTrees maps each missing commit to the tree of its first parent, if that is missing too.
func (h *missingHistory) findParentTrees() map[object.ID]object.ID {
	trees, parentTrees := map[object.ID]object.ID{}, map[object.ID]object.ID{}
	for _, commit := range slices.Backward(h.commits) {
		if trees[commit.ID] = commit.Tree; len(commit.Parents) > 0 {
			parentTrees[commit.ID] = trees[commit.Parents[0]]
		}
	}
	return parentTrees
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
