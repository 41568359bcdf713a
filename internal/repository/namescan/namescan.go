// Package namescan lists the names that have a log, in the order of their keys.
package namescan

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxListConcurrency bounds the namespaces that are listed at once.
const maxListConcurrency = 100

// Query selects names.
type Query struct {
	// Prefixes holds name prefixes, of which a repository must have one. "" selects all, and "NAMESPACE/NAME/" only that name.
	Prefixes []string
	// Includes, if not nil, filters the names further.
	Includes func(reponame.Name) bool
	// After, unless empty, excludes that name and its predecessors.
	After reponame.Name
	// Limit is the positive number of names that the caller expects to examine. It sizes the listings.
	Limit int
}

// ScanNames yields the names that query selects, after query.After.
func ScanNames(ctx context.Context, store objstore.Store, query Query) iter.Seq2[reponame.Name, error] {
	return func(yield func(reponame.Name, error) bool) {
		scan := &nameScan{store: store, query: query, yield: yield}
		var previous *string
		for _, prefix := range slices.Sorted(slices.Values(query.Prefixes)) {
			if previous != nil && strings.HasPrefix(prefix, *previous) {
				continue
			}
			previous = &prefix
			if err := scan.scanPrefix(ctx, prefix); err != nil {
				if !errors.Is(err, errScanStopped) {
					yield("", err)
				}
				return
			}
		}
	}
}

var errScanStopped = errors.New("the consumer stopped the scan")

type nameScan struct {
	store objstore.Store
	query Query
	yield func(reponame.Name, error) bool
	// hasExcludedName is set once query.Includes has excluded a name.
	hasExcludedName bool
}

// yieldIfIncluded reports whether the scan continues.
func (n *nameScan) yieldIfIncluded(name reponame.Name) bool {
	if n.query.Includes != nil && !n.query.Includes(name) {
		n.hasExcludedName = true
		return true
	}
	return n.yield(name, nil)
}

// getMaxKeys selects the store's limit after an excluded name, because any number of them may follow.
func (n *nameScan) getMaxKeys() int {
	if n.hasExcludedName {
		return 0
	}
	return n.query.Limit + 1
}

// yieldExactName yields the name that precedes the final "/" of prefix, whether or not it has a log.
func (n *nameScan) yieldExactName(prefix string) error {
	if name, err := reponame.Parse(prefix); err == nil && string(name)+"/" == prefix &&
		(n.query.After == "" || prefix > string(n.query.After)+"/") && !n.yieldIfIncluded(name) {
		return errScanStopped
	}
	return nil
}

// scanPrefix yields the names that have prefix. It lists namespaces in
// growing batches, since each may hold one repository or millions.
func (n *nameScan) scanPrefix(ctx context.Context, prefix string) error {
	keyPrefix := keys.LogRoot + prefix
	switch strings.Count(prefix, "/") {
	case 1:
		return n.scanNamespaces(ctx, []string{keyPrefix})
	case 2:
		return n.yieldExactName(prefix)
	}
	query := objstore.ListQuery{Prefix: keyPrefix, GroupByDirectory: true, MaxKeys: n.getMaxKeys()}
	if namespace, _, hasCursor := strings.Cut(string(n.query.After), "/"); hasCursor {
		query.StartAfter = keys.LogRoot + namespace
	}
	batchSize := 2
	for {
		page, err := n.store.List(ctx, query)
		if err != nil {
			return err
		}
		for namespaces := page.Directories; len(namespaces) > 0; batchSize = min(8*batchSize, maxListConcurrency) {
			batch := namespaces[:min(batchSize, len(namespaces))]
			if err := n.scanNamespaces(ctx, batch); err != nil {
				return err
			}
			namespaces = namespaces[len(batch):]
		}
		if page.NextPageToken == "" {
			return nil
		}
		query.PageToken, query.MaxKeys = page.NextPageToken, n.getMaxKeys()
	}
}

// ScanNamespaces reads the first page of each of keyPrefixes concurrently.
func (n *nameScan) scanNamespaces(ctx context.Context, keyPrefixes []string) error {
	pool := parallel.NewPool(maxListConcurrency)
	pages, err := parallel.Map(ctx, pool, keyPrefixes, func(ctx context.Context, keyPrefix string) (objstore.ListPage, error) {
		return n.listNames(ctx, keyPrefix, "")
	})
	if err != nil {
		return err
	}
	for index, page := range pages {
		for {
			for _, directory := range page.Directories {
				if name, ok := keys.ParseRepository(directory); ok && !n.yieldIfIncluded(name) {
					return errScanStopped
				}
			}
			if page.NextPageToken == "" {
				break
			}
			if page, err = n.listNames(ctx, keyPrefixes[index], page.NextPageToken); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *nameScan) listNames(ctx context.Context, keyPrefix, pageToken string) (objstore.ListPage, error) {
	query := objstore.ListQuery{Prefix: keyPrefix, GroupByDirectory: true, MaxKeys: n.getMaxKeys(), PageToken: pageToken}
	if n.query.After != "" {
		// "0" is the successor of "/", so this skips exactly the keys of After and its predecessors.
		query.StartAfter = keys.LogRoot + string(n.query.After) + "0"
	}
	return n.store.List(ctx, query)
}
