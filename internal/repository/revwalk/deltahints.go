package revwalk

import (
	"context"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxDeltaBaseCommits limits the commits, besides the tips, whose trees
// findDeltaHints compares. Compaction stores the newest versions whole, so the
// newest commits gain most: see journal/fetch-deltas.md.
const maxDeltaBaseCommits = 256

// maxPrefetchedObjects is the largest selection whose trees are loaded at once.
const maxPrefetchedObjects = 16 << 10

// maxPendingChanges bounds the changes that are tested against the selection in one batch.
const maxPendingChanges = 16 << 10

// maxFallbackCommits limits the client's commits in which findThinDeltaHints looks up a path, as git's pack.window.
const maxFallbackCommits = 10

// maxEncodedBytes is DeltaHints.MaxEncodedBytes of a fetch with complete history. Git computes no
// new delta for that, so more would cost more CPU time than git: see journal/read-cpu.md.
const maxEncodedBytes = 1 << 20

// chooseDeltaHints returns the hints for the objects of selection.
func (s objectSelector) chooseDeltaHints(ctx context.Context, query *Query, history *missingHistory, selection *Selection) (hints packgen.DeltaHints, err error) {
	var forwardDeltas []storedpack.ForwardDelta
	objects, isThin := selection.Objects, selection.ClientObjects != nil
	if isThin {
		if forwardDeltas, objects, err = objects.SplitForwardDeltas(ctx, selection.ClientObjects); err != nil {
			return hints, err
		}
	}
	needsNewDeltas := query.isShallow() || query.HasHistoryLimit || s.usesCommitPacks() && len(history.commits) <= MaxSegmentCommitCount
	canGain := needsNewDeltas
	if !canGain && len(history.commits) <= maxDeltaBaseCommits { // Among more commits, most stored deltas have their bases.
		canGain, err = packgen.CanGainFromHints(ctx, objects, selection.ClientObjects)
	}
	switch {
	case !canGain || err != nil:
	case isThin:
		// A tree with a forward delta may lead to a blob without one.
		if hints, err = s.findThinDeltaHints(ctx, history, selection.Objects); err == nil {
			err = s.removeOmittedVersions(ctx, query, hints.ClientVersions)
		}
	default:
		hints, err = s.findDeltaHints(ctx, history, history.findParentTrees(), objects)
		hints.ClientVersions = nil
	}
	if !needsNewDeltas {
		hints.MaxEncodedBytes = maxEncodedBytes
	}
	// A pusher has compared the files of one push, but not those of different pushes.
	hints.MatchesNames = len(history.commits) > 1 && len(history.clientCommits) > 0
	hints.ForwardDeltas = forwardDeltas
	return hints, err
}

// findThinDeltaHints takes the client's version of a path from the base tree of
// its commit or, failing that, from another commit of the client: a merge may
// have brought the path from there.
func (s objectSelector) findThinDeltaHints(ctx context.Context, history *missingHistory, selected *reach.Set) (packgen.DeltaHints, error) {
	hints, err := s.findDeltaHints(ctx, history, history.findBaseTrees(), selected)
	if err != nil || len(history.clientCommits) == 1 {
		return hints, err
	}
	return hints, s.addFallbackVersions(ctx, hints, history.clientCommits[:min(len(history.clientCommits), maxFallbackCommits)])
}

// addFallbackVersions looks up, in clientCommits, the paths of the objects whose client version is the zero ID.
func (s objectSelector) addFallbackVersions(ctx context.Context, hints packgen.DeltaHints, clientCommits []*Commit) error {
	unmatched, isAncestor := map[string][]object.ID{}, map[string]bool{}
	for id, version := range hints.ClientVersions {
		if version.IsZero() {
			unmatched[hints.Paths[id]] = append(unmatched[hints.Paths[id]], id)
			for directory := path.Dir(hints.Paths[id]); !isAncestor[directory]; directory = path.Dir(directory) {
				isAncestor[directory] = true
			}
		}
	}
	if len(unmatched) == 0 {
		return nil
	}
	var roots []Change
	for _, tree := range removeSeenIDs(getTreeIDs(clientCommits), idSet{}) {
		roots = append(roots, Change{OldMode: object.ModeTree, OldID: tree})
	}
	isVisited := idSet{}
	return treeDiffer{objects: s.objects, isApproximate: true}.walkChanges(ctx, roots, func(entry Change) (bool, error) {
		if entry.OldMode == object.ModeSubmodule {
			return false, nil
		}
		for _, id := range unmatched[entry.Path] {
			hints.ClientVersions[id] = entry.OldID
		}
		delete(unmatched, entry.Path)
		descend := isAncestor[entry.Path] && !isVisited[entry.OldID]
		if descend {
			isVisited[entry.OldID] = true
		}
		return descend, nil
	})
}

// hintCollector records the selected objects among the changes between trees.
type hintCollector struct {
	packgen.DeltaHints
	selected *reach.Set
	// entersEveryTree is missingHistory.hasOnlyBlobs.
	entersEveryTree bool
	// hasOldVersion has the new side of each change that was queued, and whether one of them had an old side of its type.
	hasOldVersion map[object.ID]bool
	// pending holds the changes that have not been tested against selected.
	pending []Change
	// directories holds the changed trees to compare next.
	directories []Change
}

// findDeltaHints compares the tree of each commit with its member of baseTrees,
// whose versions of the changed paths become the ClientVersions. An added path has the zero ID.
func (s objectSelector) findDeltaHints(ctx context.Context, history *missingHistory, baseTrees map[object.ID]object.ID, selected *reach.Set) (packgen.DeltaHints, error) {
	collector := hintCollector{
		DeltaHints: packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{}, Paths: map[object.ID]string{}},
		selected:   selected, entersEveryTree: history.hasOnlyBlobs, hasOldVersion: map[object.ID]bool{},
	}
	pairs := history.listTreePairs(baseTrees)
	if len(pairs) > 0 {
		if err := prefetchSelectedTrees(ctx, selected); err != nil {
			return packgen.DeltaHints{}, err
		}
	}
	differ := treeDiffer{objects: s.objects, isApproximate: true, isSkipped: collector.isRedundant}
	collector.pending = pairs
	err := collector.addPendingChanges(ctx)
	for err == nil && len(collector.directories) > 0 {
		level := collector.directories
		collector.directories = nil
		err = differ.walkChanges(ctx, level, func(change Change) (bool, error) { return false, collector.queueChange(ctx, change) })
		if err == nil {
			err = collector.addPendingChanges(ctx)
		}
	}
	return collector.DeltaHints, err
}

