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
	checkEntry := c.checkContent
	if c.options.Quick {
		sizes, err := c.listSizes(ctx, shard.Range)
		if err != nil {
			return err
		}
		checkEntry = func(ctx context.Context, entry archive.Entry) error { return c.checkSizes(ctx, entry, sizes) }
	}
	return parallel.ForEach(ctx, c.Repositories, entries.ListSorted(), func(ctx context.Context, entry archive.Entry) error {
		defer c.Progress.RepositoryCount.Add(1)
		c.problems.Add(entry.Name, entry.DescribeSourceDamage())
		return c.problems.AddLoss(entry.Name, c.backup.ExplainLoss(ctx, c.snapshot.Number, checkEntry(ctx, entry)))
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

func (c *checker) checkSizes(ctx context.Context, entry archive.Entry, sizes map[string]int64) error {
	directory := c.backup.OpenRepository(entry.Name)
	manifest, err := directory.ReadManifest(ctx, entry)
	if err != nil {
		return err
	}
	for _, ref := range manifest.ListBlobs() {
		key := directory.GetKey(ref)
		if size, isListed := sizes[key]; !isListed {
			return fmt.Errorf("%s: %w", key, objstore.ErrNotFound)
		} else if size != ref.Size {
			return fmt.Errorf("%s is %w: it has %d bytes, expected %d", key, repostate.ErrDamaged, size, ref.Size)
		}
	}
	return nil
}

func (c *checker) checkContent(ctx context.Context, entry archive.Entry) error {
	directory := c.backup.OpenRepository(entry.Name)
	manifest, state, err := directory.LoadRepository(ctx, entry)
	if err != nil {
		return err
	}
	if !manifest.Log.Checkpoint.IsZero() {
		replayed, err := archive.ReplaySlots(new(repostate.State), manifest.Log.ReadSlots(ctx, directory))
		if err != nil {
			return err
		}
		if !bytes.Equal(replayed.NewCheckpoint(0).Encode(), state.NewCheckpoint(0).Encode()) {
			return fmt.Errorf("its checkpoint is %w: it differs from the replay of the slots", repostate.ErrDamaged)
		}
	}
	err = parallel.ForEach(ctx, transfer.NewRequestPool(), manifest.Files, func(ctx context.Context, file archive.File) error {
		if file.Blob.IsZero() {
			return nil
		}
		return c.CheckObject(ctx, c.backup.Store, directory.GetObject(file.Blob))
	})
	if err == nil && entry.Problem == "" {
		_, err = c.locator.LocateFiles(ctx, entry.Name, manifest, state)
	}
	return err
}
