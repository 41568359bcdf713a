// Package restore writes a snapshot to an empty prefix, or one of its repositories to a bucket that is in use.
// It only reads the backup.
package restore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// concurrentShardCount is small so that workers rarely meet in a shard, and above 1 so that a large repository stalls nothing.
const concurrentShardCount = 8

// BucketOptions configures RestoreBucket.
type BucketOptions struct {
	transfer.Options
	// SnapshotNumber 0 selects the snapshot of an earlier attempt, or else the newest.
	SnapshotNumber uint64
	// ImportRevocations merges a list of revoked credentials into that of a store.
	ImportRevocations func(ctx context.Context, store objstore.Store, list []byte) error
	// ReadSourceRevocations returns the current list of the bucket of which the snapshot was taken.
	ReadSourceRevocations func(context.Context, archive.Source) ([]byte, error)
}

// BucketResult describes a finished restore.
type BucketResult struct {
	archive.Snapshot
	// Problems names the repositories that were damaged in the source, or are in the backup.
	Problems []archive.Problem `json:"problems"`
	// SourceError, unless empty, is why the revocations after the newest snapshot could not be read.
	SourceError string `json:"source_revocations_error,omitempty"`
}

// worker is one call of RestoreBucket.
type worker struct {
	*transfer.Engine
	options BucketOptions
	backup  archive.Archive
	target  objstore.Store
	index   *archive.Index
}

// RestoreBucket fills target with a snapshot, and returns once that is complete. Any number of calls may run at
// once, and none waits for another: each takes the shards and their repositories in random order, and skips
// those that are done. They write the same bytes under the same keys, so work that is done twice is harmless.
func RestoreBucket(ctx context.Context, backupStore, target objstore.Store, options BucketOptions) (BucketResult, error) {
	w := &worker{Engine: transfer.NewEngine(options.Options), options: options, backup: archive.Open(backupStore), target: target}
	joined, snapshot, err := joinPlan(ctx, w.backup, target, options.SnapshotNumber)
	if err != nil {
		return BucketResult{}, err
	}
	if w.index, err = w.backup.ReadIndex(ctx, snapshot); err != nil {
		return BucketResult{}, err
	}
	w.Progress.TotalRepositoryCount.Store(snapshot.RepositoryCount)
	result := BucketResult{Snapshot: snapshot}
	for _, step := range []func(context.Context, *BucketResult) error{w.restoreShards, w.restoreEmptyKeys, w.restoreRevocations} {
		if err := step(ctx, &result); err != nil {
			return BucketResult{}, w.backup.ExplainLoss(ctx, snapshot.Number, err)
		}
	}
	return result, createRecord(ctx, target, keys.RestoreFinishedKey, joined)
}

func shuffleElements[T any](elements []T) []T {
	rand.Shuffle(len(elements), func(left, right int) { elements[left], elements[right] = elements[right], elements[left] })
	return elements
}

func (w *worker) restoreShards(ctx context.Context, result *BucketResult) error {
	var problems archive.ProblemList
	shardIndexes := shuffleElements(w.index.ListShardIndexes())
	err := parallel.ForEach(ctx, parallel.NewPool(concurrentShardCount), shardIndexes, func(ctx context.Context, shardIndex int) error {
		shardProblems, err := w.restoreShard(ctx, result.Number, shardIndex)
		for _, problem := range shardProblems {
			problems.Add(problem.Repository, problem.Message)
		}
		return err
	})
	result.Problems = problems.ListSorted()
	return err
}

// restoreShard records the problems of a shard with its completion, so that every worker reports them.
func (w *worker) restoreShard(ctx context.Context, snapshotNumber uint64, shardIndex int) (recorded []archive.Problem, _ error) {
	shard, key := w.index.Shards[shardIndex], keys.GetRestoredShardKey(shardIndex)
	if isDone, err := readRecord(ctx, w.target, key, &recorded); isDone || err != nil {
		w.Progress.RepositoryCount.Add(shard.Totals.RepositoryCount)
		return recorded, err
	}
	var problems archive.ProblemList
	entries, err := w.backup.ReadShard(ctx, shard)
	if err = w.backup.ExplainLoss(ctx, snapshotNumber, err); err != nil {
		entries = nil // A lost segment may supersede any entry of the others.
		if err = problems.AddLoss("", fmt.Errorf("%d repositories with names after %q are not restored: %w",
			shard.Totals.RepositoryCount, shard.Range.After, err)); err != nil {
			return nil, err
		}
	}
	err = parallel.ForEach(ctx, w.Repositories, shuffleElements(entries.ListSorted()), func(ctx context.Context, entry archive.Entry) error {
		defer w.Progress.RepositoryCount.Add(1)
		problems.Add(entry.Name, entry.DescribeSourceDamage())
		return problems.AddLoss(entry.Name, w.backup.ExplainLoss(ctx, snapshotNumber, w.restoreLog(ctx, entry)))
	})
	if err != nil {
		return nil, err
	}
	recorded = problems.ListSorted()
	return recorded, createRecord(ctx, w.target, key, recorded)
}

func (w *worker) restoreEmptyKeys(ctx context.Context, _ *BucketResult) error {
	if _, err := CheckFinished(ctx, w.target); !errors.Is(err, ErrUnfinished) {
		return err // An operator may have deleted one since.
	}
	return parallel.ForEach(ctx, transfer.NewRequestPool(), w.index.EmptyKeys, func(ctx context.Context, key string) error {
		return w.target.Put(ctx, key, objstore.NewBody(nil))
	})
}

// restoreRevocations merges the lists of the snapshot, of the newest snapshot, and of the source if that can be read.
func (w *worker) restoreRevocations(ctx context.Context, result *BucketResult) error {
	if err := w.importRevocations(ctx, result.Snapshot); err != nil {
		return err
	}
	newest, err := w.importNewestRevocations(ctx)
	if transfer.IsLost(err) { // That may be why an earlier snapshot is restored.
		newest = result.Snapshot
	} else if err != nil {
		return err
	}
	list, err := w.options.ReadSourceRevocations(ctx, newest.Source)
	if err != nil {
		result.SourceError = err.Error()
		return ctx.Err()
	}
	return w.options.ImportRevocations(ctx, w.target, list)
}

func (w *worker) importNewestRevocations(ctx context.Context) (archive.Snapshot, error) {
	for {
		newest, err := w.backup.ReadSnapshot(ctx, 0)
		if err != nil {
			return newest, err
		}
		if err := w.importRevocations(ctx, newest); !errors.Is(err, archive.ErrNoSnapshot) {
			return newest, err
		}
	}
}

func (w *worker) importRevocations(ctx context.Context, snapshot archive.Snapshot) error {
	index, err := w.backup.ReadIndex(ctx, snapshot)
	if err != nil || index.Revocations.IsZero() {
		return err
	}
	list, err := w.backup.OpenIndex().ReadBlob(ctx, index.Revocations)
	if err != nil {
		return w.backup.ExplainLoss(ctx, snapshot.Number, err)
	}
	return w.options.ImportRevocations(ctx, w.target, list)
}
