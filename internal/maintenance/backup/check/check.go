// Package check verifies a snapshot from the backup alone. It changes nothing.
package check

import (
	"bytes"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Options configures VerifySnapshot.
type Options struct {
	transfer.Options
	// SnapshotNumber 0 selects the newest snapshot.
	SnapshotNumber uint64
	// Quick reads only the index and the manifests, and checks that every other blob is listed with its size.
	Quick bool
}

// Result describes a snapshot, which is intact if Problems is empty.
type Result struct {
	archive.Snapshot
	Problems []archive.Problem `json:"problems"`
}

type checker struct {
	*transfer.Engine
	options  Options
	backup   archive.Archive
	snapshot archive.Snapshot
	locator  *archive.Locator
	problems archive.ProblemList
}

// VerifySnapshot checks everything that a restore of the snapshot reads. An error means that the check could not finish.
func VerifySnapshot(ctx context.Context, backupStore objstore.Store, options Options) (_ Result, err error) {
	c := &checker{Engine: transfer.NewEngine(options.Options), options: options, backup: archive.Open(backupStore)}
	if c.snapshot, err = c.backup.ReadSnapshot(ctx, options.SnapshotNumber); err == nil {
		c.Progress.TotalRepositoryCount.Store(c.snapshot.RepositoryCount)
		err = c.checkIndex(ctx)
	}
	err = c.problems.AddLoss("", err)
	return Result{c.snapshot, c.problems.ListSorted()}, err
}

func (c *checker) checkIndex(ctx context.Context) error {
	index, err := c.backup.ReadIndex(ctx, c.snapshot)
	if err != nil {
		return err
	}
	c.problems.Add("", index.RevocationsProblem)
	c.locator = c.backup.NewLocator(index)
	err = parallel.ForEach(ctx, parallel.NewPool(archive.MaxConcurrentShards), index.Shards, c.checkShard)
	if err == nil && !index.Revocations.IsZero() {
		_, err = c.backup.OpenIndex().ReadBlob(ctx, index.Revocations)
	}
	return c.backup.ExplainLoss(ctx, c.snapshot.Number, err)
}

func (c *checker) checkShard(ctx context.Context, shard archive.Shard) error {
	entries, err := c.backup.ReadShard(ctx, shard)
	if err != nil {
		return c.problems.AddLoss("", c.backup.ExplainLoss(ctx, c.snapshot.Number, err))
	}
	checkEntry := func(ctx context.Context, entry archive.Entry) ([]string, error) {
		return CheckContent(ctx, c.Engine, c.backup, c.locator, entry)
	}
	if c.options.Quick {
		sizes, err := c.listSizes(ctx, shard.Range)
		if err != nil {
			return err
		}
		checkEntry = func(ctx context.Context, entry archive.Entry) ([]string, error) {
			return c.checkSizes(ctx, entry, sizes)
		}
	}
	return parallel.ForEach(ctx, c.Repositories, entries.ListSorted(), func(ctx context.Context, entry archive.Entry) error {
		defer c.Progress.RepositoryCount.Add(1)
		c.problems.Add(entry.Name, entry.DescribeSourceDamage())
		lostKeys, err := checkEntry(ctx, entry)
		if err = c.problems.AddLoss(entry.Name, c.backup.ExplainLoss(ctx, c.snapshot.Number, err)); err != nil {
			return err
		}
		return c.locator.ReportDependents(ctx, entry, lostKeys, &c.problems)
	})
}

func (c *checker) listSizes(ctx context.Context, names archive.NameRange) (map[string]int64, error) {
	sizes := make(map[string]int64)
	for info, err := range names.ListObjects(ctx, c.backup.Store, archive.DataRoot, "") {
		if err != nil {
			return nil, err
		}
		sizes[info.Key] = info.Size
	}
	return sizes, nil
}

func (c *checker) checkSizes(ctx context.Context, entry archive.Entry, sizes map[string]int64) (lostKeys []string, loss error) {
	directory := c.backup.OpenRepository(entry.Name)
	manifest, err := directory.ReadManifest(ctx, entry)
	if err != nil {
		return nil, err
	}
	isLost := make(map[archive.BlobRef]bool)
	for _, ref := range manifest.ListBlobs() {
		key := directory.GetKey(ref)
		if size, isListed := sizes[key]; !isListed {
			isLost[ref], loss = true, fmt.Errorf("%s: %w", key, objstore.ErrNotFound)
		} else if size != ref.Size {
			isLost[ref], loss = true, fmt.Errorf("%s is %w: it has %d bytes, expected %d", key, repostate.ErrDamaged, size, ref.Size)
		}
	}
	for _, file := range manifest.Files {
		if file.Blob.IsZero() || isLost[file.Blob] {
			lostKeys = append(lostKeys, file.Key)
		}
	}
	return lostKeys, loss
}

// CheckContent hashes every blob of entry, replays its log, and finds each of its files in the snapshot of locator.
// transfer.IsLost holds for an error that reports damage. lostKeys then names the files whose blobs are damaged.
func CheckContent(
	ctx context.Context, engine *transfer.Engine, backup archive.Archive, locator *archive.Locator, entry archive.Entry,
) (lostKeys []string, _ error) {
	repo, err := backup.LoadRepository(ctx, entry)
	if err != nil {
		return nil, err
	}
	lostKeys, err = repo.Manifest.VisitBlobs(ctx, func(ctx context.Context, file archive.File) error {
		return engine.CheckObject(ctx, backup.Store, repo.Directory.GetObject(file.Blob))
	})
	if err != nil {
		return lostKeys, err
	}
	if !repo.Manifest.Log.Checkpoint.IsZero() {
		replayed, err := archive.ReplaySlots(new(repostate.State), repo.Manifest.Log.ReadSlots(ctx, repo.Directory), repo.Manifest.NewRefFileReader(ctx, repo.Directory))
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(replayed.NewCheckpoint(0).Encode(), repo.State.NewCheckpoint(0).Encode()) {
			return nil, fmt.Errorf("its checkpoint is %w: it differs from the replay of the slots", repostate.ErrDamaged)
		}
	}
	return nil, locator.CheckCompleteness(ctx, repo)
}
