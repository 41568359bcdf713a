package repolog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxAnnouncementAge keeps the upload of a crashed push from landing much later.
const maxAnnouncementAge = 5 * time.Minute

// listedUpload is an announcement as a listing shows it.
type listedUpload struct {
	key      string
	upload   keys.Upload
	ticket   repostate.UploadWindow
	storedAt time.Time
	// inlineManifest is empty unless the listing held it.
	inlineManifest string
}

// newWindowQuery selects the unexpired uploads.
func (c *committer) newWindowQuery() objstore.ListQuery {
	return c.newUploadsQuery(c.reader.GetCachedState().Slot + 1)
}

func (c *committer) newUploadsQuery(minExpiry uint64) objstore.ListQuery {
	return objstore.ListQuery{Prefix: keys.GetPrefix(keys.UploadsRoot, c.reader.name), StartAfter: keys.GetUploadsStartKey(c.reader.name, minExpiry)}
}

// listUploads returns the uploads that query selects, oldest window first.
func (c *committer) listUploads(ctx context.Context, query objstore.ListQuery) (listed []listedUpload, err error) {
	for page, err := range objstore.ListPages(ctx, c.reader.store, query) {
		if err != nil {
			return listed, fmt.Errorf("list uploads of %s: %w", c.reader.name, err)
		}
		listed = appendListedUploads(listed, page.Objects)
	}
	return listed, nil
}

// listFirstUploads returns one page of uploads, in which about count need a decision.
func (c *committer) listFirstUploads(ctx context.Context, count int) ([]listedUpload, error) {
	query := c.newWindowQuery()
	query.MaxKeys = min(c.reader.GetCachedState().CountDecidedUploads()+count, objstore.MaxPageKeys)
	page, err := c.reader.store.List(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("list first uploads of %s: %w", c.reader.name, err)
	}
	return appendListedUploads(nil, page.Objects), nil
}

func appendListedUploads(listed []listedUpload, objects []objstore.ObjectInfo) []listedUpload {
	var previous keys.Upload
	for _, info := range objects {
		upload, ok := keys.ParseUploadKey(info.Key)
		if ok && upload.InlineManifest == "" {
			candidate := listedUpload{key: info.Key, upload: upload, ticket: getTicket(upload), storedAt: info.ModifiedAt}
			if previous.Hash == upload.Hash {
				candidate.inlineManifest = previous.InlineManifest
			}
			listed = append(listed, candidate)
		}
		previous = upload
	}
	return listed
}

// ReadProposals returns the stored uploads that a slot after state and up to lastSlot may decide, oldest first.
func (l *Log) ReadProposals(ctx context.Context, state *repostate.State, lastSlot uint64) ([]repostate.Proposal, error) {
	c := l.committer
	listed, err := c.listUploads(ctx, c.newUploadsQuery(state.Slot+1))
	if err != nil {
		return nil, err
	}
	listed = slices.DeleteFunc(listed, func(candidate listedUpload) bool {
		return candidate.ticket.Base >= lastSlot || !state.NeedsDecision(candidate.ticket)
	})
	slices.SortStableFunc(listed, func(left, right listedUpload) int { return left.storedAt.Compare(right.storedAt) })
	proposals := make([]repostate.Proposal, len(listed))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, candidate := range listed {
		group.Go(func() (err error) {
			proposals[index], err = c.client.readProposal(ctx, candidate, suffixReadSize)
			return err
		})
	}
	return proposals, group.Wait()
}

// selectCandidates drops the uploads that are decided, expired or abandoned.
func (c *committer) selectCandidates(listed []listedUpload) []listedUpload {
	state, now := c.reader.GetCachedState(), c.client.options.ReadWallClock()
	return slices.DeleteFunc(listed, func(candidate listedUpload) bool {
		return now.Sub(candidate.storedAt) > maxAnnouncementAge || !state.NeedsDecision(candidate.ticket)
	})
}
