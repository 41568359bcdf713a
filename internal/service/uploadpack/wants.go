package uploadpack

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// minRememberedWantCount is the number of wants from which a request is taken for a clone of all branches.
const minRememberedWantCount = 512

func (f *fetch) resolveWants(ctx context.Context) (err error) {
	wants := object.SortIDs(f.request.wants)
	if err := f.skipReplacedPacks(ctx, wants); err != nil {
		return err
	}
	if err := f.locateOldCommits(ctx, wants); err != nil {
		return err
	}
	if f.query.Wants, err = f.groupWants(ctx, wants); !errors.Is(err, odb.ErrNotFound) {
		return err
	}
	if err := f.refreshState(ctx); err != nil {
		return err
	}
	if err := f.awaitMerges(ctx, wants); err != nil {
		return err
	}
	infos, err := f.objects.Lookup(ctx, wants)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(infos, odb.Info.IsAbsent); index >= 0 {
		return newRequestError("not our ref %s", f.request.format.FormatID(wants[index]))
	}
	f.query.Wants, err = f.groupWants(ctx, wants)
	return err
}

// groupWants is Walker.ResolveRoots for sorted wants. Consecutive clones want nearly
// the same commits, so it looks up only those that the last clone did not want.
func (f *fetch) groupWants(ctx context.Context, wants []object.ID) (revwalk.Roots, error) {
	if len(wants) < minRememberedWantCount {
		return f.walker.ResolveRoots(ctx, wants)
	}
	known, others := object.SplitSortedIDs(wants, f.repo.GetKnownCommits(f.state))
	roots, err := f.walker.ResolveRoots(ctx, others)
	if err != nil {
		return roots, err
	}
	if len(roots.Commits) > 0 {
		known = object.SortIDs(append(known, roots.Commits...))
	}
	if len(known) >= minRememberedWantCount {
		f.repo.SetKnownCommits(f.state, known)
	}
	roots.Commits = slices.Clone(known)
	return roots, nil
}
