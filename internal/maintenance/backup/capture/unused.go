package capture

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// omitUnusedLosses clears the problem of each entry whose lost files no repository of the snapshot has.
func (a *attempt) omitUnusedLosses(ctx context.Context) error {
	locator := a.backup.NewLocator(new(*a.index))
	isSelected := func(shardIndex int) bool { return a.index.Shards[shardIndex].Totals.DamagedCount > 0 }
	return a.updateShards(ctx, isSelected, a.backup.ReadShard, func(ctx context.Context, _ int, _ *archive.Shard, entries archive.Entries) error {
		var names []reponame.Name
		for name, entry := range entries {
			if entry.Problem != "" && !entry.IsOutdated() {
				names = append(names, name)
			}
		}
		return a.updateEntries(ctx, entries, names, func(ctx context.Context, entry archive.Entry) (archive.Entry, error) {
			return a.omitUnusedFiles(ctx, locator, entry)
		})
	})
}

func (a *attempt) omitUnusedFiles(ctx context.Context, locator *archive.Locator, entry archive.Entry) (archive.Entry, error) {
	repo, err := a.backup.LoadRepository(ctx, entry)
	if transfer.IsLost(err) {
		return entry, nil
	} else if err != nil {
		return entry, err
	}
	lostKeys := repo.Manifest.ListLostKeys()
	unusedKeys, err := locator.ListUnusedKeys(ctx, repo, lostKeys)
	if err != nil || len(unusedKeys) == 0 || len(unusedKeys) < len(lostKeys) {
		return entry, err
	}
	repo.Manifest.Files = slices.DeleteFunc(repo.Manifest.Files, func(file archive.File) bool { return file.Blob.IsZero() })
	entry.Problem = ""
	return repo.Directory.NewWriter(a.snapshot.Number).WriteManifest(ctx, entry, repo.Manifest)
}
