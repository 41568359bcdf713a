package logwriter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUploadAge keeps the upload of a crashed push from landing much later.
const maxUploadAge = 5 * time.Minute

// maxConcurrentProposalReads bounds the reads of ReadProposals.
const maxConcurrentProposalReads = 32

// listedUpload is an upload as a listing shows it.
type listedUpload struct {
	key      string
	hasPack  bool
	shard    int
	window   repostate.UploadWindow
	storedAt time.Time
	size     int64
	// listedAt precedes the request of that listing. Only selectCandidates sets it.
	listedAt time.Time
	// maxManifestSize, unless 0, limits a read of the manifest.
	maxManifestSize int
}

func newListedUpload(key string, upload keys.Upload) listedUpload {
	window := repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Base: upload.Base, Expiry: upload.Expiry}
	return listedUpload{key: key, hasPack: upload.HasPack, shard: upload.Shard, window: window}
}

// newUploadsQueries returns one query for each of ranges in shard 0 or, if includesShards, in every shard.
func newUploadsQueries(name reponame.Name, ranges []commitpolicy.ExpiryRange, includesShards bool) (queries []objstore.ListQuery) {
	for shard := 0; shard == 0 || includesShards && shard < keys.UploadShardCount; shard++ {
		for _, expiries := range ranges {
			query := objstore.ListQuery{Prefix: keys.GetUploadsStartKey(name, shard, expiries.Expiry)}
			if expiries.IncludesLater {
				query = objstore.ListQuery{Prefix: keys.GetUploadsPrefix(name, shard), StartAfter: query.Prefix}
			}
			queries = append(queries, query)
		}
	}
	return queries
}

// parseUndecidedUploads returns the uploads among objects that a slot after state may decide.
func parseUndecidedUploads(objects []objstore.ObjectInfo, state *repostate.State) (listed []listedUpload) {
	for _, info := range objects {
		upload, ok := keys.ParseUploadKey(info.Key)
		if candidate := newListedUpload(info.Key, upload); ok && info.Size > 0 && state.NeedsDecision(candidate.window) {
			candidate.storedAt, candidate.size = info.ModifiedAt, info.Size
			listed = append(listed, candidate)
		}
	}
	return listed
}

// selectCandidates returns the uploads among objects that are not decided, expired, abandoned or older than the process.
// listedAt precedes the listing of objects.
func (w *Writer) selectCandidates(objects []objstore.ObjectInfo, listedAt time.Time) []listedUpload {
	now, startSecond := w.client.options.ReadWallClock(), w.client.getStartSecond()
	candidates := slices.DeleteFunc(parseUndecidedUploads(objects, w.getState()), func(candidate listedUpload) bool {
		return now.Sub(candidate.storedAt) > maxUploadAge || candidate.storedAt.Before(startSecond)
	})
	for index := range candidates {
		candidates[index].listedAt = listedAt
	}
	return candidates
}

// listUndecidedUploads returns the uploads of all shards that a slot after state may decide.
func (w *Writer) listUndecidedUploads(ctx context.Context, state *repostate.State) ([]listedUpload, error) {
	queries := newUploadsQueries(w.name, []commitpolicy.ExpiryRange{{Expiry: state.Slot + 1, IncludesLater: true}}, true)
	shards := make([][]listedUpload, len(queries))
	var group errgroup.Group
	for index, query := range queries {
		group.Go(func() error {
			for page, err := range objstore.ListPages(ctx, w.store, query) {
				if err != nil {
					return fmt.Errorf("list uploads of %s: %w", w.name, err)
				}
				shards[index] = append(shards[index], parseUndecidedUploads(page.Objects, state)...)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(shards...), err
}

// UploadReadError reports that the store failed the read of an upload's manifest.
type UploadReadError struct {
	Key   string
	cause error
}

func (e *UploadReadError) Error() string { return e.cause.Error() }

func (e *UploadReadError) Unwrap() error { return e.cause }

// readOperationOrKey is readOperation, but takes the manifest from the key if the store fails the read.
func (c *Client) readOperationOrKey(ctx context.Context, listed listedUpload) (*repostate.Operation, error) {
	operation, err := c.readOperation(ctx, listed)
	if !errors.Is(err, objstore.ErrUnavailable) {
		return operation, err
	}
	if operation, decodeErr := listed.decodeInlineOperation(); decodeErr == nil {
		return operation, nil
	}
	return nil, &UploadReadError{Key: listed.key, cause: err}
}

// ReadProposals returns the stored uploads that a slot after state and up to lastSlot may decide, oldest first.
// Their operations keep their anchors, which the caller must remove. A damaged upload is omitted, like a lost one.
func (w *Writer) ReadProposals(ctx context.Context, state *repostate.State, lastSlot uint64) ([]repostate.Proposal, error) {
	listed, err := w.listUndecidedUploads(ctx, state)
	if err != nil {
		return nil, err
	}
	listed = slices.DeleteFunc(listed, func(candidate listedUpload) bool { return candidate.window.Base >= lastSlot })
	slices.SortStableFunc(listed, func(left, right listedUpload) int { return left.storedAt.Compare(right.storedAt) })
	proposals := make([]repostate.Proposal, len(listed))
	var group errgroup.Group
	group.SetLimit(maxConcurrentProposalReads)
	for index, candidate := range listed {
		group.Go(func() error {
			operation, err := w.client.readOperationOrKey(ctx, candidate)
			if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, objstore.ErrNotFound) {
				w.client.options.Logger.WarnContext(ctx, "skipping unreadable upload", "error", err)
				return nil
			}
			if err == nil {
				proposals[index] = candidate.newProposal(operation)
				proposed := proposals[index].Operation
				proposed.Position, proposed.Version2Position = operation.Position, operation.Version2Position
			}
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(proposals, func(proposal repostate.Proposal) bool { return proposal.Operation == nil }), err
}
