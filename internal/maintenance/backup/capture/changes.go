package capture

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// scanLogs yields the names in the range that have a log.
func (c *command) scanLogs(ctx context.Context, names archive.NameRange) iter.Seq2[reponame.Name, error] {
	query := namescan.Query{Prefixes: []string{""}, Includes: isValidName, After: names.After, Limit: objstore.MaxPageKeys - 1}
	return func(yield func(reponame.Name, error) bool) {
		for name, err := range namescan.ScanNames(ctx, c.source, query) {
			if err == nil && !names.Contains(name) || !yield(name, err) {
				return
			}
		}
	}
}

// isValidName is false for the directories of other programs that share the bucket.
func isValidName(name reponame.Name) bool {
	parsed, _ := reponame.Parse(string(name))
	return parsed == name
}

// planShards starts an index without entries, whose shards divide the source's logs evenly.
func (a *attempt) planShards(ctx context.Context) error {
	a.index = &archive.Index{Shards: make([]archive.Shard, 1)}
	a.Progress.TotalRepositoryCount.Store(0)
	for name, err := range a.scanLogs(ctx, archive.NameRange{}) {
		if err != nil {
			return err
		}
		if a.Progress.TotalRepositoryCount.Add(1)%int64(a.options.ShardSize) == 0 {
			a.index.Shards[len(a.index.Shards)-1].Range.Last = name
			a.index.Shards = append(a.index.Shards, archive.Shard{Range: archive.NameRange{After: name}})
		}
	}
	return nil
}

// captureChanges captures every repository that differs from its entry.
func (a *attempt) captureChanges(ctx context.Context) (err error) {
	a.Progress.RepositoryCount.Store(0)
	a.index.HasHeadMarkers = a.index.HasHeadMarkers && !a.isNewSource
	isFirst, hasHeadMarkers := a.index.SumTotals().RepositoryCount == 0, a.index.HasHeadMarkers
	if !hasHeadMarkers {
		if hasHeadMarkers, err = hasHeadMarker(ctx, a.source); err != nil {
			return err
		}
	}
	if err := a.updateShards(ctx, func(int) bool { return true }, a.readShardUnlessLost, a.captureShard); err != nil {
		return err
	}
	// Releases before 0.4.0 store no head markers. None of them runs once a later one collects, or has written every log.
	a.index.HasHeadMarkers = hasHeadMarkers || isFirst && a.changedCount.Load() > 0 && !a.hasOldFormat.Load()
	return nil
}

// readShardUnlessLost returns no entry if the backup has lost a segment, so that the shard's repositories are copied again.
// A segment whose reads the store fails may be intact, so only Full gives it up.
func (a *attempt) readShardUnlessLost(ctx context.Context, shard archive.Shard) (archive.Entries, error) {
	entries, err := a.backup.ReadShard(ctx, shard)
	if !transfer.IsLost(err) || errors.Is(err, objstore.ErrCorrupt) && !a.options.Full {
		return entries, err
	}
	a.warnings.Add("", fmt.Sprintf("%d repositories with names after %q are copied again: %v", shard.Totals.RepositoryCount, shard.Range.After, err))
	return archive.Entries{}, a.checkNotSuperseded(ctx)
}

func (a *attempt) captureShard(ctx context.Context, shardIndex int, shard *archive.Shard, entries archive.Entries) error {
	listed, err := listMarkers(ctx, a.source, shard.Range)
	if err != nil {
		return err
	}
	isLost := len(entries) == 0 && a.index.Shards[shardIndex].Totals.RepositoryCount > 0
	if err := a.scanNextPage(ctx, shard, entries); err != nil {
		return err
	}
	if a.defersForcedCaptures {
		defer a.addForcedCaptures(listed.names, entries)
	} else {
		a.addForcedCaptures(listed.names, entries)
	}
	names, err := a.listNames(ctx, listed, entries, isLost || !a.index.HasHeadMarkers)
	if err != nil {
		return err
	}
	var changedNames []reponame.Name
	for name := range names {
		if a.classifyChange(entries[name], listed.getMarkers(name)) != unchanged {
			changedNames = append(changedNames, name)
		}
	}
	a.Progress.RepositoryCount.Add(int64(len(names) - len(changedNames)))
	return a.updateEntries(ctx, entries, changedNames, func(ctx context.Context, entry archive.Entry) (archive.Entry, error) {
		defer a.Progress.RepositoryCount.Add(1)
		return a.captureIfChanged(ctx, entry, listed.getMarkers(entry.Name))
	})
}

// listNames returns the set of the names in a shard's range that may have a log.
func (a *attempt) listNames(ctx context.Context, listed shardMarkers, entries archive.Entries, scansLogs bool) (map[reponame.Name]bool, error) {
	names := make(map[reponame.Name]bool, len(entries))
	for name := range entries {
		names[name] = true
	}
	for name := range listed.byName {
		if !names[name] && listed.names.Contains(name) && isValidName(name) {
			names[name] = true
		}
	}
	if !scansLogs {
		return names, nil
	}
	for name, err := range a.scanLogs(ctx, listed.names) {
		if err != nil {
			return nil, err
		}
		names[name] = true
	}
	return names, nil
}

// change is what a listing of markers shows about a repository.
type change int

const (
	// unchanged needs no request.
	unchanged change = iota
	// possiblyChanged needs one read of the slot after the captured one.
	possiblyChanged
	changed
)

func (a *attempt) classifyChange(entry archive.Entry, listed markers) change {
	isForced := a.isNewSource || entry.ForcedCapture != archive.NoForcedCapture
	switch {
	case isForced || entry.Slot == 0 || entry.Problem != "" || entry.MarkerDigest != listed.digest:
		return changed
	case entry.HasPendingUpload || listed.isIncomplete || !a.index.HasHeadMarkers:
		return possiblyChanged
	default:
		return unchanged
	}
}

func (a *attempt) captureIfChanged(ctx context.Context, entry archive.Entry, listed markers) (archive.Entry, error) {
	if a.classifyChange(entry, listed) == possiblyChanged {
		_, err := a.source.Get(ctx, keys.GetSlotKey(entry.Name, entry.Slot+1), objstore.Range{Length: 1})
		if errors.Is(err, objstore.ErrNotFound) {
			return entry, nil
		} else if err != nil {
			return entry, err
		}
	}
	copier, err := a.openCopier(ctx, entry)
	if err != nil {
		return entry, err
	}
	copier.isRecopy, copier.isEmptied = entry.ForcedCapture == archive.CaptureAgain, listed.isEmptied
	if entry, err = copier.captureHead(ctx); err != nil {
		return entry, err
	}
	entry.ForcedCapture = archive.NoForcedCapture
	entry.MarkerDigest, entry.HasPendingUpload = listed.digest, listed.hasPendingUpload(copier.replay.State)
	if copier.manifest.Log.UnerasedSlot != 0 { // The rest of the erasure may change no marker, so the next snapshot must see a mismatch.
		entry.MarkerDigest = ^listed.digest
	}
	return entry, nil
}
