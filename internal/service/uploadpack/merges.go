package uploadpack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
)

// awaitMerges moves to a state in which few unmerged uploads hold members of wants. A lazy
// fetch would wait in vain: each new upload has copies of the blobs that are its delta bases.
func (f *fetch) awaitMerges(ctx context.Context, wants []object.ID) error {
	if !f.repo.PackMerges.ShouldAwaitMerges(f.state, wants) || f.isLazy(wants) {
		return nil
	}
	if err := f.repo.PackMerges.AwaitMerges(ctx, f.state, wants); err != nil {
		return err
	}
	f.cursor.State = f.repo.Log.NewCursor().State
	return f.refreshState(ctx)
}

// skipReplacedPacks is awaitMerges for a state that need not be fresh. The packs
// of an old state of a busy repository have probably been merged since.
func (f *fetch) skipReplacedPacks(ctx context.Context, wants []object.ID) error {
	if len(wants) >= repository.MinAwaitedPackCount && f.repo.Log.Activity.IsBusy() || f.repo.PackMerges.ShouldAwaitMerges(f.state, wants) {
		if err := f.refreshState(ctx); err != nil {
			return err
		}
	}
	return f.awaitMerges(ctx, wants)
}

// isLazy reports whether wants are probably the missing objects of a partial clone. It reads no object.
func (f *fetch) isLazy(wants []object.ID) bool {
	if !f.request.hasFilter {
		return false
	}
	isBranch := map[object.ID]bool{f.state.GetHeadID(): true}
	for _, branch := range f.state.ListLikelyBases() {
		isBranch[branch.ID] = true
	}
	return !slices.ContainsFunc(wants, func(id object.ID) bool { return isBranch[id] })
}
