package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A name does not identify a bucket. Its content does: the stamp of a slot holds its writer's random ID, in every
// format version and also after an erasure. Only a copy of the bucket, or a restore of its backup, has the same stamps.

// sourceCheck runs checkDivergedSource once for all repositories.
type sourceCheck struct {
	mutex    sync.Mutex
	isPassed bool
}

// checkSource refuses a source under another URL or of another restore than that of
// reference, unless it has replaced that one. index is that of reference, or nil if it is lost.
func (a *attempt) checkSource(ctx context.Context, reference archive.Snapshot, index *archive.Index) error {
	source := a.options.Source
	a.isNewSource = reference.Source.URL != source.URL || reference.Source.RestoreID != source.RestoreID
	if !a.isNewSource || reference.RepositoryCount == 0 {
		return nil
	}
	isRestored := false
	if reference.Source.RestoreID != source.RestoreID {
		isOfBackup, isProven, err := restore.MatchPlan(ctx, a.source, a.backup)
		if err != nil || isOfBackup && isProven {
			return err
		}
		isRestored = isOfBackup
	}
	if err := a.requireSharedHistory(ctx, reference, index); err != nil || isRestored || a.options.Rescan {
		return err
	}
	return a.newOtherSourceError(reference, "is a copy", true)
}

// checkSourceWithoutParent compares the source with the newest snapshots that are readable.
func (a *attempt) checkSourceWithoutParent(ctx context.Context) error {
	snapshots, err := a.backup.ListSnapshots(ctx)
	snapshots = slices.DeleteFunc(snapshots, func(snapshot archive.Snapshot) bool { return snapshot.IsUnreadable || snapshot.RepositoryCount == 0 })
	if err != nil || len(snapshots) == 0 {
		return err
	}
	var index *archive.Index
	for _, snapshot := range slices.Backward(snapshots) {
		if readable, err := a.backup.ReadIndex(ctx, snapshot); err == nil {
			index = readable
			break
		} else if !transfer.IsLost(err) {
			return err
		}
	}
	reference := snapshots[len(snapshots)-1]
	if err := a.checkSource(ctx, reference, index); err != nil || a.isNewSource || a.options.Rescan {
		return err
	}
	return a.requireSharedHistory(ctx, reference, index)
}

// checkDivergedSource is called if a source under the URL of the parent lacks the last captured slot of name.
// That is damage only if it is the same store. Until then another endpoint may be an alias, and needs no check.
func (a *attempt) checkDivergedSource(ctx context.Context, name reponame.Name) (err error) {
	a.sourceCheck.mutex.Lock()
	defer a.sourceCheck.mutex.Unlock()
	if a.sourceCheck.isPassed || a.parentIndex == nil {
		return nil
	}
	if !a.hasLocationOf(a.parent) {
		if err = a.requireSharedHistory(ctx, a.parent, a.parentIndex); err == nil && !a.options.Rescan {
			err = a.newOtherSourceError(a.parent, "lacks its slots of "+string(name), true)
		}
	} else if !a.options.Rescan {
		var hasLog bool // Without one, every repository keeps its last captured state.
		if hasLog, err = a.hasAnyLog(ctx); hasLog {
			err = a.requireSharedHistory(ctx, a.parent, a.parentIndex)
		}
	}
	a.sourceCheck.isPassed = err == nil
	return err
}

func (c *command) hasLocationOf(snapshot archive.Snapshot) bool {
	own, other := c.options.Source, snapshot.Source
	return own.URL == other.URL && own.RestoreID == other.RestoreID &&
		strings.EqualFold(strings.Trim(own.Endpoint, "/ "), strings.Trim(other.Endpoint, "/ "))
}

func (c *command) hasAnyLog(ctx context.Context) (bool, error) {
	for _, err := range c.scanLogs(ctx, archive.NameRange{}) {
		return err == nil, err
	}
	return false, nil
}

