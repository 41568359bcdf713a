package revocation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// AddEntry stores a revision in which target has entry. A writer that loses the
// race for a revision builds on the winner's, so no entry is lost.
func AddEntry(ctx context.Context, store objstore.Store, target Target, entry Entry) error {
	var newest List
	for {
		var err error
		if newest, err = readNewestList(ctx, store, newest); err != nil {
			return err
		}
		successor := newest.buildSuccessor(target, entry)
		data, err := encodeList(successor)
		if err != nil {
			return err
		}
		if err := store.Create(ctx, keys.GetRevocationKey(successor.Revision), data); !errors.Is(err, objstore.ErrExists) {
			return err
		}
	}
}

// refreshList is readNewestList for a known list that the store may have lost, or an operator deleted.
// Another one may then have its number. The result still applies the entries of the lost list.
func refreshList(ctx context.Context, store objstore.Store, known List) (List, error) {
	var group errgroup.Group
	var trailer []byte
	if known.Revision > 0 {
		group.Go(func() (err error) {
			if trailer, err = store.Get(ctx, keys.GetRevocationKey(known.Revision), objstore.Range{Offset: -trailerSize}); err != nil && !errors.Is(err, objstore.ErrNotFound) {
				return fmt.Errorf("read the revocation list: %w", err)
			}
			return nil
		})
	}
	list, err := readNewestList(ctx, store, known)
	if err := cmp.Or(group.Wait(), err); err != nil || bytes.Equal(trailer, known.trailer) {
		return list.withLostEntries(known.lostEntries), err
	}
	list, err = readNewestList(ctx, store, List{})
	return list.withLostEntries(known.lostEntries, known.storedEntries), err
}

// readNewestList costs one GET if known is the newest revision: the absence of its successor proves that.
func readNewestList(ctx context.Context, store objstore.Store, known List) (List, error) {
	revision := known.Revision + 1
	data, err := store.Get(ctx, keys.GetRevocationKey(revision), objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return known, nil
	}
	if err == nil {
		revision, err = findNewestRevision(ctx, store, revision)
	}
	if err == nil && revision != known.Revision+1 {
		data, err = store.Get(ctx, keys.GetRevocationKey(revision), objstore.Range{})
	}
	if err != nil {
		return List{}, fmt.Errorf("read the revocation list: %w", err)
	}
	list, err := decodeList(data, revision)
	if err != nil {
		return List{}, fmt.Errorf("revocation list %s is damaged: %w; delete that key, and repeat the last successful 'packlog token revoke' and every later one", keys.GetRevocationKey(revision), err)
	}
	return readNewestList(ctx, store, list)
}

// findNewestRevision returns at least storedRevision. It is a lower bound, since a listing may omit keys.
func findNewestRevision(ctx context.Context, store objstore.Store, storedRevision uint32) (uint32, error) {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.RevocationsRoot, MaxKeys: 1}) {
		if revision, ok := keys.ParseRevocationKey(info.Key); ok || err != nil {
			return max(revision, storedRevision), err
		}
	}
	return storedRevision, nil
}
