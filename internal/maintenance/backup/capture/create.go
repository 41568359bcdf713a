// Package capture creates snapshots. It only reads the source, and pins nothing there.
package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// ErrOtherSource reports that the newest snapshot is of another bucket.
var ErrOtherSource = errors.New("the backup belongs to another store")

// Options configures Create.
type Options struct {
	transfer.Options
	// Source describes the source to later commands. Create sets its RestoreID.
	Source archive.Source
	// ExportRevocations returns the source's list of revoked credentials, or nothing.
	ExportRevocations func(context.Context, objstore.Store) ([]byte, error)
	// Rescan compares every log with the backup, and so finds changes that were made without packlog. It is off
	// because it costs four requests for each unchanged repository. See journal/backup.md.
	Rescan bool
	// Full is Rescan, and also checks every blob and copies again what is damaged or missing. Recopy does so for those repositories.
	Full   bool
	Recopy []reponame.Name
	// Clock dates the snapshot. It must follow the backup's store, since a prune compares the times of all hosts. Nil selects the system clock.
	Clock *objstore.Clock
	// SourceClock follows the source's store, and gives the snapshot a second time. Nil selects Clock.
	SourceClock *objstore.Clock
	// ShardSize defaults to archive.DefaultShardSize.
	ShardSize int
}

// Result describes a new snapshot.
type Result struct {
	archive.Snapshot
	// ChangedCount counts the manifests that this call wrote.
	ChangedCount int64 `json:"changed_repositories"`
	// Problems describes damage of the source. The snapshot is complete for every other repository.
	Problems []archive.Problem `json:"problems"`
	// Warnings names the repositories that were copied again from their first slot.
	Warnings []archive.Problem `json:"warnings"`
}

// command is one call of Create.
type command struct {
	*transfer.Engine
	options Options
	source  objstore.Store
	backup  archive.Archive
	// forcedCaptures holds the work for Rescan, Full and Recopy, until a snapshot has done or recorded it.
	forcedCaptures []archive.Entry
}

// attempt builds the successor of one snapshot.
type attempt struct {
	*command
	// defersForcedCaptures means that the snapshot only records the forced captures, for its successor.
	defersForcedCaptures bool
	// parent and parentIndex describe the predecessor. The index is nil if there is none, or it is lost.
	parent      archive.Snapshot
	parentIndex *archive.Index
	sourceCheck sourceCheck
	// snapshot and index describe the new snapshot.
	snapshot archive.Snapshot
	index    *archive.Index
	// isNewSource means that the predecessor is of another bucket, so that a log which only it has is not lost.
	isNewSource  bool
	requirements requirementQueue

	changedCount atomic.Int64
	// hasOldFormat means that a captured log ends in a slot of a release that stores no head markers.
	hasOldFormat atomic.Bool
	warnings     archive.ProblemList
}

// Create returns a snapshot that began after the call did. Any number of calls may run at once: one that
// loses the race for a number builds on the winner, and after a second loss returns the winner's snapshot.
func Create(ctx context.Context, source, backupStore objstore.Store, options Options) (Result, error) {
	options.ShardSize = cmp.Or(options.ShardSize, archive.DefaultShardSize)
	options.Clock = cmp.Or(options.Clock, new(objstore.Clock))
	options.SourceClock = cmp.Or(options.SourceClock, options.Clock)
	source = markReadErrors(objstore.ConfirmListings(source))
	var err error
	if options.Source.RestoreID, err = restore.CheckFinished(ctx, source); err != nil {
		return Result{}, err
	}
	c := &command{Engine: transfer.NewEngine(options.Options), options: options, source: source, backup: archive.Open(backupStore)}
	if err := c.planForcedCaptures(ctx); err != nil {
		return Result{}, err
	}
	needsOwnSnapshot := options.Rescan || options.Full || len(options.Recopy) > 0
	for lossCount := 0; ; lossCount++ {
		// Forced captures may outlast the interval of the other calls. Once a snapshot records them, those calls take as long.
		current := &attempt{command: c, defersForcedCaptures: lossCount > 0 && len(c.forcedCaptures) > 0}
		if lossCount < 2 || needsOwnSnapshot {
			err = current.createSnapshot(ctx)
		} else {
			err = current.adoptNewestSnapshot(ctx)
		}
		switch {
		case err == nil && current.defersForcedCaptures:
			c.forcedCaptures = nil
		case err == nil:
			return current.describeResult(ctx)
		case !errors.Is(err, archive.ErrSuperseded):
			return Result{}, err
		}
	}
}