func (c *command) newOtherSourceError(reference archive.Snapshot, difference string, isRescanAccepted bool) error {
	formatSource := func(source archive.Source) string {
		return strings.TrimSuffix(source.URL+" at "+source.Endpoint, " at ")
	}
	remedy := "check --store and --s3-endpoint, or use another --backup-store"
	if isRescanAccepted {
		remedy += ", or pass --rescan if that store has replaced the former"
	}
	return fmt.Errorf("%w: snapshot %d is of %s, and %s %s; %s",
		ErrOtherSource, reference.Number, formatSource(reference.Source), formatSource(c.options.Source), difference, remedy)
}

// historyMatch compares one log of the source with its copy. Each value overrides the lower ones of other logs.
type historyMatch int

const (
	noCommonName historyMatch = iota
	unknownHistory
	differentHistory
	sameHistory
)

// requireSharedHistory returns ErrOtherSource unless a log of the source may be one of index, which is nil if it is lost.
func (c *command) requireSharedHistory(ctx context.Context, reference archive.Snapshot, index *archive.Index) error {
	match := noCommonName
	if index == nil {
		if hasLog, err := c.hasAnyLog(ctx); hasLog || err != nil {
			return err
		}
		index = new(archive.Index)
	}
	for _, shard := range index.Shards {
		shardMatch, err := c.matchShard(ctx, shard)
		if match = max(match, shardMatch); err != nil || match == sameHistory {
			return err
		}
	}
	if match == unknownHistory {
		return nil
	}
	return c.newOtherSourceError(reference, "has none of its repositories", c.hasLocationOf(reference))
}

func (c *command) matchShard(ctx context.Context, shard archive.Shard) (match historyMatch, _ error) {
	const batchSize = 16
	entries, err := c.backup.ReadShard(ctx, shard)
	isLost := transfer.IsLost(err)
	if err != nil && !isLost {
		return match, err
	}
	var common []archive.Entry
	for name, err := range c.scanLogs(ctx, shard.Range) {
		if err != nil || isLost {
			return unknownHistory, err
		} else if entries[name].Slot > 0 {
			common = append(common, entries[name])
		}
	}
	for batch := range slices.Chunk(common, batchSize) {
		matches, err := parallel.Map(ctx, parallel.NewPool(batchSize), batch, c.matchLog)
		if match = max(match, slices.Max(matches)); err != nil || match == sameHistory {
			return match, err
		}
	}
	return match, nil
}

// matchLog compares the stamps of the first slots.
func (c *command) matchLog(ctx context.Context, entry archive.Entry) (historyMatch, error) {
	stored, sourceErr := readRecord(ctx, c.source, entry.Name, 1)
	captured, backupErr := c.readFirstRecord(ctx, entry)
	for _, err := range []error{sourceErr, backupErr} {
		if err != nil && !transfer.IsLost(err) && !isDamage(err) {
			return unknownHistory, err
		}
	}
	switch {
	case errors.Join(sourceErr, backupErr) != nil || stored.IsPlaceholder || captured.IsPlaceholder:
		return unknownHistory, nil
	case stored.Stamp == captured.Stamp:
		return sameHistory, nil
	default:
		return differentHistory, nil
	}
}

func (c *command) readFirstRecord(ctx context.Context, entry archive.Entry) (*repostate.SlotRecord, error) {
	directory := c.backup.OpenRepository(entry.Name)
	manifest, err := directory.ReadManifest(ctx, entry)
	if err != nil {
		return nil, err
	}
	for data, err := range manifest.Log.ReadSlots(ctx, directory) {
		if err != nil {
			return nil, err
		}
		return repostate.DecodeRecord(data, 1)
	}
	return nil, fmt.Errorf("the manifest of %s is %w: it has no slot", entry.Name, repostate.ErrDamaged)
}

// hasStamp reports whether data is the given slot with stamp, or the erasure that has replaced it.
func hasStamp(data []byte, slot uint64, stamp repostate.Stamp) bool {
	record, err := repostate.DecodeRecord(data, slot)
	return err == nil && record.Stamp == stamp
}
