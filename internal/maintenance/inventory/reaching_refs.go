package inventory

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListReachingRefs returns the names of the first maxCount refs of repo that reach one of ids, which may name Git LFS objects.
// It bisects the refs, so its walks grow with maxCount and with the logarithm of the ref count.
func ListReachingRefs(ctx context.Context, repo lineage.SyncedRepository, ids ObjectIDs, maxCount int) (names []string, _ error) {
	view, err := repo.Log.Refs.LoadAllRefs(ctx, repo.State)
	if err != nil {
		return nil, err
	}
	var lfsIDs []object.ID
	for _, lfsObject := range SelectLFSObjects(repo.State, ids) {
		lfsIDs = append(lfsIDs, ParseLFSObjectID(lfsObject.OID))
	}
	pointerIDs, err := ListStoredPointers(ctx, repo, NewObjectIDs(lfsIDs))
	if err != nil {
		return nil, err
	}
	objects := repo.OpenObjects(repo.State)
	err = objects.Retry(ctx, func() error {
		targets := reach.NewSet(objects)
		if err := targets.AddPresent(ctx, slices.Concat(ids, pointerIDs)); err != nil {
			return err
		}
		names = nil
		for pending := [][]repostate.Ref{slices.Collect(view.All())}; len(pending) > 0 && len(names) < maxCount; {
			refs, reached := pending[len(pending)-1], reach.NewSet(objects)
			pending = pending[:len(pending)-1]
			switch err := reached.AddHistory(ctx, listTips(refs)); {
			case err != nil:
				return err
			case reached.Intersect(targets).Len() == 0:
			case len(refs) == 1:
				names = append(names, refs[0].Name)
			default:
				pending = append(pending, refs[len(refs)/2:], refs[:len(refs)/2])
			}
		}
		return nil
	})
	return names, err
}

func listTips(refs []repostate.Ref) (tips []object.ID) {
	for _, ref := range refs {
		tips = append(tips, ref.ID)
	}
	return NewObjectIDs(tips)
}