// prefetchSelectedTrees saves a comparison from waiting for the store at each directory level.
func prefetchSelectedTrees(ctx context.Context, selected *reach.Set) error {
	if selected.Len() > maxPrefetchedObjects {
		return nil
	}
	return selected.PrefetchTrees(ctx)
}

// listTipsAndNewest returns the tips and the first count missing commits.
func (h *missingHistory) listTipsAndNewest(count int) (commits []*Commit) {
	isTip := newIDSet(h.tips)
	for index, commit := range h.commits {
		if index < count || isTip[commit.ID] {
			commits = append(commits, commit)
		}
	}
	return commits
}

// listTreePairs returns the base tree and the tree of the commits that findDeltaHints compares.
func (h *missingHistory) listTreePairs(baseTrees map[object.ID]object.ID) (pairs []Change) {
	for _, commit := range h.listTipsAndNewest(maxDeltaBaseCommits) {
		if base := baseTrees[commit.ID]; !base.IsZero() {
			pairs = append(pairs, Change{OldMode: object.ModeTree, NewMode: object.ModeTree, OldID: base, NewID: commit.Tree})
		}
	}
	return pairs
}

// isRedundant reports whether change can add no hint. Every commit repeats the changes of its ancestors to the base tree.
func (c *hintCollector) isRedundant(change Change) bool {
	hasOldVersion, isQueued := c.hasOldVersion[change.NewID]
	return change.NewID.IsZero() || change.NewMode.GetType() == object.TypeCommit || hasOldVersion || isQueued && change.OldID.IsZero()
}

func (c *hintCollector) queueChange(ctx context.Context, change Change) error {
	if len(change.Path) > MaxPathLength {
		return nil
	}
	c.pending, c.hasOldVersion[change.NewID] = appendChange(c.pending, change), change.OldMode.GetType() == change.NewMode.GetType()
	if len(c.pending) < maxPendingChanges {
		return nil
	}
	return c.addPendingChanges(ctx)
}

func (c *hintCollector) addPendingChanges(ctx context.Context) error {
	ids := make([]object.ID, len(c.pending))
	for index, change := range c.pending {
		ids[index] = change.NewID
	}
	isSelected, err := c.selected.ContainsEach(ctx, ids)
	if err != nil {
		return err
	}
	for index, change := range c.pending {
		if (isSelected[index] || c.entersEveryTree && change.isTree()) && c.addChange(change) && change.isTree() {
			c.directories = append(c.directories, change)
		}
	}
	c.pending = c.pending[:0]
	return nil
}

// addChange reports whether the new side of change, which is selected, has got a new hint.
func (c *hintCollector) addChange(change Change) bool {
	entryType := change.NewMode.GetType()
	oldID := change.OldID
	if entryType != change.OldMode.GetType() {
		oldID = object.ID{}
	}
	if !oldID.IsZero() {
		c.Paths[oldID] = change.Path
	}
	// A copy of an object may be visited first, at a path that has no earlier version.
	if version, isVisited := c.ClientVersions[change.NewID]; isVisited && (oldID.IsZero() || !version.IsZero()) {
		return false
	}
	c.Paths[change.NewID], c.ClientVersions[change.NewID] = change.Path, oldID
	return true
}

// findParentTrees maps each missing commit to the tree of its first parent, if that is missing too. Up to
// maxDeltaBaseCommits others, such as the tips of a clone of depth 1, are mapped to the tree of the preceding commit.
func (h *missingHistory) findParentTrees() map[object.ID]object.ID {
	trees, parentTrees := map[object.ID]object.ID{}, map[object.ID]object.ID{}
	var precedingTree object.ID
	for index, commit := range slices.Backward(h.commits) {
		if trees[commit.ID] = commit.Tree; len(commit.Parents) > 0 {
			parentTrees[commit.ID] = trees[commit.Parents[0]]
		}
		if parentTrees[commit.ID].IsZero() && index < maxDeltaBaseCommits {
			parentTrees[commit.ID] = precedingTree
		}
		precedingTree = commit.Tree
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
