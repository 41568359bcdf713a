// Package restore writes a snapshot to an empty prefix, or one of its repositories to a bucket that is in use.
// It only reads the backup.
package restore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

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
	Revocations    Revocations
	// OpenSource returns the bucket of which a snapshot was taken, for its later revocations.
	OpenSource func(context.Context, archive.Source) (objstore.Store, error)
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
	plan    plan
	index   *archive.Index
	locator *archive.Locator
	// hasRepeatedShard means that this call has tried a shard again, which may add links.
	hasRepeatedShard atomic.Bool
}

// RestoreBucket fills target with a snapshot, and returns once that is complete. Any number of calls may run at
// once, and none waits for another: each takes the shards and their repositories in random order, and skips
// those that are done. They write the same bytes under the same keys, so work that is done twice is harmless.
func RestoreBucket(ctx context.Context, backupStore, target objstore.Store, options BucketOptions) (BucketResult, error) {
	w := &worker{Engine: transfer.NewEngine(options.Options), options: options, backup: archive.Open(backupStore), target: target}
	joined, snapshot, err := joinPlan(ctx, w.backup, target, options.SnapshotNumber)
	if w.plan = joined; errors.Is(err, archive.ErrNoSnapshot) && joined.RestoreID != "" {
		return w.repeatWithoutSnapshot(ctx, err)
	} else if err != nil {
		return BucketResult{}, err
	}
	if w.index, err = w.backup.ReadIndex(ctx, snapshot); err != nil {
		return BucketResult{}, err
	}
	w.locator = w.backup.NewLocator(w.index)
	w.Progress.TotalRepositoryCount.Store(snapshot.RepositoryCount)
	result := BucketResult{Snapshot: snapshot}
	for _, step := range []func(context.Context, *BucketResult) error{w.restoreShards, w.restoreSharedKeys, w.restoreRevocations} {
		if err := step(ctx, &result); err != nil {
			return BucketResult{}, w.backup.ExplainLoss(ctx, snapshot.Number, err)
		}
	}
	return result, createRecord(ctx, target, keys.RestoreFinishedKey, joined)
}

// repeatWithoutSnapshot merges the revocations again into a finished restore whose snapshot is pruned. Otherwise it returns pruneErr.
func (w *worker) repeatWithoutSnapshot(ctx context.Context, pruneErr error) (BucketResult, error) {
	if _, err := CheckFinished(ctx, w.target); err != nil || len(w.plan.Sources) == 0 {
		return BucketResult{}, pruneErr
	}
	result := BucketResult{Snapshot: archive.Snapshot{Number: w.plan.SnapshotNumber, Source: archive.Source(w.plan.Sources[0])}, Problems: []archive.Problem{}}
	for shardIndex := 0; ; shardIndex++ {
		recorded, isFound, _, err := w.readShardRecord(ctx, shardIndex)
		if err != nil {
			return result, err
		} else if !isFound {
			err := w.restoreRevocations(ctx, &result)
			return result, err
		}
		result.Problems = append(result.Problems, recorded...)
	}
}

func shuffleElements[T any](elements []T) []T {
	rand.Shuffle(len(elements), func(left, right int) { elements[left], elements[right] = elements[right], elements[left] })
	return elements
}

func (w *worker) restoreShards(ctx context.Context, result *BucketResult) error {
	var problems archive.ProblemList
	problems.Add("", w.index.RevocationsProblem)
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

// readShardRecord returns the recorded problems of a shard. Unless isFinal, some are of blobs whose reads the store has failed.
func (w *worker) readShardRecord(ctx context.Context, shardIndex int) (recorded []archive.Problem, isFound, isFinal bool, err error) {
	if isFinal, err = readRecord(ctx, w.target, keys.GetRestoredShardKey(shardIndex), &recorded); isFinal || err != nil {
		return recorded, isFinal, isFinal, err
	}
	isFound, err = readRecord(ctx, w.target, keys.GetUnreadShardKey(shardIndex), &recorded)
	return recorded, isFound, false, err
}

// hasServedTarget reports whether an instance has started on the target, whose logs a worker must then leave alone.
func (w *worker) hasServedTarget(ctx context.Context) (bool, error) {
	for _, err := range objstore.ListAll(ctx, objstore.ConfirmListings(w.target), objstore.ListQuery{Prefix: keys.LocationRoot}) {
		return err == nil, err
	}
	return false, nil
}

// restoreShard records the problems of a shard with its completion, so that every worker reports them.
// A blob whose reads the store fails may be intact, so a later call tries its shard again unless the target is served.
func (w *worker) restoreShard(ctx context.Context, snapshotNumber uint64, shardIndex int) ([]archive.Problem, error) {
	shard, key := w.index.Shards[shardIndex], keys.GetRestoredShardKey(shardIndex)
	recorded, isFound, isDone, err := w.readShardRecord(ctx, shardIndex)
	if err == nil && isFound && !isDone {
		if isDone, err = w.hasServedTarget(ctx); !isDone {
			w.hasRepeatedShard.Store(true)
		}
	}
	if isDone || err != nil {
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
	restoreLog := w.restoreLog
	if isFound {
		restoreLog = func(ctx context.Context, entry archive.Entry) ([]string, error) {
			return w.repeatLog(ctx, entry, &problems)
		}
	}
	err = parallel.ForEach(ctx, w.Repositories, shuffleElements(entries.ListSorted()), func(ctx context.Context, entry archive.Entry) error {
		defer w.Progress.RepositoryCount.Add(1)
		problems.Add(entry.Name, entry.DescribeSourceDamage())
		lostKeys, err := restoreLog(ctx, entry)
		if err = problems.AddLoss(entry.Name, w.backup.ExplainLoss(ctx, snapshotNumber, err)); err != nil {
			return err
		}
		return w.locator.ReportDependents(ctx, entry, lostKeys, &problems)
	})
	if err != nil {
		return nil, err
	}
	if recorded = problems.ListSorted(); problems.HasUnreadBlob() {
		key = keys.GetUnreadShardKey(shardIndex)
	}
	return recorded, createRecord(ctx, w.target, key, recorded)
}

// restoreSharedKeys writes what belongs to no single repository of the snapshot, except the revocations.
func (w *worker) restoreSharedKeys(ctx context.Context, result *BucketResult) error {
	if _, err := CheckFinished(ctx, w.target); !errors.Is(err, ErrUnfinished) && (err != nil || !w.hasRepeatedShard.Load()) {
		return err // An operator may have deleted one since.
	}
	err := parallel.ForEach(ctx, transfer.NewRequestPool(), w.index.EmptyKeys, func(ctx context.Context, key string) error {
		return w.target.Put(ctx, key, objstore.NewBody(nil))
	})
	if err != nil {
		return err
	}
	return w.fenceLinkedOwners(ctx, result.Snapshot)
}
