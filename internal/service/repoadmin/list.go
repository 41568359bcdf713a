package repoadmin

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxListConcurrency bounds the namespaces and the repositories that one page reads at once.
const maxListConcurrency = 100

// ListQuery selects one page of repositories.
type ListQuery struct {
	// Prefixes holds name prefixes, of which a repository must have one. "" selects all.
	Prefixes []string
	// Includes, if not nil, filters the names further.
	Includes func(reponame.Name) bool
	// After is the Next of the previous page.
	After reponame.Name
	// Limit is the positive number of names to examine.
	Limit int
}

// ListPage is a page of repositories, ordered by name followed by "/". Deleted
// and renamed ones count towards the limit, so a short page need not be the last.
type ListPage struct {
	Repositories []*Description
	// Next is empty on the last page.
	Next reponame.Name
}

// List returns one page, at a cost that does not depend on the number of repositories.
func (s *Service) List(ctx context.Context, query ListQuery) (page ListPage, err error) {
	var names []reponame.Name
	for name, err := range s.scanNames(ctx, query) {
		if err != nil {
			return page, err
		}
		if query.Includes != nil && !query.Includes(name) {
			continue
		}
		if len(names) == query.Limit {
			page.Next = names[len(names)-1]
			break
		}
		names = append(names, name)
	}
	return s.describePage(ctx, names, page.Next)
}

// scanNames yields the names that have a log, after query.After.
func (s *Service) scanNames(ctx context.Context, query ListQuery) iter.Seq2[reponame.Name, error] {
	return func(yield func(reponame.Name, error) bool) {
		scan := &nameScan{store: s.store, query: query, yield: yield}
		var previous *string
		for _, prefix := range slices.Sorted(slices.Values(query.Prefixes)) {
			if previous != nil && strings.HasPrefix(prefix, *previous) {
				continue
			}
			previous = &prefix
			if err := scan.scanPrefix(ctx, keys.LogRoot+prefix, strings.Contains(prefix, "/")); err != nil {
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
	query ListQuery
	yield func(reponame.Name, error) bool
}

// scanPrefix yields the names whose log has keyPrefix. It lists namespaces in
// growing batches, since each may hold one repository or millions.
func (n *nameScan) scanPrefix(ctx context.Context, keyPrefix string, isInsideNamespace bool) error {
	if isInsideNamespace {
		return n.scanNamespaces(ctx, []string{keyPrefix})
	}
	query := objstore.ListQuery{Prefix: keyPrefix, GroupByDirectory: true, MaxKeys: n.query.Limit + 1}
	if namespace, _, hasCursor := strings.Cut(string(n.query.After), "/"); hasCursor {
		query.StartAfter = keys.LogRoot + namespace
	}
	batchSize := 2
	for page, err := range objstore.ListPages(ctx, n.store, query) {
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
	}
	return nil
}

// scanNamespaces reads the first page of each of keyPrefixes concurrently.
func (n *nameScan) scanNamespaces(ctx context.Context, keyPrefixes []string) error {
	pages, err := mapConcurrently(ctx, keyPrefixes, func(ctx context.Context, keyPrefix string) (objstore.ListPage, error) {
		return n.listNames(ctx, keyPrefix, "")
	})
	if err != nil {
		return err
	}
	for index, page := range pages {
		for {
			for _, directory := range page.Directories {
				if name, ok := keys.ParseRepository(directory); ok && !n.yield(name, nil) {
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
	query := objstore.ListQuery{Prefix: keyPrefix, GroupByDirectory: true, MaxKeys: n.query.Limit + 1, PageToken: pageToken}
	if n.query.After != "" {
		// "0" is the successor of "/", so this skips exactly the keys of After and its predecessors.
		query.StartAfter = keys.LogRoot + string(n.query.After) + "0"
	}
	return n.store.List(ctx, query)
}

func mapConcurrently[Input, Output any](ctx context.Context, inputs []Input, apply func(context.Context, Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxListConcurrency)
	for index, input := range inputs {
		group.Go(panicguard.Wrap(func() (err error) {
			outputs[index], err = apply(ctx, input)
			return err
		}))
	}
	return outputs, group.Wait()
}

var prefixSyntax = regexp.MustCompile(`^([A-Za-z0-9._-]+(/[A-Za-z0-9._-]*)?)?$`)

// ParsePrefix normalizes the start of a repository name, which may be empty.
func ParsePrefix(text string) (string, error) {
	trimmed := strings.TrimLeft(text, "/")
	namespace, name, _ := strings.Cut(trimmed, "/")
	if !prefixSyntax.MatchString(trimmed) || max(len(namespace), len(name)) > reponame.MaxSegmentLength || strings.HasPrefix(trimmed, ".") {
		return "", fmt.Errorf("invalid prefix %.220q: expected the start of NAMESPACE/NAME", text)
	}
	return strings.ToLower(trimmed), nil
}
