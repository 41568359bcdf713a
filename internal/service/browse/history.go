package browse

import (
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// filteredScanSize is the number of commits that one page examines for changes to a path.
const filteredScanSize = 1000

// HistoryQuery selects one page of a history, in the order of git log.
type HistoryQuery struct {
	Start revwalk.HistoryPosition
	// Path, if not empty, selects the commits in which it differs from every parent.
	Path  string
	Limit int
}

// ListHistory returns one page, and the Start of the next one or zero. With a
// Path, a short or empty page need not be the last.
func (r *Reader) ListHistory(ctx context.Context, query HistoryQuery) (ids []object.ID, next revwalk.HistoryPosition, err error) {
	reservedBytes := int64(revwalk.MemoryPerCommit * revwalk.MaxUnchargedCommitCount)
	maxRequestBytes := admission.ClampMemory(ctx, math.MaxInt64)
	ctx = revwalk.WithGrowthCheck(ctx, func(commitCount int) error {
		requiredBytes := revwalk.MemoryPerCommit * int64(commitCount)
		if requiredBytes <= reservedBytes {
			return nil
		}
		reservedBytes = max(requiredBytes, min(2*requiredBytes, maxRequestBytes))
		return r.reserveIfLarge(reservedBytes)
	})
	if names := SplitPath(query.Path); len(names) > 0 {
		return r.listPathHistory(ctx, query.Start, names, query.Limit)
	}
	return revwalk.NewWalker(r.objects).ListHistory(ctx, query.Start, query.Limit)
}

// VisitCommits calls visit, which must not retain its argument, for each of ids in order.
func (r *Reader) VisitCommits(ctx context.Context, ids []object.ID, visit func(*Commit)) error {
	if err := r.reserveForCommits(ctx, ids); err != nil {
		return err
	}
	var commit Commit
	return r.objects.VisitInOrder(ctx, ids, object.TypeCommit, func(index int, content []byte) (err error) {
		commit.ID = ids[index]
		commit.Commit, err = object.ParseCommit(r.state.Format, content)
		if err == nil {
			visit(&commit)
		}
		return err
	})
}

func (r *Reader) listPathHistory(ctx context.Context, start revwalk.HistoryPosition, names []string, limit int) (ids []object.ID, next revwalk.HistoryPosition, err error) {
	walker := revwalk.NewWalker(r.objects)
	scanned, next, err := walker.ListHistory(ctx, start, filteredScanSize)
	if err != nil {
		return nil, next, err
	}
	roots, err := walker.ListRootTrees(ctx, scanned)
	if err != nil {
		return nil, next, err
	}
	changes, err := r.findPathChanges(ctx, roots, names)
	if len(changes) > limit {
		_, next, err = walker.ListHistory(ctx, start, changes[limit].index)
		changes = changes[:limit]
	}
	for _, change := range changes {
		ids = append(ids, scanned[change.index])
	}
	return ids, next, err
}

// pathVersions holds what one path names in the commit at index, and then in each of its parents.
type pathVersions struct {
	index   int
	entries []Entry
}

func (v pathVersions) isUnchanged() bool {
	return slices.Contains(v.entries[1:], v.entries[0]) || len(v.entries) == 1 && v.entries[0].ID.IsZero()
}

// findPathChanges returns the members of roots whose first tree differs from all others at the
// path names. It drops a member at the first directory of that path that is unchanged.
func (r *Reader) findPathChanges(ctx context.Context, roots [][]object.ID, names []string) ([]pathVersions, error) {
	changes := make([]pathVersions, len(roots))
	for index, trees := range roots {
		changes[index] = pathVersions{index: index, entries: make([]Entry, len(trees))}
		for treeIndex, tree := range trees {
			changes[index].entries[treeIndex] = Entry{Mode: object.ModeTree, ID: tree}
		}
	}
	for _, name := range names {
		var entries []*Entry
		for _, change := range changes {
			for index := range change.entries {
				entries = append(entries, &change.entries[index])
			}
		}
		if err := r.descendEntries(ctx, entries, name); err != nil {
			return nil, err
		}
		changes = slices.DeleteFunc(changes, pathVersions.isUnchanged)
	}
	return changes, nil
}
