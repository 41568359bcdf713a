package restore

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const recordMagic, recordVersion = "PLRS", 1

// probeRoot holds the test data of 'packlog doctor', which may be left in an otherwise empty prefix.
const probeRoot = "probe/"

var (
	// ErrUnfinished reports a bucket in which a restore has begun and not ended.
	ErrUnfinished = errors.New("the store holds an unfinished restore")
	// ErrTargetInUse reports a prefix that is not empty, or a repository name that is not free.
	ErrTargetInUse = errors.New("the target of the restore is in use")
)

// plan binds a prefix to one snapshot, so that all workers and all attempts restore the same one.
type plan struct {
	RestoreID      string `json:"restore_id"`
	SnapshotNumber uint64 `json:"snapshot"`
	// IndexHash tells apart the snapshots of two backups.
	IndexHash string `json:"index_sha256"`
	// Sources holds the stores of that snapshot and of the later ones when the restore began. A prune may remove those records.
	Sources []planSource `json:"sources,omitempty"`
}

func formatIndexHash(snapshot archive.Snapshot) string { return fmt.Sprintf("%x", snapshot.Index.Hash) }

// CheckFinished returns ErrUnfinished if store must not be served, collected or backed up yet.
// restoreID is empty if no restore has filled it.
func CheckFinished(ctx context.Context, store objstore.Store) (restoreID string, _ error) {
	var stored plan
	if hasPlan, err := readRecord(ctx, store, keys.RestorePlanKey, &stored); !hasPlan {
		return "", err
	}
	isFinished, err := readRecord(ctx, store, keys.RestoreFinishedKey, &stored)
	if err == nil && !isFinished {
		err = fmt.Errorf("%w of snapshot %d: run 'packlog backup restore' again, or wait until it ends",
			ErrUnfinished, stored.SnapshotNumber)
	}
	return stored.RestoreID, err
}

// MatchPlan reports whether a restore may have filled store with a snapshot of backup.
// isProven is false if backup has pruned or lost the record with that number.
func MatchPlan(ctx context.Context, store objstore.Store, backup archive.Archive) (isOfBackup, isProven bool, _ error) {
	var stored plan
	if hasPlan, err := readRecord(ctx, store, keys.RestorePlanKey, &stored); !hasPlan {
		return false, true, err
	}
	snapshot, err := backup.ReadSnapshot(ctx, stored.SnapshotNumber)
	if errors.Is(err, archive.ErrNoSnapshot) || transfer.IsLost(err) {
		newestNumber, err := backup.FindNewestNumber(ctx)
		return stored.SnapshotNumber <= newestNumber, false, err
	}
	return formatIndexHash(snapshot) == stored.IndexHash, true, err
}

// joinPlan returns the plan of target and its snapshot. In an empty target it
// first creates a plan for the snapshot with the given number, or for the newest if that is 0.
func joinPlan(ctx context.Context, backup archive.Archive, target objstore.Store, number uint64) (plan, archive.Snapshot, error) {
	// The plan precedes every key of another worker, so it must be read after the listing.
	usedKey, err := findUsedKey(ctx, target)
	if err != nil {
		return plan{}, archive.Snapshot{}, err
	}
	for {
		var stored plan
		switch hasPlan, err := readRecord(ctx, target, keys.RestorePlanKey, &stored); {
		case err != nil:
			return stored, archive.Snapshot{}, err
		case hasPlan:
			snapshot, err := stored.readSnapshot(ctx, backup, number)
			return stored, snapshot, err
		case usedKey != "":
			return stored, archive.Snapshot{}, fmt.Errorf("%w: expected an empty prefix, found the key %s", ErrTargetInUse, usedKey)
		}
		snapshot, err := backup.ReadSnapshot(ctx, number)
		var snapshots []archive.Snapshot
		if err == nil {
			snapshots, err = backup.ListSnapshots(ctx)
		}
		if err == nil {
			sources := addSources([]planSource{planSource(snapshot.Source)}, snapshots, snapshot.Number)
			err = createRecord(ctx, target, keys.RestorePlanKey, plan{rand.Text(), snapshot.Number, formatIndexHash(snapshot), sources})
		}
		if err != nil {
			return stored, snapshot, err
		}
	}
}

func (p plan) readSnapshot(ctx context.Context, backup archive.Archive, requestedNumber uint64) (archive.Snapshot, error) {
	snapshot, err := backup.ReadSnapshot(ctx, p.SnapshotNumber)
	switch {
	case requestedNumber != 0 && requestedNumber != p.SnapshotNumber:
		err = fmt.Errorf("%w: it holds snapshot %d; restore snapshot %d into an empty prefix",
			ErrTargetInUse, p.SnapshotNumber, requestedNumber)
	case errors.Is(err, archive.ErrNoSnapshot):
		err = fmt.Errorf("%w; the target is bound to it, so restore another snapshot into an empty prefix", err)
	case err == nil && formatIndexHash(snapshot) != p.IndexHash:
		err = fmt.Errorf("%w: it holds a snapshot of another backup", ErrTargetInUse)
	}
	return snapshot, err
}

func findUsedKey(ctx context.Context, target objstore.Store) (string, error) {
	for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(target), objstore.ListQuery{MaxKeys: 10}) {
		// Consoles create a directory as an empty object with the name of the prefix.
		if err != nil || info.Key != "" && !strings.HasPrefix(info.Key, probeRoot) {
			return info.Key, err
		}
	}
	return "", nil
}

// createRecord stores value as JSON in a frame, unless key exists.
func createRecord(ctx context.Context, store objstore.Store, key string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return createIfAbsent(ctx, store, key, frame.Encode(recordMagic, recordVersion, body))
}

func createIfAbsent(ctx context.Context, store objstore.Store, key string, data []byte) error {
	if err := store.Create(ctx, key, data); !errors.Is(err, objstore.ErrExists) {
		return err
	}
	return nil
}

func readRecord(ctx context.Context, store objstore.Store, key string, value any) (found bool, _ error) {
	data, err := store.Get(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if _, data, err = frame.Decode(recordMagic, recordVersion, recordVersion, data); err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return false, fmt.Errorf("read %s: %w", key, err)
	}
	return true, nil
}
