package revocation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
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

// AddEntry stores a revision in which target has entry.
func AddEntry(ctx context.Context, store objstore.Store, target Target, entry Entry) error {
	_, err := addEntryOnce(ctx, store, 0, target, entry)
	return err
}

// addEntryOnce is AddEntry, unless a request with requestID, which may be 0, has added an entry within receiptLifetime. It
// returns the entry of the first. A copy stores a revision too, because the one that it has read may not be confirmed yet.
func addEntryOnce(ctx context.Context, store objstore.Store, requestID uint64, target Target, entry Entry) (first Entry, _ error) {
	err := storeRevision(ctx, store, formatVersion, func(next *List) error {
		maps.DeleteFunc(next.Receipts, func(_ uint64, earlier receipt) bool { return earlier.hasExpiredBefore(entry) })
		if stored, isCopy := next.Receipts[requestID]; isCopy {
			first = stored.Entry
			return nil
		}
		if first, next.Entries = entry, next.Entries.withEntry(target, entry); requestID != 0 {
			next.Receipts[requestID] = newReceipt(entry)
		}
		return nil
	})
	return first, err
}

// storeRevision stores the result of update. A writer that loses the race for a revision builds on the winner's, so no entry is lost.
// Its format version is minVersion, or that of the newest revision if that is later.
func storeRevision(ctx context.Context, store objstore.Store, minVersion int, update func(next *List) error) error {
	for {
		startedAt := time.Now()
		newest, err := readList(ctx, store)
		if err != nil {
			return err
		}
		next := List{Version: max(minVersion, newest.Version), Revision: newest.Revision + 1, Entries: newest.mergeCopies(), Receipts: map[uint64]receipt{}}
		maps.Copy(next.Receipts, newest.Receipts)
		next.SettingsIndex = newest.getSettingsIndex()
		if err := update(&next); err != nil {
			return err
		}
		data, err := encodeList(next)
		if err != nil {
			return err
		}
		key := keys.GetRevocationKey(newest.Revision + 1)
		if err = store.Create(ctx, key, data); err == nil {
			err = objstore.ConfirmCreate(ctx, store, key, data, min(max(time.Since(startedAt), minReadBackDelay), maxReadBackDelay))
		}
		if err == nil {
			return replaceCopies(ctx, store, data, newest.copies)
		}
		if !errors.Is(err, objstore.ErrExists) && !errors.Is(err, objstore.ErrOverwritten) {
			return err
		}
	}
}

// readList returns the newest revision with its copies.
func readList(ctx context.Context, store objstore.Store) (List, error) {
	list, err := readNewestRevision(ctx, store, List{})
	if err == nil {
		list.copies, err = readCopies(ctx, objstore.ConfirmListings(store), nil)
	}
	return list, err
}

// refreshList is readList in one round trip if known is unchanged. It keeps the known copies if their listing fails or is empty.
func refreshList(ctx context.Context, store objstore.Store, known List) (List, error) {
	copies := known.copies
	var listing sync.WaitGroup
	listing.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, listingTimeout)
		defer cancel()
		if listed, _ := readCopies(ctx, store, known.copies); len(listed) > 0 {
			copies = listed
		}
	})
	list, err := refreshRevision(ctx, store, known)
	listing.Wait()
	list.copies = copies
	return list, err
}

// refreshRevision is readNewestRevision for a known list that the store may have lost, or an operator deleted.
// Another one may then have its number. The result still applies the entries of the lost list.
func refreshRevision(ctx context.Context, store objstore.Store, known List) (List, error) {
	isStored, isSuperseded, err := probeRevisions(ctx, store, known)
	if err != nil || isStored && !isSuperseded {
		return known, err
	}
	lost := []entrySet{known.lostEntries}
	if !isStored {
		lost, known = append(lost, known.Entries), List{}
	}
	list, err := readNewestRevision(ctx, store, known)
	list.lostEntries = list.Entries.selectUncovered(lost...)
	return list, err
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

// readNewestRevision returns known or a later revision. It starts at the newest listed one, since
// earlier ones may be lost, and ends at an absent successor, since a listing may omit keys.
func readNewestRevision(ctx context.Context, store objstore.Store, known List) (List, error) {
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
		if known, err = decodeList(data); err == nil && known.Revision != revision {
			err = fmt.Errorf("found revision %d, expected %d", known.Revision, revision)
		}
		if err != nil {
			return List{}, fmt.Errorf("revocation list %s is damaged: %w; delete that key, and repeat the last successful 'packlog token revoke' and every later one, and the last changes of namespaces' settings", keys.GetRevocationKey(revision), err)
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
