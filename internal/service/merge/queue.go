package merge

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// entryFormat is the end of a request's key: the time of its creation, its observed slot and its ID.
	entryFormat = "%012x-%x-%x"
	// maxRequestAge is the age of a key from which other calls ignore it.
	maxRequestAge = time.Minute
	// canceledDeletionTimeout bounds a deletion of keys after its call or attempt has been canceled.
	canceledDeletionTimeout = 2 * time.Second
)

// queue is the stored requests for one ref, oldest first. It only announces
// them: the log says which are decided, and any may be deleted at any time.
type queue struct {
	store  objstore.Store
	clock  *objstore.Clock
	prefix string
}

// queueEntry is a key, and the header that it states.
type queueEntry struct {
	repostate.MergeRequestHeader
	key string
}

func (s *Service) openQueue(target *target) *queue {
	prefix := keys.GetDerivedKey(target.repo.Name, keys.MergeRequest, fmt.Sprintf("%x/", sha256.Sum256([]byte(target.refName))))
	return &queue{store: s.store, clock: s.clock, prefix: prefix}
}

func (q *queue) getKey(entry repostate.MergeRequestHeader) string {
	return q.prefix + fmt.Sprintf(entryFormat, int64(entry.CreatedAt), entry.ObservedSlot, entry.ID)
}

func (q *queue) parseKey(key string) (entry queueEntry, ok bool) {
	var id []byte
	_, err := fmt.Sscanf(strings.TrimPrefix(key, q.prefix), entryFormat, &entry.CreatedAt, &entry.ObservedSlot, &id)
	copy(entry.ID[:], id)
	entry.key = key
	return entry, err == nil && q.getKey(entry.MergeRequestHeader) == key
}

func (q *queue) storeRequest(ctx context.Context, request *repostate.MergeRequest) error {
	return q.store.Put(ctx, q.getKey(request.MergeRequestHeader), objstore.NewBody(request.Encode()))
}

// startRenewals keeps request listed, ahead of new requests, until stop returns.
func (q *queue) startRenewals(ctx context.Context, request *repostate.MergeRequest) (stop func()) {
	renewalContext, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		var renewedKeys []string
		for ctxtime.Sleep(renewalContext, maxRequestAge*3/4); renewalContext.Err() == nil; ctxtime.Sleep(renewalContext, maxRequestAge/4) {
			header := request.MergeRequestHeader
			header.CreatedAt = repostate.NewTimestamp(q.clock.ReadTime().Add(-maxRequestAge / 2))
			key := q.getKey(header)
			renewedKeys = append(renewedKeys, key)
			_ = q.store.Put(renewalContext, key, objstore.NewBody(request.Encode())) // The next renewal comes in time.
		}
		if len(renewedKeys) > 0 {
			deleteKeys(ctx, q.store, renewedKeys...)
		}
	})
	return func() {
		cancel()
		renewing.Wait()
	}
}

// listEntries yields the requests that are not older than maxRequestAge.
func (q *queue) listEntries(ctx context.Context, pageSize int) iter.Seq2[queueEntry, error] {
	oldest := repostate.MergeRequestHeader{CreatedAt: repostate.NewTimestamp(q.clock.ReadTime().Add(-maxRequestAge))}
	query := objstore.ListQuery{Prefix: q.prefix, StartAfter: q.getKey(oldest), MaxKeys: pageSize}
	return func(yield func(queueEntry, error) bool) {
		for info, err := range objstore.ListAll(ctx, q.store, query) {
			if entry, ok := q.parseKey(info.Key); (ok || err != nil) && !yield(entry, err) {
				return
			}
		}
	}
}

// startListing reads the first page of entries in the background. await omits those after an error.
func (q *queue) startListing(ctx context.Context) (await func() []queueEntry) {
	var entries []queueEntry
	var listing sync.WaitGroup
	listing.Go(func() {
		panicguard.RunPrefetch(func() {
			for entry, err := range q.listEntries(ctx, minPageSize) {
				if err != nil {
					return
				}
				if entries = append(entries, entry); len(entries) == minPageSize {
					return
				}
			}
		})
	})
	return func() []queueEntry {
		listing.Wait()
		return entries
	}
}

// readRequests omits each request that it cannot read, which leaves that to its own call.
func (q *queue) readRequests(ctx context.Context, entries []queueEntry) []*repostate.MergeRequest {
	requests := make([]*repostate.MergeRequest, len(entries))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, entry := range entries {
		group.Go(panicguard.Wrap(func() (err error) {
			requests[index], err = readRequest(ctx, q.store, entry.key)
			return err
		}))
	}
	_ = group.Wait()
	return slices.DeleteFunc(requests, func(request *repostate.MergeRequest) bool { return request == nil })
}

func readRequest(ctx context.Context, store objstore.Store, key string) (*repostate.MergeRequest, error) {
	data, err := store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeMergeRequest(data)
}

func (q *queue) deleteRequests(ctx context.Context, requests ...*repostate.MergeRequest) {
	requestKeys := make([]string, len(requests))
	for index, request := range requests {
		requestKeys[index] = q.getKey(request.MergeRequestHeader)
	}
	deleteKeys(ctx, q.store, requestKeys...)
}

// deleteKeys outlasts ctx, because an abandoned request or notice would delay other calls. Collection deletes what it leaves.
func deleteKeys(ctx context.Context, store objstore.Store, storeKeys ...string) {
	deletionContext, cancel := delayCancellation(ctx, canceledDeletionTimeout)
	defer cancel()
	_ = store.Delete(deletionContext, storeKeys...)
}
