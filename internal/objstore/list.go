package objstore

import (
	"context"
	"iter"
)

// MaxPageKeys is the largest page that S3 lists, and the largest batch that it deletes.
const MaxPageKeys = 1000

// ListPages yields every page of query. An error ends the sequence.
func ListPages(ctx context.Context, store Store, query ListQuery) iter.Seq2[ListPage, error] {
	return func(yield func(ListPage, error) bool) {
		for query := query; ; {
			page, err := store.List(ctx, query)
			if !yield(page, err) || err != nil || page.NextPageToken == "" {
				return
			}
			query.PageToken = page.NextPageToken
		}
	}
}

// ListAll yields every object of query in key order. An error ends the sequence.
func ListAll(ctx context.Context, store Store, query ListQuery) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		for page, err := range ListPages(ctx, store, query) {
			if err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			for _, object := range page.Objects {
				if !yield(object, nil) {
					return
				}
			}
		}
	}
}

// GetPageSize returns the largest number of entries in one page of q.
func (q ListQuery) GetPageSize() int {
	if q.MaxKeys <= 0 {
		return MaxPageKeys
	}
	return min(q.MaxKeys, MaxPageKeys)
}
