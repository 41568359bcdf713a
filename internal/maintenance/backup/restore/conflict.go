package restore

import (
	"bytes"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Between a finished restore and its repetition, a command may create a log under a name that the restore has omitted.

const conflictMessage = "the target has another log under this name, so the snapshot's log and the files that its forks inherit are not restored; " +
	"restore these repositories by name with --as, or the snapshot into an empty prefix"

// errConflictingSlot reports a slot that a command has written during the repetition.
var errConflictingSlot = errors.New(conflictMessage)

// createSlot stores data unless key exists. In a repetition it returns errConflictingSlot if key holds other bytes.
func (w *worker) createSlot(ctx context.Context, key string, data []byte) error {
	if !w.hasRepeatedShard.Load() {
		return createIfAbsent(ctx, w.target, key, data)
	}
	isStored, err := objstore.CreateOrCompare(ctx, w.target, key, data)
	if err == nil && !isStored {
		return errConflictingSlot
	}
	return err
}

// findConflictingManifest returns the manifest of entry if the target has a slot 1 that differs from the snapshot's, and otherwise nil.
func (w *worker) findConflictingManifest(ctx context.Context, entry archive.Entry) (*archive.Manifest, error) {
	if entry.Slot == 0 {
		return nil, nil
	}
	stored, err := w.target.Get(ctx, keys.GetSlotKey(entry.Name, 1), objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	directory := w.backup.OpenRepository(entry.Name)
	manifest, err := directory.ReadManifest(ctx, entry)
	if err != nil {
		return nil, err
	}
	slots := manifest.Log.Tail
	if len(manifest.Log.Bundles) > 0 {
		slots, err = directory.ReadBundle(ctx, manifest.Log.Bundles[0])
	}
	if err != nil || len(slots) > 0 && bytes.Equal(slots[0], stored) {
		return nil, err
	}
	if _, err = manifest.LoadState(ctx, directory); err == nil {
		return manifest, nil
	} else if transfer.IsLost(err) && !errors.Is(err, objstore.ErrCorrupt) {
		return nil, nil // A log whose state is lost gets no slots of the snapshot, and its fences start at slot 1.
	}
	return nil, err
}

// repeatLog is restoreLog for a repeated shard. It reports a conflicting log in problems, writes nothing to it, and returns all files as lostKeys.
func (w *worker) repeatLog(ctx context.Context, entry archive.Entry, problems *archive.ProblemList) (lostKeys []string, _ error) {
	manifest, err := w.findConflictingManifest(ctx, entry)
	if err == nil && manifest == nil {
		if lostKeys, err := w.restoreLog(ctx, entry); !errors.Is(err, errConflictingSlot) {
			return lostKeys, err
		}
		manifest, err = w.backup.OpenRepository(entry.Name).ReadManifest(ctx, entry)
	}
	if err != nil {
		return nil, err
	}
	problems.Add(entry.Name, conflictMessage)
	for _, file := range manifest.Files {
		lostKeys = append(lostKeys, file.Key)
	}
	return lostKeys, nil
}
