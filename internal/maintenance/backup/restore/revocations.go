package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// sourceReadTimeout bounds the wait for the source of a snapshot, which is often gone.
const sourceReadTimeout = 15 * time.Second

// Revocations handles exported lists of revoked credentials, whose format belongs to a higher layer.
type Revocations struct {
	// Export returns the list of a store, with an error if it is incomplete, and Import merges a list into that.
	Export func(context.Context, objstore.Store) ([]byte, error)
	Import func(ctx context.Context, store objstore.Store, list []byte) error
	// Covers reports whether list has every entry of earlier that is still in force.
	Covers func(list, earlier []byte) (bool, error)
}

// planSource is an archive.Source with all its fields in JSON.
type planSource struct {
	URL        string `json:"store"`
	Endpoint   string `json:"s3_endpoint,omitempty"`
	Region     string `json:"region,omitempty"`
	RestoreID  string `json:"restore_id,omitempty"`
	Addressing string `json:"s3_addressing,omitempty"`
}

func (s planSource) isSameStore(other planSource) bool {
	return s.URL == other.URL && s.RestoreID == other.RestoreID
}

// addSources returns sources with the store of each of snapshots from firstNumber on, as the last of them has reached it.
func addSources(sources []planSource, snapshots []archive.Snapshot, firstNumber uint64) []planSource {
	sources = slices.Clone(sources)
	for _, snapshot := range snapshots {
		if source := planSource(snapshot.Source); snapshot.Number >= firstNumber && !snapshot.IsUnreadable {
			sources = append(slices.DeleteFunc(sources, source.isSameStore), source)
		}
	}
	return sources
}

// capturedList is the list that a snapshot has taken from source.
type capturedList struct {
	source planSource
	list   []byte
}

// restoreRevocations merges the lists of the snapshot, of the newest snapshot, and of every
// store from which those or the snapshots between them were taken. It needs none of them to finish.
func (w *worker) restoreRevocations(ctx context.Context, result *BucketResult) error {
	snapshots, err := w.backup.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	lists, loss, err := w.importCapturedLists(ctx, snapshots)
	if errors.Is(err, archive.ErrNoSnapshot) { // A prune has removed one, so there is a newer one.
		return w.restoreRevocations(ctx, result)
	} else if err != nil {
		return err
	}
	if loss != nil {
		result.Problems = append(result.Problems, archive.Problem{Message: "the backup has lost a list of revocations: " + loss.Error()})
	}
	var sourceErrors []error
	for _, source := range addSources(w.plan.Sources, snapshots, w.plan.SnapshotNumber) {
		if source.RestoreID == w.plan.RestoreID {
			continue
		}
		list, err := w.readSourceList(ctx, source, lists)
		if err != nil {
			sourceErrors = append(sourceErrors, fmt.Errorf("%s: %w", source.URL, err))
		}
		if err := w.options.Revocations.Import(ctx, w.target, list); err != nil {
			return err
		}
	}
	if err := errors.Join(sourceErrors...); err != nil {
		result.SourceError = err.Error()
	}
	return ctx.Err()
}

// importCapturedLists imports the list of the restored snapshot, and the newest one that the backup has not lost.
// A later snapshot that is damaged may be the reason for restoring an earlier one, so loss describes only a lost list.
func (w *worker) importCapturedLists(ctx context.Context, snapshots []archive.Snapshot) (lists []capturedList, loss, _ error) {
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.IsUnreadable || len(lists) > 0 && snapshot.Number != w.plan.SnapshotNumber {
			continue
		}
		index, err := w.backup.ReadIndex(ctx, snapshot)
		var list []byte
		if err == nil && !index.Revocations.IsZero() {
			list, err = w.backup.OpenIndex().ReadBlob(ctx, index.Revocations)
			if err = w.backup.ExplainLoss(ctx, snapshot.Number, err); transfer.IsLost(err) {
				loss = err
			}
		}
		if transfer.IsLost(err) {
			continue
		} else if err == nil {
			err = w.options.Revocations.Import(ctx, w.target, list)
		}
		if err != nil {
			return nil, nil, err
		}
		lists = append(lists, capturedList{planSource(snapshot.Source), list})
	}
	return lists, loss, nil
}

// readSourceList returns the current list of source. It also returns an error if the store under that name has lost its keys.
func (w *worker) readSourceList(ctx context.Context, source planSource, captured []capturedList) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceReadTimeout)
	defer cancel()
	store, err := w.options.OpenSource(ctx, archive.Source(source))
	if err != nil {
		return nil, err
	}
	list, err := w.options.Revocations.Export(ctx, store)
	if err != nil {
		return list, err
	}
	if restoreID, err := CheckFinished(ctx, store); restoreID != source.RestoreID {
		return list, errors.Join(errors.New("it no longer holds the store of which the snapshot was taken"), err)
	}
	for _, earlier := range captured {
		if !earlier.source.isSameStore(source) {
			continue
		} else if isCovered, err := w.options.Revocations.Covers(list, earlier.list); !isCovered {
			return list, errors.Join(errors.New("it has lost revocations that a snapshot took from it"), err)
		}
	}
	if len(list) > 0 {
		return list, nil
	}
	for _, err := range objstore.ListAll(ctx, objstore.ConfirmListings(store), objstore.ListQuery{Prefix: keys.LogRoot, MaxKeys: 1}) {
		return nil, err
	}
	return nil, errors.New("it has no revocation and no repository, so its keys may have been deleted")
}
