package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// absentKey is never written.
const absentKey = probeDirectory + "absent"

// mergedTokenPrefix precedes a key in the token of a merged page. The store's own token may continue an incomplete listing.
const mergedTokenPrefix = "after key "

// ConfirmListings returns a Store that lists twice if its profile has MayOmitKeys, and merges the results. Between the two it
// reads a key, which fails while the store cannot open files. So one such period causes an error or a delay, and omits no key.
func ConfirmListings(store Store) Store { return confirmingStore{store} }

type confirmingStore struct{ Store }

func (s confirmingStore) List(ctx context.Context, query ListQuery) (ListPage, error) {
	if startAfter, found := strings.CutPrefix(query.PageToken, mergedTokenPrefix); found {
		query.StartAfter, query.PageToken = startAfter, ""
	}
	first, err := s.Store.List(ctx, query)
	if err != nil || !s.GetProfile().MayOmitKeys {
		return first, err
	}
	if _, err := s.Get(ctx, absentKey, Range{}); err != nil && !errors.Is(err, ErrNotFound) {
		return ListPage{}, fmt.Errorf("confirm the listing of %s: %w", query.Prefix, err)
	}
	if first.getLastKey() == "" { // MinIO ends a listing at a page whose keys are all unreadable.
		query.MaxKeys = MaxPageKeys
	}
	second, err := s.Store.List(ctx, query)
	if err != nil {
		return ListPage{}, err
	}
	return mergePages(second, first), nil
}

// mergePages returns the union of two pages of one query, up to the end of the one that is truncated first. It may exceed MaxKeys.
func mergePages(page, other ListPage) ListPage {
	if other.NextPageToken != "" && (page.NextPageToken == "" || other.getLastKey() < page.getLastKey()) {
		page, other = other, page
	}
	lastKey := page.getLastKey()
	isOnNextPage := func(key string) bool { return page.NextPageToken != "" && key > lastKey }
	objects := slices.DeleteFunc(slices.Concat(page.Objects, other.Objects), func(info ObjectInfo) bool { return isOnNextPage(info.Key) })
	slices.SortStableFunc(objects, func(left, right ObjectInfo) int { return strings.Compare(left.Key, right.Key) })
	page.Objects = slices.CompactFunc(objects, func(left, right ObjectInfo) bool { return left.Key == right.Key })
	directories := slices.DeleteFunc(slices.Concat(page.Directories, other.Directories), isOnNextPage)
	slices.Sort(directories)
	page.Directories = slices.Compact(directories)
	if directory, isDirectory := strings.CutSuffix(lastKey, "/"); isDirectory && len(directories) > 0 {
		lastKey = directory + "0" // The successor of "/".
	}
	if page.NextPageToken != "" && lastKey != "" {
		page.NextPageToken = mergedTokenPrefix + lastKey
	}
	return page
}

func (p ListPage) getLastKey() (key string) {
	if len(p.Objects) > 0 {
		key = p.Objects[len(p.Objects)-1].Key
	}
	if len(p.Directories) > 0 {
		key = max(key, p.Directories[len(p.Directories)-1])
	}
	return key
}
