package regroup

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// objectsPerRecentCommit divides the object limit of a segment to give the number of recent commits of each ref: 64 by default.
const objectsPerRecentCommit = 1 << 14

// selectMovableObjects returns as Members the objects that may move, and as Others the default branch's tree.
// What only recent commits reach stays with them, so that a purge of those rewrites one segment.
func (p partitioner) selectMovableObjects(ctx context.Context, objects *odb.View) (reach.Selection, error) {
	tips, err := job.ListTips(ctx, p.repository, p.state)
	if err != nil {
		return reach.Selection{}, err
	}
	ancestors, err := listAncestorsAtDistance(ctx, objects, tips, max(p.queues.MaxSize.ObjectCount/objectsPerRecentCommit, 1))
	if err != nil {
		return reach.Selection{}, err
	}
	movable, moved, current := reach.NewSet(objects), reach.NewSet(objects), reach.NewSet(objects)
	err = cmp.Or(movable.AddHistory(ctx, ancestors), movable.AddPacks(ctx, p.replaced...), moved.AddPacks(ctx, p.finished...),
		addTreeOfCommit(ctx, objects, current, p.state.GetHeadID()))
	movable.Subtract(moved)
	selection, selectionErr := movable.GetSelection(current)
	return selection, cmp.Or(err, selectionErr)
}

// addTreeOfCommit adds nothing for the zero ID.
func addTreeOfCommit(ctx context.Context, objects *odb.View, set *reach.Set, commit object.ID) error {
	if commit.IsZero() {
		return nil
	}
	chains, err := objects.ReadCommits(ctx, []object.ID{commit}, 0)
	if err != nil {
		return err
	}
	return set.AddTrees(ctx, []object.ID{chains[0][0].Tree}, nil)
}

// listAncestorsAtDistance returns the first-parent ancestors of the commits among tips.
func listAncestorsAtDistance(ctx context.Context, objects *odb.View, tips []object.ID, distance int) (commits []object.ID, _ error) {
	infos, err := objects.Lookup(ctx, tips)
	for index, info := range infos {
		if info.Type == object.TypeCommit {
			commits = append(commits, tips[index])
		}
	}
	for ; err == nil && distance > 0; distance-- {
		var chains [][]odb.Commit
		chains, err = objects.ReadCommits(ctx, inventory.NewObjectIDs(commits), 0)
		commits = nil
		for index := 0; err == nil && index < len(chains); index++ {
			if parents := chains[index][0].Parents; len(parents) > 0 {
				commits = append(commits, parents[0])
			}
		}
	}
	return commits, err
}
