package revocation

import (
	"context"
	"errors"
	"fmt"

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
		successor, err := newest.buildSuccessor(target, entry)
		if err != nil {
			return err
		}
		data, err := encodeList(successor)
		if err != nil {
			return err
		}
		if err := store.Create(ctx, keys.GetRevocationKey(successor.Revision), data); !errors.Is(err, objstore.ErrExists) {
			return err
		}
	}
}

// readNewestList costs one GET if known is the newest revision. Revisions are
// never deleted, so the absence of its successor proves that.
func readNewestList(ctx context.Context, store objstore.Store, known List) (List, error) {
	revision := known.Revision + 1
	data, err := store.Get(ctx, keys.GetRevocationKey(revision), objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return known, nil
	}
	if err == nil {
		revision, err = findNewestRevision(ctx, store)
	}
	if err == nil && revision != known.Revision+1 {
		data, err = store.Get(ctx, keys.GetRevocationKey(revision), objstore.Range{})
	}
	if err != nil {
		return List{}, fmt.Errorf("read the revocation list: %w", err)
	}
	list, err := decodeList(data, revision)
	if err != nil {
		return List{}, fmt.Errorf("revocation list %s is damaged: %w; delete that key, and repeat the last 'packlog token revoke'", keys.GetRevocationKey(revision), err)
	}
	return list, nil
}

func findNewestRevision(ctx context.Context, store objstore.Store) (uint32, error) {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.RevocationsRoot, MaxKeys: 1}) {
		if revision, ok := keys.ParseRevocationKey(info.Key); ok || err != nil {
			return revision, err
		}
	}
	return 0, fmt.Errorf("the listing of %s has no revision", keys.RevocationsRoot)
}
