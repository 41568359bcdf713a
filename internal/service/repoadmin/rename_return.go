package repoadmin

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// hasReturned reports whether a later rename has brought the repository of pinned back to r.source.
// Its pin is then not its last copy. incarnations are those of that source.
func (r *rename) hasReturned(ctx context.Context, pinned *repostate.State, incarnations repository.Incarnations) (bool, error) {
	for _, later := range incarnations {
		if later.RepositoryID <= pinned.Sequence || !later.IsRenameTarget {
			continue
		}
		record, err := r.source.Log.ReadRecord(ctx, later.CreatedSlot)
		if err != nil {
			return false, err
		}
		for _, decision := range record.Decisions {
			if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() && isSameRepository(pinned, create) {
				return true, nil
			}
		}
	}
	return false, nil
}

// isSameRepository returns true only with proof. No ID outlasts a rename, but two repositories share a key only if one is a fork.
func isSameRepository(pinned *repostate.State, create *repostate.Create) bool {
	isShared := repostate.NewKeySet(slices.Concat(pinned.Packs, pinned.LFSPrefixes))
	return pinned.ForkedFrom == "" && create.Settings.ForkedFrom == "" &&
		slices.ContainsFunc(create.Packs, func(pack *repostate.Pack) bool { return isShared[pack.Key] })
}
