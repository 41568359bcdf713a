package browse

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// HistoryQuery selects one page of a history, in the order of git log.
type HistoryQuery struct {
	Start revwalk.HistoryPosition
	// Path, if not empty, selects the commits that "git log -- PATH" lists.
	Path string
	// Excluded, unless zero, is a commit whose history is omitted.
	Excluded object.ID
	Limit    int
}

// ListHistory returns one page, and the Start of the next one or zero. With a
// Path, a short or empty page need not be the last.
func (r *Reader) ListHistory(ctx context.Context, query HistoryQuery) (ids []object.ID, next revwalk.HistoryPosition, err error) {
	ctx = r.withCommitBudget(ctx)
	if !query.Excluded.IsZero() {
		ids, err = revwalk.NewWalker(r.objects).ListRangeHistory(ctx, query.Start.Tip, query.Excluded, r.newPathFilter(SplitPath(query.Path)))
		if ids = ids[min(query.Start.Offset, len(ids)):]; len(ids) > query.Limit {
			ids, next = ids[:query.Limit], revwalk.HistoryPosition{Tip: query.Start.Tip, Offset: query.Start.Offset + query.Limit}
		}
		return ids, next, err
	}
	if names := SplitPath(query.Path); len(names) > 0 {
		return revwalk.NewWalker(r.objects).ListPathHistory(ctx, query.Start, r.newPathFilter(names), query.Limit)
	}
	return revwalk.NewWalker(r.objects).ListHistory(ctx, query.Start, query.Limit)
}

// withCommitBudget makes the walks of the result reserve the memory of their commits.
func (r *Reader) withCommitBudget(ctx context.Context) context.Context {
	reservedBytes := int64(revwalk.MemoryPerCommit * revwalk.MaxUnchargedCommitCount)
	return revwalk.WithGrowthCheck(ctx, func(commitCount int) error {
		requiredBytes := revwalk.MemoryPerCommit * int64(commitCount)
		if requiredBytes <= reservedBytes {
			return nil
		}
		reservedBytes = max(requiredBytes, admission.ClampMemory(ctx, 2*requiredBytes+r.retainedBytes)-r.retainedBytes)
		return r.reserveIfLarge(reservedBytes)
	})
}

func (r *Reader) newPathFilter(names []string) revwalk.PathFilter {
	return revwalk.PathFilter{Path: strings.Join(names, "/"), FindEqualParents: func(ctx context.Context, roots [][]object.ID) ([]int, error) {
		return r.findEqualParents(ctx, roots, names)
	}}
}

// VisitCommits calls visit, which must not retain its argument, for each of ids in order.
func (r *Reader) VisitCommits(ctx context.Context, ids []object.ID, visit func(*Commit)) error {
	if err := r.reserveForCommits(ctx, ids); err != nil {
		return err
	}
	var commit Commit
	return r.objects.VisitInOrder(ctx, ids, object.TypeCommit, func(index int, content []byte) (err error) {
		commit.ID = ids[index]
		commit.Commit, err = parseCommitAsUTF8(r.state.Format, content)
		if err == nil {
			visit(&commit)
		}
		return err
	})
}

// findEqualParents is the revwalk.PathFilter.FindEqualParents of the path names.
// It reads no further trees of a commit once a directory of that path equals the first parent's.
func (r *Reader) findEqualParents(ctx context.Context, roots [][]object.ID, names []string) ([]int, error) {
	versionsByCommit := make([][]Entry, len(roots))
	for index, trees := range roots {
		versionsByCommit[index] = make([]Entry, len(trees))
		for treeIndex, tree := range trees {
			if !tree.IsZero() {
				versionsByCommit[index][treeIndex] = Entry{Mode: object.ModeTree, ID: tree}
			}
		}
	}
	for _, name := range names {
		var entries []*Entry
		for _, versions := range versionsByCommit {
			for index := 0; index < len(versions) && versions[0] != versions[1]; index++ {
				entries = append(entries, &versions[index])
			}
		}
		if err := r.descendEntries(ctx, entries, name); err != nil {
			return nil, err
		}
	}
	parentIndexes := make([]int, len(roots))
	for index, versions := range versionsByCommit {
		parentIndexes[index] = slices.Index(versions[1:], versions[0])
	}
	return parentIndexes, nil
}
