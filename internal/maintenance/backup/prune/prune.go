// Package prune removes snapshots from a backup, and deletes the blobs that no remaining one uses.
//
// It needs no lock. It keeps the newest snapshot that it has seen, number N, and deletes only blobs of generations
// through N. Every later snapshot uses only blobs of snapshot N and of later generations, so it loses none.
package prune

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
)

// Options configures PruneBackup.
type Options struct {
	transfer.Options
	Policy
	DryRun bool
	// Clock follows the backup's store. Nil selects the system clock.
	Clock *objstore.Clock
}

// Result describes what was removed, or would be in a dry run.
type Result struct {
	DryRun           bool     `json:"dry_run"`
	KeptNumbers      []uint64 `json:"kept_snapshots"`
	RemovedNumbers   []uint64 `json:"removed_snapshots"`
	DeletedBlobCount int64    `json:"deleted_objects"`
	DeletedByteCount int64    `json:"deleted_bytes"`
	// Problems names the repositories with a damaged manifest, all of whose blobs stay.
	Problems []archive.Problem `json:"problems"`
}

// keptShard is a shard of the kept snapshot with the given number, and possibly of others.
type keptShard struct {
	archive.Shard
	snapshotNumber uint64
}

type pruner struct {
	*transfer.Engine
	options Options
	backup  archive.Archive
	newest  archive.Snapshot

	mutex sync.Mutex
	// isUsedIndexKey holds the keys under archive.IndexRoot of the kept snapshots.
	isUsedIndexKey map[string]bool
	// keptShards holds their distinct shards, each by its last segment.
	keptShards map[archive.BlobRef]keptShard

	deletedBlobCount, deletedByteCount atomic.Int64
	problems                           archive.ProblemList
}

// PruneBackup removes the snapshots that the policy does not keep, and only then deletes blobs. So a crash
// leaves garbage for the next call, and never a snapshot that is listed but incomplete.
func PruneBackup(ctx context.Context, backupStore objstore.Store, options Options) (Result, error) {
	options.Clock = cmp.Or(options.Clock, new(objstore.Clock))
	for engine := transfer.NewEngine(options.Options); ; {
		p := &pruner{
			Engine: engine, options: options, backup: archive.Open(backupStore),
			isUsedIndexKey: map[string]bool{}, keptShards: map[archive.BlobRef]keptShard{},
		}
		// That error means that a concurrent call has removed a snapshot that this one keeps.
		if result, err := p.runSteps(ctx); !errors.Is(err, archive.ErrNoSnapshot) {
			return result, err
		}
	}
}

func (p *pruner) runSteps(ctx context.Context) (Result, error) {
	snapshots, err := p.backup.ListSnapshots(ctx)
	if err != nil {
		return Result{}, err
	}
	kept, removed := p.options.splitSnapshots(snapshots, p.options.Clock.ReadTime())
	for _, snapshot := range removed {
		if snapshot.MayBeIntact {
			return Result{}, fmt.Errorf("nothing was pruned, because %w %s, the record of snapshot %d; if it cannot heal that key, replace it with an empty object",
				objstore.ErrCorrupt, archive.GetSnapshotKey(snapshot.Number), snapshot.Number)
		}
	}
	result := Result{DryRun: p.options.DryRun, KeptNumbers: listNumbers(kept), RemovedNumbers: listNumbers(removed)}
	if err := parallel.ForEach(ctx, transfer.NewRequestPool(), kept, p.markIndex); transfer.IsLost(err) {
		return result, fmt.Errorf("nothing was pruned, because a snapshot to keep is damaged: %w", err)
	} else if err != nil {
		return result, err
	}
	if !p.options.DryRun {
		err = parallel.ForEach(ctx, transfer.NewRequestPool(), result.RemovedNumbers, p.backup.RemoveSnapshot)
	}
	if err == nil && len(kept) > 0 {
		p.newest = kept[len(kept)-1]
		err = p.deleteGarbage(ctx)
	}
	result.DeletedBlobCount, result.DeletedByteCount = p.deletedBlobCount.Load(), p.deletedByteCount.Load()
	result.Problems = p.problems.ListSorted()
	return result, err
}

func listNumbers(snapshots []archive.Snapshot) []uint64 {
	numbers := make([]uint64, len(snapshots))
	for index, snapshot := range snapshots {
		numbers[index] = snapshot.Number
	}
	return numbers
}

func (p *pruner) markIndex(ctx context.Context, snapshot archive.Snapshot) error {
	index, err := p.backup.ReadIndex(ctx, snapshot)
	if err != nil {
		return fmt.Errorf("snapshot %d: %w", snapshot.Number, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	directory := p.backup.OpenIndex()
	p.isUsedIndexKey[directory.GetKey(snapshot.Index)], p.isUsedIndexKey[directory.GetKey(index.Revocations)] = true, true
	for _, shard := range index.Shards {
		for position, segment := range shard.Segments {
			if p.isUsedIndexKey[directory.GetKey(segment.Blob)] = true; position == len(shard.Segments)-1 {
				p.keptShards[segment.Blob] = keptShard{shard, snapshot.Number}
			}
		}
	}
	return nil
}

func (p *pruner) deleteGarbage(ctx context.Context) error {
	index, err := p.backup.ReadIndex(ctx, p.newest)
	if err != nil {
		return err
	}
	p.Progress.RepositoryCount.Store(0)
	p.Progress.TotalRepositoryCount.Store(p.newest.RepositoryCount)
	if err := parallel.ForEach(ctx, parallel.NewPool(archive.MaxConcurrentShards), index.Shards, p.sweepShard); err != nil {
		return err
	}
	if err := p.sweepIndex(ctx); err != nil || p.options.DryRun {
		return err
	}
	_, err = p.backup.Store.AbortMultipartUploads(ctx, archive.DataRoot, func(key string, _ time.Time) bool {
		return p.isCandidate(key)
	})
	return err
}

// isCandidate is false for a key that is no blob, or that a snapshot in progress may have written.
func (p *pruner) isCandidate(key string) bool {
	ref, ok := archive.ParseBlob(objstore.ObjectInfo{Key: key})
	return ok && ref.Generation <= p.newest.Number
}

func (p *pruner) sweepIndex(ctx context.Context) error {
	var garbage []objstore.ObjectInfo
	for info, err := range objstore.ListAll(ctx, p.backup.Store, objstore.ListQuery{Prefix: archive.IndexRoot}) {
		if err != nil {
			return err
		}
		if p.isCandidate(info.Key) && !p.isUsedIndexKey[info.Key] {
			garbage = append(garbage, info)
		}
	}
	return p.deleteBlobs(ctx, garbage)
}

func (p *pruner) deleteBlobs(ctx context.Context, blobs []objstore.ObjectInfo) error {
	blobKeys := make([]string, len(blobs))
	for index, info := range blobs {
		blobKeys[index] = info.Key
		p.deletedByteCount.Add(info.Size)
	}
	if p.deletedBlobCount.Add(int64(len(blobs))); p.options.DryRun {
		return nil
	}
	return p.backup.Store.Delete(ctx, blobKeys...)
}
