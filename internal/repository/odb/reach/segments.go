package reach

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// walkNewestFirst is walkHistory. With several segments it starts with the commits of the highest generation,
// whose history passes from bitmap to bitmap. A walk from an old tag then ends at its first step.
func (w *walk) walkNewestFirst(ctx context.Context, commits []packlist.Location) error {
	if len(commits) < 2 || w.reader.Packs.CountOptimizedPacks() < 2 {
		return w.walkHistory(ctx, commits)
	}
	generations := make([]uint32, len(commits))
	err := w.reader.Blocks.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) error {
		stored, position, err := w.reader.OpenLocation(commits[index])
		if err != nil {
			return err
		}
		isFound, err := stored.ReadCommit(access, position, &w.record)
		if isFound {
			generations[index] = w.record.Generation
		}
		return err
	})
	if err != nil {
		return err
	}
	var newest, older []packlist.Location
	highest := slices.Max(generations)
	for index, at := range commits {
		if generation := generations[index]; generation == 0 || generation == highest {
			newest = append(newest, at)
		} else {
			older = append(older, at)
		}
	}
	if err := w.walkHistory(ctx, newest); err != nil {
		return err
	}
	return w.walkHistory(ctx, older)
}

// addExternals takes the external members of commits' bitmaps. It adds the commits
// to parents, and the trees and blobs, which come from change lists, as leaves.
func (w *walk) addExternals(ctx context.Context, ids []object.ID, parents *objectList) error {
	if len(ids) == 0 {
		return nil
	}
	locations, err := w.reader.Locator.RequireAll(ctx, ids)
	if err != nil {
		return err
	}
	return w.reader.VisitRows(ctx, packlist.NewBitmap(locations), func(at packlist.Location, row *storedpack.Row) error {
		if row.Type == object.TypeCommit {
			parents.addIDs(row.GetID())
		} else {
			w.leaves.locations = append(w.leaves.locations, at)
		}
		return nil
	})
}
