package revocation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// listingTimeout bounds the listing of probeRevisions. It is below MaxAge - refreshAge,
	// so that a store with slow listings delays no request of a busy instance.
	listingTimeout = 2 * time.Second
	// minReadBackDelay and maxReadBackDelay bound the wait for competing writes of a revision.
	minReadBackDelay = 250 * time.Millisecond
	maxReadBackDelay = 2 * time.Second
)

// AddEntry stores a revision in which target has entry. A writer that loses the
// race for a revision builds on the winner's, so no entry is lost.
//
// On a store that may ignore the condition of Create, it returns only after it has read the entry in two revisions.
// A delayed write that replaces the second was built on the first. See journal/bug-minio-revocation-overwritten.md.
func AddEntry(ctx context.Context, store objstore.Store, target Target, entry Entry) error {
	var confirmedRevision uint32
	for isWritten := false; ; {
		startedAt := time.Now()
		newest, err := readNewestList(ctx, store, List{})
		if err != nil {
			return err
		}
		successor := newest.buildSuccessor(target, entry)
		switch {
		case !isWritten || !newest.coversEntry(target, entry):
			confirmedRevision = 0
		case confirmedRevision == 0 || newest.Revision <= confirmedRevision:
			confirmedRevision, successor.Entries = newest.Revision, newest.Entries
		default:
			return nil
		}
		data, err := encodeList(successor)
		if err != nil {
			return err
		}
		err = store.Create(ctx, keys.GetRevocationKey(successor.Revision), data)
		if errors.Is(err, objstore.ErrExists) {
			continue
		}
		// Every other writer omits an expired entry, so it could not be confirmed.
		if err != nil || !store.GetProfile().MayOverwrite || entry.hasExpired(entry.getStoreTime()) {
			return err
		}
		isWritten = true
		ctxtime.Sleep(ctx, min(max(time.Since(startedAt), minReadBackDelay), maxReadBackDelay))
	}
}

// refreshList is readNewestList for a known list that the store may have lost, or an operator deleted.
// Another one may then have its number. The result still applies the entries of the lost list.
func refreshList(ctx context.Context, store objstore.Store, known List) (List, error) {
	isStored, isSuperseded, err := probeRevisions(ctx, store, known)
	if err != nil || isStored && !isSuperseded {
		return known, err
	}
	if isStored {
		list, err := readNewestList(ctx, store, known)
		return list.withLostEntries(known.lostEntries), err
	}
	list, err := readNewestList(ctx, store, List{})
	return list.withLostEntries(known.lostEntries, known.storedEntries), err
}

// probeRevisions reports, in one round trip, whether the store has known and whether it has a later revision.
// The listing matters only if the successor of known is lost, so its failure leaves that case to the next call.
func probeRevisions(ctx context.Context, store objstore.Store, known List) (isStored, isSuperseded bool, err error) {
	var group errgroup.Group
	var trailer, successorTrailer []byte
	group.Go(func() (err error) {
		trailer, err = readTrailer(ctx, store, known.Revision)
		return err
	})
	group.Go(func() (err error) {
		successorTrailer, err = readTrailer(ctx, store, known.Revision+1)
		return err
	})
	listingContext, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	listedRevision, _ := findNewestRevision(listingContext, store)
	if err := group.Wait(); err != nil {
		return false, false, fmt.Errorf("read the revocation list: %w", err)
	}
	return bytes.Equal(trailer, known.trailer), successorTrailer != nil || listedRevision > known.Revision, nil
}

// readTrailer returns nil only if revision is not stored.
func readTrailer(ctx context.Context, store objstore.Store, revision uint32) ([]byte, error) {
	if revision == 0 {
		return nil, nil
	}
	trailer, err := store.Get(ctx, keys.GetRevocationKey(revision), objstore.Range{Offset: -trailerSize})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	}
	return append([]byte{}, trailer...), err
}

// readNewestList returns known or a later revision. It starts at the newest listed one, since
// earlier ones may be lost, and ends at an absent successor, since a listing may omit keys.
func readNewestList(ctx context.Context, store objstore.Store, known List) (List, error) {
	listedRevision, err := findNewestRevision(ctx, objstore.ConfirmListings(store))
	if err != nil {
		return List{}, fmt.Errorf("read the revocation list: %w", err)
	}
	for revision := max(listedRevision, known.Revision+1); ; revision++ {
		data, err := store.Get(ctx, keys.GetRevocationKey(revision), objstore.Range{})
		if errors.Is(err, objstore.ErrNotFound) && revision > listedRevision {
			return known, nil
		}
		if err != nil {
			return List{}, fmt.Errorf("read the revocation list: %w", err)
		}
		if known, err = decodeList(data, revision); err != nil {
			return List{}, fmt.Errorf("revocation list %s is damaged: %w; delete that key, and repeat the last successful 'packlog token revoke' and every later one", keys.GetRevocationKey(revision), err)
		}
	}
}

// findNewestRevision returns the newest listed revision, or 0.
func findNewestRevision(ctx context.Context, store objstore.Store) (uint32, error) {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.RevocationsRoot, MaxKeys: 1}) {
		if err != nil {
			return 0, err
		}
		if revision, ok := keys.ParseRevocationKey(info.Key); ok {
			return revision, nil
		}
	}
	return 0, nil
}
