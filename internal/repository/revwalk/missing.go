package revwalk

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// missingHistory holds the commits that a client needs and lacks.
type missingHistory struct {
	// commits is ordered roughly children first.
	commits []*Commit
	// tips holds the members of commits that the client asked for.
	tips []object.ID
	// cuts holds the commits whose parents the client may lack after the fetch.
	cuts idSet
	// clientCommits holds the commits of the client that are most like commits.
	clientCommits []*Commit
	// isDisjoint reports that commits has a root, and no parent that the client has.
	isDisjoint bool
	// hasOnlyBlobs reports that the client gets the blobs of commits without their trees.
	hasOnlyBlobs bool
}

func (c *Commit) isRoot() bool { return len(c.Parents) == 0 }

// getCommitRange omits the parents of q.ShallowUpdate.Unshallow from the included commits.
func (q *Query) getCommitRange() commitRange {
	return commitRange{
		included:     slices.Clone(q.Wants.Commits),
		excluded:     slices.Concat(q.Haves, q.ShallowUpdate.Unshallow),
		includedCuts: newIDSet(q.ClientShallow, q.ShallowUpdate.Shallow),
		excludedCuts: newIDSet(q.ClientShallow),
	}
}

// IsRangeWithin reports whether query selects only commits for which isExpected is true. It is also false if the walk
// starts more than one batch of store reads, which can load the parents of the haves, after that of the wants and haves.
func (w *Walker) IsRangeWithin(ctx context.Context, query Query, isExpected func(object.ID) bool) (bool, error) {
	bounds := query.getCommitRange()
	if _, err := w.readCommits(ctx, slices.Concat(bounds.included, bounds.excluded)); err != nil {
		return false, err
	}
	w.graph.roundLimit = w.objects.GetReader().Blocks.CountRounds() + 1
	defer func() { w.graph.roundLimit = 0 }()
	commits, err := w.listRange(ctx, bounds)
	if errors.Is(err, errRoundLimit) {
		return false, nil
	}
	return err == nil && !slices.ContainsFunc(commits, func(commit *Commit) bool { return !isExpected(commit.ID) }), err
}

func (s objectSelector) findMissingHistory(ctx context.Context, query *Query) (*missingHistory, error) {
	unshallowed, err := s.readCommits(ctx, query.ShallowUpdate.Unshallow)
	if err != nil {
		return nil, err
	}
	bounds := query.getCommitRange()
	for _, commit := range unshallowed {
		bounds.included = append(bounds.included, commit.Parents...)
	}
	history := &missingHistory{cuts: bounds.includedCuts, hasOnlyBlobs: query.Filter.omitsType(object.TypeTree) && !query.Filter.omitsType(object.TypeBlob)}
	if history.commits, err = s.listRange(ctx, bounds); err != nil {
		return nil, err
	}
	isMissing := newIDSet(getCommitIDs(history.commits))
	history.tips = slices.DeleteFunc(bounds.included, func(id object.ID) bool { return !isMissing[id] })

	var clientIDs []object.ID
	for _, commit := range history.commits {
		if !history.cuts[commit.ID] {
			clientIDs = append(clientIDs, commit.Parents...)
		}
	}
	clientIDs = slices.DeleteFunc(clientIDs, func(id object.ID) bool { return isMissing[id] })
	hasRoot := slices.ContainsFunc(history.commits, (*Commit).isRoot)
	history.isDisjoint = hasRoot && len(clientIDs) == 0
	if query.isShallow() && len(history.commits) > 0 {
		// Shallow history may be adjacent to none of the client's commits.
		clientIDs = append(clientIDs, bounds.excluded...)
	} else if len(query.Wants.Trees) > 0 || hasRoot {
		// So are a tagged tree and a history that was squashed or rewritten, although the client usually has most of their files.
		clientIDs = append(clientIDs, query.listExaminedHaves()...)
	}
	history.clientCommits, err = s.readCommits(ctx, removeSeenIDs(clientIDs, isMissing))
	return history, err
}
