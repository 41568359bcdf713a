package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Query describes the objects that a client needs.
type Query struct {
	Wants Roots
	// Haves holds commits that the client has, with their history down to ClientShallow.
	Haves []object.ID
	// OtherHaves holds trees, blobs and tags that the client has, with all that they refer to.
	OtherHaves []object.ID
	// ClientShallow holds the client's shallow commits before ShallowUpdate is applied.
	ClientShallow []object.ID
	// MayOmitShallow means that the client may have shallow commits that ClientShallow lacks.
	MayOmitShallow bool
	ShallowUpdate  ShallowUpdate
	Filter         Filter
	// IsThin requests Selection.ClientObjects and the client's versions in Selection.DeltaHints.
	IsThin bool
	// HasHistoryLimit requests the new deltas of a shallow fetch, even if the whole history is within the limit.
	HasHistoryLimit bool
	// OpenCommitPacks, unless nil, returns a view that searches packs first. It supplies the objects of a short range of
	// commits, which those packs hold. That view cannot move to other packs: after such an error, repeat the query without it.
	OpenCommitPacks func(packs []*repostate.Pack) *odb.View
}

func (q *Query) isShallow() bool { return len(q.ClientShallow)+len(q.ShallowUpdate.Shallow) > 0 }

// Selection is the answer to a Query.
type Selection struct {
	Objects *reach.Set
	// ClientObjects holds objects that the client has, which may serve as delta bases.
	ClientObjects *reach.Set
	DeltaHints    packgen.DeltaHints
}

// SelectObjects returns the objects that are reachable from query.Wants, less
// those that the filter omits or that the client is known to have. As in git,
// the filter does not apply to query.Wants themselves. Call it inside
// odb.View.Retry.
func (w *Walker) SelectObjects(ctx context.Context, query Query) (Selection, error) {
	selector := objectSelector{w}
	if len(query.Haves)+len(query.OtherHaves) > 0 || query.isShallow() || query.HasHistoryLimit && !w.objects.IsOptimized() || selector.needsLimitedWalk(query.Filter) {
		return selector.selectRange(ctx, &query)
	}
	objects := reach.NewSet(w.objects)
	if err := objects.AddHistory(ctx, query.Wants.Commits); err != nil {
		return Selection{}, err
	}
	if err := objects.AddTrees(ctx, query.Wants.Trees, nil); err != nil {
		return Selection{}, err
	}
	var omittedWants []object.ID // A clone wants every branch, and objects already has their commits.
	if query.Filter.omitsType(object.TypeCommit) {
		omittedWants = query.Wants.Commits
	}
	return Selection{Objects: objects}, applyFilter(ctx, objects, &query, omittedWants)
}

// objectSelector finds the objects of a fetch, and their delta bases, by walking commits and trees.
type objectSelector struct{ *Walker }

// needsLimitedWalk reports whether filtering all of the history would be wrong
// (a set has no depths) or would read trees only to omit them.
func (s objectSelector) needsLimitedWalk(filter Filter) bool {
	if filter.omitsTreesAndBlobs() {
		return !s.objects.IsOptimized()
	}
	return filter.limitsTreeWalk()
}

// applyFilter removes the objects that the filter omits, then adds the wants.
func applyFilter(ctx context.Context, objects *reach.Set, query *Query, wantedCommits []object.ID) error {
	if query.Filter != (Filter{}) {
		if err := objects.Filter(ctx, query.Filter.keepsObject); err != nil {
			return err
		}
	}
	return objects.Add(ctx, slices.Concat(wantedCommits, query.Wants.Trees, query.Wants.Blobs, query.Wants.Tags)...)
}

// selectRange selects commits first and then their content, so that its cost
// follows the size of the answer and not that of the history.
func (s objectSelector) selectRange(ctx context.Context, query *Query) (Selection, error) {
	otherHaves, err := s.ResolveRoots(ctx, query.OtherHaves)
	if err != nil {
		return Selection{}, err
	}
	query.Haves = append(slices.Clip(query.Haves), otherHaves.Commits...)
	history, err := s.findMissingHistory(ctx, query)
	if err != nil {
		return Selection{}, err
	}
	if s.objects, err = s.openRangeObjects(ctx, query, history); err != nil {
		return Selection{}, err
	}
	defer func() { s.objects = s.graph.objects }()
	objects, err := s.findContent(ctx, query, history)
	if err != nil {
		return Selection{}, err
	}
	clientObjects, err := s.findClientObjects(ctx, query, history, objects, true)
	if err != nil {
		return Selection{}, err
	}
	objects.Subtract(clientObjects)
	if err := s.subtractClientTrees(ctx, query, history, objects, clientObjects); err != nil {
		return Selection{}, err
	}
	if err := s.subtractContent(ctx, objects, otherHaves); err != nil {
		return Selection{}, err
	}
	if err := applyFilter(ctx, objects, query, history.tips); err != nil {
		return Selection{}, err
	}
	if query.Filter == (Filter{}) { // Only a partial clone can lack a want that its commits reach.
		objects.Subtract(clientObjects)
	}
	selection := Selection{Objects: objects}
	if query.IsThin && len(history.clientCommits) > 0 {
		if selection.ClientObjects, err = s.findDeltaBases(ctx, query.Filter, history, clientObjects); err == nil {
			selection.ClientObjects, err = s.removeOmittedBases(ctx, query, history, objects, selection.ClientObjects)
		}
		if err != nil {
			return Selection{}, err
		}
	}
	selection.DeltaHints, err = s.chooseDeltaHints(ctx, query, history, &selection)
	return selection, err
}

// findContent returns the missing commits, and the trees and blobs of those
// and of the wanted trees. It may include objects that the client has.
func (s objectSelector) findContent(ctx context.Context, query *Query, history *missingHistory) (*reach.Set, error) {
	objects := reach.NewSet(s.objects)
	if query.Filter.limitsTreeWalk() {
		ids, err := s.listUpperLevels(ctx, getTreeIDs(history.commits), query.Wants.Trees, query.Filter)
		if err != nil {
			return nil, err
		}
		return objects, objects.Add(ctx, append(ids, getCommitIDs(history.commits)...)...)
	}
	if commits := history.commits; len(commits) == 1 && len(history.clientCommits)+len(query.Wants.Trees)+len(query.Wants.Blobs) == 0 {
		objects, err := reach.NewCheckoutSet(ctx, s.objects, commits[0].Tree, query.Filter.omitsType(object.TypeBlob))
		if err == nil {
			err = objects.RemoveDuplicates(ctx)
		}
		if err != nil {
			return nil, err
		}
		return objects, objects.Add(ctx, commits[0].ID)
	}
	// A commit without its parents needs its whole tree; the others need only what they change.
	var shallow, others []*Commit
	for _, commit := range history.commits {
		if history.cuts[commit.ID] {
			shallow = append(shallow, commit)
		} else {
			others = append(others, commit)
		}
	}
	if err := s.addMissingTrees(ctx, objects, append(getTreeIDs(shallow), query.Wants.Trees...), history.clientCommits, query.Filter); err != nil {
		return nil, err
	}
	if err := objects.AddChanges(ctx, getCommitIDs(others)); err != nil {
		return nil, err
	}
	return objects, objects.Add(ctx, getCommitIDs(shallow)...)
}
