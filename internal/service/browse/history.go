package browse

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// filteredScanSize is the number of commits that one page examines for changes to a path.
const filteredScanSize = 1000

// HistoryQuery selects one page of the history of Tip, in the order of git log.
type HistoryQuery struct {
	Tip object.ID
	// Path, if not empty, selects the commits in which it differs from every parent.
	Path string
	// Offset is the number of commits that earlier pages examined.
	Offset int
	Limit  int
}

// ListHistory returns one page, and the Offset of the next one or 0. With a
// Path, a short or empty page need not be the last.
func (r *Reader) ListHistory(ctx context.Context, query HistoryQuery) (commits []*Commit, nextOffset int, err error) {
	names, scanSize := SplitPath(query.Path), query.Limit
	if len(names) > 0 {
		scanSize = filteredScanSize
	}
	scanned, hasMore, err := r.scanHistory(ctx, query.Tip, query.Offset, scanSize)
	if err != nil {
		return nil, 0, err
	}
	isSelected, err := r.findChanges(ctx, scanned, names)
	if err != nil {
		return nil, 0, err
	}
	var ids []object.ID
	examinedCount := 0
	for ; examinedCount < len(scanned) && len(ids) < query.Limit; examinedCount++ {
		if isSelected[examinedCount] {
			ids = append(ids, scanned[examinedCount].ID)
		}
	}
	if hasMore || examinedCount < len(scanned) {
		nextOffset = query.Offset + examinedCount
	}
	commits, err = r.readCommits(ctx, ids)
	return commits, nextOffset, err
}

// scanHistory walks the commit graph only, so skipping offset commits reads no object of a compacted pack.
func (r *Reader) scanHistory(ctx context.Context, tip object.ID, offset, count int) (commits []*revwalk.Commit, hasMore bool, err error) {
	for commit, err := range revwalk.NewWalker(r.objects).WalkHistory(ctx, tip) {
		if err != nil || len(commits) == count {
			return commits, true, err
		}
		if offset--; offset < 0 {
			commits = append(commits, commit)
		}
	}
	return commits, false, nil
}

// findChanges reports for each of commits whether the path names differs from
// that in every parent. The empty path selects every commit.
func (r *Reader) findChanges(ctx context.Context, commits []*revwalk.Commit, names []string) ([]bool, error) {
	isChanged := slices.Repeat([]bool{true}, len(commits))
	if len(names) == 0 {
		return isChanged, nil
	}
	var roots []object.ID
	for _, commit := range commits {
		roots = append(roots, commit.Tree)
		for _, id := range commit.Parents {
			parent, err := r.objects.ReadCommit(ctx, id)
			if err != nil {
				return nil, err
			}
			roots = append(roots, parent.Tree)
		}
	}
	entries, err := r.findEntries(ctx, roots, names)
	if err != nil {
		return nil, err
	}
	for index, commit := range commits {
		own, inParents := entries[0], entries[1:1+len(commit.Parents)]
		isChanged[index] = !slices.Contains(inParents, own) && (len(inParents) > 0 || !own.ID.IsZero())
		entries = entries[1+len(inParents):]
	}
	return isChanged, nil
}

func (r *Reader) readCommits(ctx context.Context, ids []object.ID) ([]*Commit, error) {
	commits := make([]*Commit, len(ids))
	err := r.objects.Prefetch(ctx, ids)
	for index := 0; err == nil && index < len(ids); index++ {
		commits[index], err = r.readCommit(ctx, ids[index])
	}
	return commits, err
}