// createSnapshot writes blobs, and last the record that refers to them. A crash before that
// leaves only blobs, which the next attempt uses or a prune after the next snapshot deletes.
func (a *attempt) createSnapshot(ctx context.Context) error {
	defer a.requirements.close()
	parentNumber, err := a.backup.FindNewestNumber(ctx)
	if err != nil {
		return err
	}
	a.snapshot = archive.Snapshot{Number: parentNumber + 1, StartedAt: a.options.Clock.ReadTime().UTC(), Source: a.options.Source}
	if lead := a.options.SourceClock.ReadTime().Sub(a.snapshot.StartedAt); lead.Abs() > objstore.MaxClockSkew {
		a.snapshot.SourceClockLead = lead
	}
	for _, step := range []func(context.Context) error{
		a.loadParent, a.captureChanges, a.meetRequirements, a.omitUnusedLosses, a.captureSharedKeys, a.commitSnapshot,
	} {
		if err := step(ctx); transfer.IsLost(err) || errors.Is(err, archive.ErrNoSnapshot) {
			return cmp.Or(a.checkNotSuperseded(ctx),
				fmt.Errorf("snapshot %d is damaged, so pass --full to copy everything again: %w", parentNumber, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkNotSuperseded returns archive.ErrSuperseded if the parent has a successor, and so may have been pruned.
func (a *attempt) checkNotSuperseded(ctx context.Context) error {
	newestNumber, err := a.backup.FindNewestNumber(ctx)
	if err == nil && newestNumber >= a.snapshot.Number {
		return archive.ErrSuperseded
	}
	return err
}

func (a *attempt) loadParent(ctx context.Context) (err error) {
	if err := a.readParent(ctx); err != nil {
		return err
	}
	if a.parentIndex == nil {
		return a.planShards(ctx)
	} else if a.parent.RepositoryCount == 0 {
		err = a.planShards(ctx)
		a.index.Revocations = a.parentIndex.Revocations
		return err
	}
	a.Progress.TotalRepositoryCount.Store(a.parent.RepositoryCount)
	a.index = new(*a.parentIndex)
	return nil
}

// readParent sets parent and parentIndex, and checks that the source is theirs. Only Full continues without them if they are damaged.
func (a *attempt) readParent(ctx context.Context) (err error) {
	if a.snapshot.Number == 1 {
		return nil
	}
	if a.parent, err = a.backup.ReadSnapshot(ctx, a.snapshot.Number-1); err == nil {
		a.parentIndex, err = a.backup.ReadIndex(ctx, a.parent)
	}
	switch {
	case err == nil:
		return a.checkSource(ctx, a.parent, a.parentIndex)
	case a.options.Full && (transfer.IsLost(err) || errors.Is(err, archive.ErrNoSnapshot)):
		a.parentIndex = nil
		return cmp.Or(a.checkNotSuperseded(ctx), a.checkSourceWithoutParent(ctx))
	default:
		return err
	}
}

func (a *attempt) commitSnapshot(ctx context.Context) (err error) {
	if a.snapshot.Index, err = a.newIndexWriter().WriteIndex(ctx, a.index); err != nil {
		return err
	}
	if err := a.newIndexWriter().CheckPutIfAbsent(ctx, a.index); err != nil {
		return cmp.Or(a.checkNotSuperseded(ctx), err) // A prune may have deleted the index.
	}
	a.snapshot.Totals, a.snapshot.FinishedAt = a.index.SumTotals(), a.options.Clock.ReadTime().UTC()
	return a.backup.CommitSnapshot(ctx, a.snapshot)
}

// adoptNewestSnapshot follows two lost races. The second winner read the first, which did not exist when Create began.
func (a *attempt) adoptNewestSnapshot(ctx context.Context) (err error) {
	if a.snapshot, err = a.backup.ReadSnapshot(ctx, 0); err == nil {
		a.index, err = a.backup.ReadIndex(ctx, a.snapshot)
	}
	if errors.Is(err, archive.ErrNoSnapshot) {
		return archive.ErrSuperseded
	}
	return err
}

func (a *attempt) describeResult(ctx context.Context) (Result, error) {
	var problems archive.ProblemList
	problems.Add("", a.index.RevocationsProblem)
	locator := a.backup.NewLocator(a.index)
	for _, shard := range a.index.Shards {
		if shard.Totals.DamagedCount == 0 {
			continue
		}
		if err := a.reportProblems(ctx, locator, shard, &problems); err != nil {
			return Result{}, fmt.Errorf("list the damaged repositories of snapshot %d: %w", a.snapshot.Number, err)
		}
	}
	return Result{a.snapshot, a.changedCount.Load(), problems.ListSorted(), a.warnings.ListSorted()}, nil
}

// reportProblems adds the damaged repositories of shard, and those that have inherited their lost files.
func (a *attempt) reportProblems(ctx context.Context, locator *archive.Locator, shard archive.Shard, problems *archive.ProblemList) error {
	entries, err := a.backup.ReadShard(ctx, shard)
	if err != nil {
		return err
	}
	damaged := slices.DeleteFunc(entries.ListSorted(), func(entry archive.Entry) bool { return entry.Problem == "" })
	return parallel.ForEach(ctx, a.Repositories, damaged, func(ctx context.Context, entry archive.Entry) error {
		problems.Add(entry.Name, entry.Problem)
		manifest, err := a.backup.OpenRepository(entry.Name).ReadManifest(ctx, entry)
		if err != nil {
			return problems.AddLoss(entry.Name, err)
		}
		return locator.ReportDependents(ctx, entry, manifest.ListLostKeys(), problems)
	})
}

func (a *attempt) newIndexWriter() archive.Writer {
	return a.backup.OpenIndex().NewWriter(a.snapshot.Number)
}

// shardUpdate changes the entries and the ScanCursor of shard, a copy of that with the given index, in place.
type shardUpdate func(ctx context.Context, shardIndex int, shard *archive.Shard, entries archive.Entries) error

// updateShards applies update to the shards for which isSelected holds, and stores the entries that it changes.
func (a *attempt) updateShards(
	ctx context.Context, isSelected func(shardIndex int) bool,
	readShard func(context.Context, archive.Shard) (archive.Entries, error), update shardUpdate,
) error {
	replaceShard := func(ctx context.Context, shardIndex int) ([]archive.Shard, error) {
		shard := a.index.Shards[shardIndex]
		if !isSelected(shardIndex) {
			return []archive.Shard{shard}, nil
		}
		previous, err := readShard(ctx, shard)
		if err != nil {
			return nil, err
		} else if len(previous) == 0 {
			shard = archive.Shard{Range: shard.Range}
		}
		current := maps.Clone(previous)
		if err := update(ctx, shardIndex, &shard, current); err != nil {
			return nil, err
		}
		return a.newIndexWriter().UpdateShard(ctx, shard, previous, current, a.options.ShardSize)
	}
	pool := parallel.NewPool(archive.MaxConcurrentShards)
	replacements, err := parallel.Map(ctx, pool, a.index.ListShardIndexes(), replaceShard)
	a.index.Shards = slices.Concat(replacements...)
	return err
}

// updateEntries replaces the entries of names with the results of update. The entry of a name without a log is dropped.
func (a *attempt) updateEntries(
	ctx context.Context, entries archive.Entries, names []reponame.Name,
	update func(context.Context, archive.Entry) (archive.Entry, error),
) error {
	updateEntry := func(ctx context.Context, name reponame.Name) (archive.Entry, error) {
		entry := entries[name]
		entry.Name = name
		return a.containDamage(ctx, entry, update)
	}
	updated, err := parallel.Map(ctx, a.Repositories, names, updateEntry)
	for _, entry := range updated {
		if entries[entry.Name] = entry; entry.Slot == 0 && entry.Problem == "" && entry.ForcedCapture == archive.NoForcedCapture {
			delete(entries, entry.Name)
		}
	}
	return err
}
