package uploadpack

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// addShallowUpdate applies the request's history limit, and adds the resulting
// shallow and unshallow lines to the response.
func (s *session) addShallowUpdate(ctx context.Context, fetch *fetch) (err error) {
	limit := fetch.request.limit
	if limit.Excluded, err = fetch.resolveExcludedRefs(ctx); err != nil {
		return err
	}
	// This unshallows unreachable commits too, and the response cannot omit one that is then found to be pruned.
	if limit.Depth >= revwalk.InfiniteDepth {
		if err := fetch.refreshState(ctx); err != nil {
			return err
		}
	}
	var update revwalk.ShallowUpdate
	err = fetch.retryAfterPruning(ctx, func() (err error) {
		if err = fetch.dropPrunedShallowCommits(ctx); err == nil {
			update, err = fetch.walker.FindShallowUpdate(ctx, fetch.query.Wants.Commits, fetch.query.ClientShallow, limit)
		}
		return err
	})
	if errors.Is(err, revwalk.ErrEmptyHistory) {
		return newRequestError("%w", err)
	} else if err != nil {
		return err
	}
	// As in git, these lines have no line feed. libgit2 fails on one.
	for _, id := range update.Shallow {
		s.pending = pktline.AppendPacket(s.pending, "shallow "+id.String())
	}
	for _, id := range update.Unshallow {
		s.pending = pktline.AppendPacket(s.pending, "unshallow "+id.String())
	}
	fetch.query.ShallowUpdate = update
	return nil
}

// dropPrunedShallowCommits handles a view that has moved past a pruning since resolveShallow: a pruned commit
// cannot be unshallowed. The haves that lead to one are pruned too, and must go with it, or they would hide its ancestors.
func (f *fetch) dropPrunedShallowCommits(ctx context.Context) error {
	present, err := f.keepPresentObjects(ctx, f.query.ClientShallow)
	if err != nil || len(present) == len(f.query.ClientShallow) {
		return err
	}
	f.query.ClientShallow = present
	return f.removeAbsentHaves(ctx)
}

// explainPrunedUnshallow replaces packErr if a commit of an unshallow line has been pruned, and its pack deleted, since that line was sent.
// The fetch must fail then: without the commit's parents, the client would have an incomplete history and no shallow entry for it.
func (f *fetch) explainPrunedUnshallow(ctx context.Context, packErr error) error {
	unshallow := f.query.ShallowUpdate.Unshallow
	if !errors.Is(packErr, odb.ErrNotFound) || len(unshallow) == 0 {
		return packErr
	}
	if f.cursor = f.repo.Log.NewCursor(); f.refreshState(ctx) != nil { // A plan that is being written moves only its own view.
		return packErr
	}
	if present, err := f.keepPresentObjects(ctx, unshallow); err != nil || len(present) == len(unshallow) {
		return packErr
	}
	return newRequestError("a shallow commit that no ref reaches was pruned during the fetch; fetch again")
}

// resolveExcludedRefs returns the commits of the deepen-not lines. It reads refs, and so needs fresh state.
func (f *fetch) resolveExcludedRefs(ctx context.Context) ([]object.ID, error) {
	if len(f.request.excludedRefs) == 0 {
		return nil, nil
	}
	if err := f.refreshState(ctx); err != nil {
		return nil, err
	}
	ids, expansions := make([]object.ID, len(f.request.excludedRefs)), make([][]object.ID, len(f.request.excludedRefs))
	err := f.readRefs(ctx, func(refs repostate.RefView) {
		for i, name := range f.request.excludedRefs {
			expansions[i] = expandRefName(refs, name)
		}
	})
	if err != nil {
		return nil, err
	}
	for i, name := range f.request.excludedRefs {
		matches := expansions[i]
		if len(matches) == 0 {
			return nil, newRequestError("deepen-not is not a ref: %.200q", name)
		} else if len(matches) > 1 {
			return nil, newRequestError("ambiguous deepen-not: %.200q matches %d refs", name, len(matches))
		}
		ids[i] = matches[0]
	}
	roots, err := f.walker.ResolveRoots(ctx, ids)
	return append([]object.ID{}, roots.Commits...), err // The tag of a tree or blob excludes nothing.
}

// refNamePatterns holds the rules of gitrevisions(7) for abbreviated ref names.
var refNamePatterns = []string{"%s", "refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD"}

// expandRefName returns the value of each ref that name abbreviates.
func expandRefName(refs repostate.RefView, name string) []object.ID {
	if name == "HEAD" {
		name = refs.Head
	}
	var ids []object.ID
	for _, pattern := range refNamePatterns {
		if ref, found := refs.Get(fmt.Sprintf(pattern, name)); found {
			ids = append(ids, ref.ID)
		}
	}
	return ids
}
