package archive

import (
	"context"
	"iter"
	"sort"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// NameRange holds the names that follow After, through Last, in the order of their keys. An empty bound is open.
type NameRange struct {
	_           struct{} `cbor:",toarray"`
	After, Last reponame.Name
}

// compareNames orders names as a listing orders their keys, in which "/" follows the name.
func compareNames(left, right reponame.Name) int {
	return strings.Compare(string(left)+"/", string(right)+"/")
}

// getKeyAfter returns a key that sorts right after those of name under root. "0" is the successor of "/".
func getKeyAfter(root string, name reponame.Name) string { return root + string(name) + "0" }

// Contains reports whether name is in the range.
func (r NameRange) Contains(name reponame.Name) bool {
	return (r.After == "" || compareNames(r.After, name) < 0) && (r.Last == "" || compareNames(name, r.Last) <= 0)
}

// SelectEntries returns the part of sorted, a result of Entries.ListSorted, that is in the range.
func (r NameRange) SelectEntries(sorted []Entry) []Entry {
	sorted = sorted[sort.Search(len(sorted), func(index int) bool { return NameRange{After: r.After}.Contains(sorted[index].Name) }):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return !r.Contains(sorted[index].Name) })]
}

// Overlaps reports whether some name is in both ranges.
func (r NameRange) Overlaps(other NameRange) bool { return !r.precedes(other) && !other.precedes(r) }

func (r NameRange) precedes(other NameRange) bool {
	return r.Last != "" && other.After != "" && compareNames(r.Last, other.After) <= 0
}

// ListObjects yields the objects under root that sort among the keys of the range, and after startAfter.
func (r NameRange) ListObjects(
	ctx context.Context, store objstore.Store, root, startAfter string,
) iter.Seq2[objstore.ObjectInfo, error] {
	query := objstore.ListQuery{Prefix: root, StartAfter: startAfter}
	if r.After != "" {
		query.StartAfter = max(startAfter, getKeyAfter(root, r.After))
	}
	endKey := getKeyAfter(root, r.Last)
	return func(yield func(objstore.ObjectInfo, error) bool) {
		for info, err := range objstore.ListAll(ctx, store, query) {
			if r.Last != "" && info.Key >= endKey || !yield(info, err) {
				return
			}
		}
	}
}
