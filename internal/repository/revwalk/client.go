package revwalk

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// The limits keep the search for the client's objects in proportion to the response: see journal/client-objects.md.
const (
	// maxExaminedHaves limits the haves whose trees are compared. Git sends its newest commits first.
	maxExaminedHaves = 64
	// A search may visit minSearchedObjectCount objects, and searchedObjectRatio more for each candidate.
	minSearchedObjectCount = 4096
	searchedObjectRatio    = 8
	// maxUnsearchedBlobBytes is the size of the blobs up to which a shallow fetch does not search the client's whole trees for them.
	maxUnsearchedBlobBytes = 16 << 10
)

// findClientObjects returns objects of the client that are likely to be among candidates, or to be their delta
// bases. That is its whole history if usesBitmaps and those nearly cover it, and otherwise its versions of the changed paths.
func (s objectSelector) findClientObjects(ctx context.Context, query *Query, history *missingHistory, candidates *reach.Set, usesBitmaps bool) (*reach.Set, error) {
	objects := reach.NewSet(s.objects)
	if query.Filter.omitsTreesAndBlobs() || len(history.clientCommits) == 0 {
		return objects, nil
	}
	haveIDs := query.listExaminedHaves()
	if s.usesCommitPacks() {
		haveIDs = s.listHaveTips(query)
	}
	haves, err := s.readCommits(ctx, haveIDs)
	if err != nil {
		return nil, err
	}
	commits, maxObjectCount := slices.Concat(history.clientCommits, haves), minSearchedObjectCount+searchedObjectRatio*candidates.Len()
	// A bitmap would also cover the history below a shallow commit.
	if usesBitmaps && len(query.ClientShallow) == 0 && !query.MayOmitShallow && !s.usesCommitPacks() && slices.ContainsFunc(history.clientCommits, (*Commit).hasGeneration) {
		indexed := slices.DeleteFunc(slices.Clone(commits), func(commit *Commit) bool { return !commit.hasGeneration() })
		isAdded, err := objects.TryAddHistory(ctx, getCommitIDs(indexed), maxObjectCount)
		if err != nil || isAdded && len(indexed) == len(commits) {
			return objects, err
		}
	}
	search := clientSearch{filter: query.Filter, remainingDeletedCount: maxObjectCount, isFound: newIDSet(getCommitIDs(commits))}
	if history.isDisjoint { // An orphan branch or a notes ref lacks every path of the client.
		search.remainingDeletedCount -= minSearchedObjectCount
	}
	if search.isCandidate, err = candidates.NewKeyFilter(ctx); err != nil {
		return nil, err
	}
	if err := prefetchSelectedTrees(ctx, candidates); err != nil {
		return nil, err
	}
	walk := pathWalk{objects: s.objects, isRelevant: search.isCandidate, visit: search.visitPath}
	if err := walk.walkTrees(ctx, getTreeIDs(commits), append(getTreeIDs(history.listTipsAndNewest(0)), query.Wants.Trees...)); err != nil {
		return nil, err
	}
	return objects, objects.Add(ctx, slices.Collect(maps.Keys(search.isFound))...)
}

// subtractClientTrees moves to clientObjects the members of objects that a shallow client has at any path, as git does. They are copies of unchanged files.
func (s objectSelector) subtractClientTrees(ctx context.Context, query *Query, history *missingHistory, objects, clientObjects *reach.Set) error {
	if !query.isShallow() || query.Filter != (Filter{}) || len(history.clientCommits) == 0 {
		return nil
	}
	blobBytes, err := objects.SumBlobSizes(ctx)
	if err != nil || blobBytes <= maxUnsearchedBlobBytes {
		return err
	}
	wholeTrees := reach.NewSet(s.objects)
	if err := wholeTrees.AddTrees(ctx, getTreeIDs(history.clientCommits[:min(len(history.clientCommits), maxExaminedHaves)]), nil); err != nil {
		return err
	}
	clientObjects.AddSet(wholeTrees)
	objects.Subtract(wholeTrees)
	return nil
}

// subtractContent removes from objects the blobs of haves, its trees, and everything below those.
func (s objectSelector) subtractContent(ctx context.Context, objects *reach.Set, haves Roots) error {
	if len(haves.Trees)+len(haves.Blobs) == 0 {
		return nil
	}
	content := reach.NewSet(s.objects)
	if err := content.AddTrees(ctx, haves.Trees, nil); err != nil {
		return err
	}
	if err := content.Add(ctx, haves.Blobs...); err != nil {
		return err
	}
	objects.Subtract(content)
	return nil
}

// clientSearch collects the client's objects during a pathWalk.
type clientSearch struct {
	filter      Filter
	isCandidate func(object.ID) bool
	isFound     idSet
	// remainingDeletedCount limits the deleted paths, which matter only as the sources of renames.
	remainingDeletedCount int
}

// visitPath also enters a candidate that the client has, since its entries may be candidates too.
func (s *clientSearch) visitPath(path *pathVersions) (isEntered bool) {
	if path.isDeleted {
		s.remainingDeletedCount--
		path.isDeleted = s.remainingDeletedCount >= 0
	}
	isChanged := len(path.missing) > 0 || path.isDeleted
	if !path.isTree && s.filter.omitsType(object.TypeBlob) {
		return false
	}
	for _, id := range path.client {
		if isChanged || !s.isFound[id] && s.isCandidate(id) {
			s.isFound[id], isEntered = true, true
		}
	}
	return isEntered
}

// addMissingTrees adds to objects trees and everything below them, except what clientCommits have at the same paths.
func (s objectSelector) addMissingTrees(ctx context.Context, objects *reach.Set, trees []object.ID, clientCommits []*Commit, filter Filter) error {
	var changed, addedTrees []object.ID
	walk := pathWalk{objects: s.objects, visit: func(path *pathVersions) bool {
		if path.isDeleted = false; path.isTree && len(path.client) == 0 {
			addedTrees = append(addedTrees, path.missing...)
			return false
		}
		if path.isTree || !filter.omitsType(object.TypeBlob) {
			changed = append(changed, path.missing...)
		}
		return len(path.missing) > 0
	}}
	if err := walk.walkTrees(ctx, getTreeIDs(clientCommits), trees); err != nil {
		return err
	}
	if err := objects.AddTrees(ctx, addedTrees, nil); err != nil {
		return err
	}
	return objects.Add(ctx, changed...)
}

// findDeltaBases returns the bases for the deltas of a thin pack. A client lacks the members of
// clientObjects below the depth limit of filter, and would fetch such a base with all its subtrees.
func (s objectSelector) findDeltaBases(ctx context.Context, filter Filter, history *missingHistory, clientObjects *reach.Set) (*reach.Set, error) {
	if filter.treeDepthLimit == 0 {
		return clientObjects, nil
	}
	ids, err := s.listUpperLevels(ctx, getTreeIDs(history.clientCommits), nil, filter)
	if err != nil {
		return nil, err
	}
	bases := reach.NewSet(s.objects)
	return bases, bases.Add(ctx, append(ids, getCommitIDs(history.clientCommits)...)...)
}
