package capture

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Rescan and Full take hours on a large bucket, so they would lose every race for a snapshot number to a schedule.
// Their long part therefore precedes the first attempt, and writes nothing: it only finds the repositories to capture.

// planForcedCaptures sets forcedCaptures.
func (c *command) planForcedCaptures(ctx context.Context) error {
	forced := archive.Entries{}
	if c.options.Rescan || c.options.Full {
		found, err := c.auditBackup(ctx)
		if err != nil {
			return err
		}
		for _, entry := range found {
			forced[entry.Name] = entry
		}
	}
	for _, name := range c.options.Recopy {
		forced[name] = archive.Entry{Name: name, ForcedCapture: archive.CaptureAgain}
	}
	c.forcedCaptures = forced.ListSorted()
	return nil
}

// auditBackup returns an entry with only the name and the forced capture of each repository that needs one.
func (c *command) auditBackup(ctx context.Context) ([]archive.Entry, error) {
	snapshot, index, err := c.readNewestIndex(ctx)
	if index == nil {
		return nil, err
	}
	// The attempt checks the source again, and then compares every log of a new one.
	trial := &attempt{command: c}
	if err := trial.checkSource(ctx, snapshot, index); err != nil || trial.isNewSource && !c.options.Full {
		return nil, err
	}
	c.Progress.TotalRepositoryCount.Store(snapshot.RepositoryCount)
	found, err := parallel.Map(ctx, parallel.NewPool(archive.MaxConcurrentShards), index.Shards, c.auditRange)
	return slices.Concat(found...), err
}

// readNewestIndex returns no index if the backup is empty or has lost it.
func (c *command) readNewestIndex(ctx context.Context) (archive.Snapshot, *archive.Index, error) {
	for {
		snapshot, err := c.backup.ReadSnapshot(ctx, 0)
		var index *archive.Index
		if err == nil {
			index, err = c.backup.ReadIndex(ctx, snapshot)
		}
		switch isPruned := errors.Is(err, archive.ErrNoSnapshot); {
		case err == nil:
			return snapshot, index, nil
		case transfer.IsLost(err), isPruned && snapshot.Number == 0:
			return snapshot, nil, nil
		case !isPruned:
			return snapshot, nil, err
		}
	}
}

// auditRange returns the forced captures in the range of shard. It takes the entries of the snapshot
// that is newest by now, so it finds few of the changes that the markers show anyway.
func (c *command) auditRange(ctx context.Context, shard archive.Shard) ([]archive.Entry, error) {
	entries, locator, err := c.readNewestEntries(ctx, shard.Range)
	if err != nil {
		return nil, err
	}
	for name, err := range c.scanLogs(ctx, shard.Range) {
		if err != nil {
			return nil, err
		} else if _, isCaptured := entries[name]; !isCaptured {
			entries[name] = archive.Entry{Name: name}
		}
	}
	found, err := parallel.Map(ctx, c.Repositories, entries.ListSorted(), func(ctx context.Context, entry archive.Entry) (_ archive.Entry, err error) {
		defer c.Progress.RepositoryCount.Add(1)
		entry.ForcedCapture, err = c.auditEntry(ctx, locator, entry)
		return archive.Entry{Name: entry.Name, ForcedCapture: entry.ForcedCapture}, err
	})
	return slices.Clone(slices.DeleteFunc(found, func(entry archive.Entry) bool { return entry.ForcedCapture == archive.NoForcedCapture })), err
}

// readNewestEntries omits the entries of a shard that the backup has lost, which the attempt copies again.
func (c *command) readNewestEntries(ctx context.Context, names archive.NameRange) (archive.Entries, *archive.Locator, error) {
	snapshot, index, err := c.readNewestIndex(ctx)
	entries := archive.Entries{}
	if index == nil {
		return entries, nil, err
	}
	for _, shard := range index.Shards {
		if !shard.Range.Overlaps(names) {
			continue
		}
		shardEntries, err := c.backup.ReadShard(ctx, shard)
		if err = c.backup.ExplainLoss(ctx, snapshot.Number, err); errors.Is(err, archive.ErrNoSnapshot) {
			return c.readNewestEntries(ctx, names)
		} else if transfer.IsLost(err) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		for name, entry := range shardEntries {
			if names.Contains(name) {
				entries[name] = entry
			}
		}
	}
	return entries, c.backup.NewLocator(index), nil
}

// auditEntry may take a blob that a prune has just deleted for a lost one, which costs only a needless capture.
func (c *command) auditEntry(ctx context.Context, locator *archive.Locator, entry archive.Entry) (archive.ForcedCapture, error) {
	if entry.Slot == 0 {
		return archive.CaptureHead, nil
	}
	manifest, err := c.backup.OpenRepository(entry.Name).ReadManifest(ctx, entry)
	if err == nil && c.options.Full {
		_, err = check.CheckContent(ctx, c.Engine, c.backup, locator, entry)
	}
	switch {
	case transfer.IsLost(err), c.options.Full && entry.Problem != "":
		return archive.CaptureAgain, nil
	case err != nil:
		return archive.NoForcedCapture, err
	case c.isCurrent(ctx, entry, manifest):
		return archive.NoForcedCapture, nil
	default:
		return archive.CaptureHead, nil
	}
}

// isCurrent reports whether the log provably ends at the last slot of manifest. The capture reports a read that fails.
func (c *command) isCurrent(ctx context.Context, entry archive.Entry, manifest *archive.Manifest) bool {
	head, err := listHead(ctx, c.source, entry.Name)
	if err != nil || head.knownSlot > entry.Slot || manifest.Log.UnerasedSlot != 0 {
		return false
	}
	last, err := c.source.Get(ctx, keys.GetSlotKey(entry.Name, entry.Slot), objstore.Range{})
	if err != nil || sha256.Sum256(last) != manifest.Log.LastSlotHash {
		return false
	}
	_, err = c.source.Get(ctx, keys.GetSlotKey(entry.Name, entry.Slot+1), objstore.Range{Length: 1})
	return errors.Is(err, objstore.ErrNotFound)
}

// addForcedCaptures marks the entries of the forced captures among names.
func (c *command) addForcedCaptures(names archive.NameRange, entries archive.Entries) {
	for _, forced := range names.SelectEntries(c.forcedCaptures) {
		entry := entries[forced.Name]
		entry.Name, entry.ForcedCapture = forced.Name, max(entry.ForcedCapture, forced.ForcedCapture)
		entries[forced.Name] = entry
	}
}
