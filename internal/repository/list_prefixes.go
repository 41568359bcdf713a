package repository

import (
	"context"
	"iter"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// ListPrefixes yields, in key order, the prefix under root of each repository whose name starts with namePrefix.
func ListPrefixes(ctx context.Context, store objstore.Store, root, namePrefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { visitPrefixes(ctx, store, root+namePrefix, yield) }
}

func visitPrefixes(ctx context.Context, store objstore.Store, prefix string, yield func(string, error) bool) (continues bool) {
	for page, err := range objstore.ListPages(ctx, store, objstore.ListQuery{Prefix: prefix, GroupByDirectory: true}) {
		if err != nil {
			yield("", err)
			return false
		}
		for _, directory := range page.Directories {
			name, isRepository := keys.ParseRepository(directory)
			if !isRepository && !visitPrefixes(ctx, store, directory, yield) {
				return false
			}
			if parsed, err := reponame.Parse(string(name)); err == nil && parsed == name && !yield(directory, nil) {
				return false
			}
		}
	}
	return true
}
