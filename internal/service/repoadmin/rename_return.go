package repoadmin

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// hasReturned reports whether a later rename has brought the repository of pinned back to the source of ended.
// The pin of ended is then not its last copy. incarnations are those of that source.
func (r *rename) hasReturned(ctx context.Context, ended repository.Rename, pinned *repostate.State, incarnations repository.Incarnations) (bool, error) {
	for _, later := range incarnations {
		if later.RepositoryID <= pinned.Sequence || !later.IsRenameTarget {
			continue
		}
		record, err := r.source.Log.ReadRecord(ctx, later.CreatedSlot)
		if err != nil {
			return false, err
		}
		for _, decision := range record.Decisions {
			if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() && isSameRepository(ended, pinned, create) {
				return true, nil
			}
		}
	}
	return false, nil
}

// isSameRepository compares contents, because no ID of a repository outlasts a rename. create must have a
// key that no unrelated fork can have, or come from the target of ended with the refs and Git LFS objects of pinned.
func isSameRepository(ended repository.Rename, pinned *repostate.State, create *repostate.Create) bool {
	if create.Settings.ForkedFrom != pinned.ForkedFrom {
		return false
	}
	original, isShared := pinned.MustViewRefs().NewCopy(ended.Source), repostate.NewKeySet(create.Packs)
	isSharedOwnPack := func(pack *repostate.Pack) bool {
		return isShared[pack.Key] && (pinned.ForkedFrom == "" || !pinned.IsInherited(pack))
	}
	isSameRef := func(left, right repostate.Ref) bool { return left.Name == right.Name && left.ID == right.ID }
	isSameLargeObject := func(left, right repostate.LargeObject) bool { return left.OID == right.OID }
	return slices.ContainsFunc(original.Packs, isSharedOwnPack) || create.Settings.RenamedFrom == ended.Target &&
		slices.EqualFunc(original.Refs, create.Refs, isSameRef) && slices.EqualFunc(original.LargeObjects, create.LargeObjects, isSameLargeObject)
}
