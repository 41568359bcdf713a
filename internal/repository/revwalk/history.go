package revwalk

import (
	"cmp"
	"context"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

// minCachedOffset is the offset from which the order of a history is cached.
const minCachedOffset = 512

// orderGrowth is the factor by which a cached order grows. Each extension walks from the tip again.
const orderGrowth = 4

// HistoryPosition is the commit that follows the first Offset commits of the history of Tip.
type HistoryPosition struct {
	Tip    object.ID
	Offset int
}

// historyOrder is the first commits of a history.
type historyOrder struct {
	entries    []historyEntry
	isComplete bool
}

type historyEntry struct {
	id object.ID
	// isRestart reports that the rest of the order is the history of this commit.
	isRestart bool
	// isHidden reports that the walk visits the commit without listing it.
	isHidden bool
}

// historyVariant keys the historyOrder of a commit.
type historyVariant struct{ path string }

// ListHistory returns up to count commits from start on, and the position after them, which
// is zero at the end. The order is the default one of git log: always the newest commit of those
// whose child has been listed, and among equal times the one that was reached first.
//
// The next position starts from the last commit through which all the remaining history
// passes, so that its offset stays small: see journal/api-paging.md.
func (w *Walker) ListHistory(ctx context.Context, start HistoryPosition, count int) (ids []object.ID, next HistoryPosition, err error) {
	return w.listPage(ctx, start, &historySimplifier{}, count, count)
}

// listPage returns up to count of the next scanCount commits that the walk visits.
func (w *Walker) listPage(
	ctx context.Context, start HistoryPosition, simplifier *historySimplifier, count, scanCount int,
) (ids []object.ID, next HistoryPosition, err error) {
	order, err := w.findHistoryOrder(ctx, start, simplifier, start.Offset+scanCount+1)
	if err != nil {
		return nil, next, err
	}
	end := start.Offset
	for ; end < min(start.Offset+scanCount, len(order.entries)); end++ {
		if entry := order.entries[end]; !entry.isHidden {
			if len(ids) == count {
				break
			}
			ids = append(ids, entry.id)
		}
	}
	if end >= len(order.entries) {
		return ids, next, nil
	}
	for index := end; index > start.Offset; index-- {
		if entry := order.entries[index]; entry.isRestart {
			return ids, HistoryPosition{Tip: entry.id, Offset: end - index}, nil
		}
	}
	return ids, HistoryPosition{Tip: order.entries[0].id, Offset: end}, nil
}

// findHistoryOrder returns at least count commits of the history of start.Tip, or all of them.
func (w *Walker) findHistoryOrder(ctx context.Context, start HistoryPosition, simplifier *historySimplifier, count int) (historyOrder, error) {
	if start.Offset < minCachedOffset {
		return w.computeHistoryOrder(ctx, start.Tip, simplifier, count)
	}
	return odb.RetryWithResult(ctx, w.objects, func(reader *packreader.Reader) (historyOrder, error) {
		locations, err := reader.Locator.RequireAll(ctx, []object.ID{start.Tip})
		if err != nil {
			return historyOrder{}, err
		}
		key := packreader.NewDerivedKey(reader.Packs, locations[0], historyVariant{simplifier.Path})
		order, _ := packreader.GetDerived[historyOrder](reader.Derived, key)
		if order.isComplete || len(order.entries) >= count {
			return order, nil
		}
		order, err = w.computeHistoryOrder(ctx, start.Tip, simplifier, orderGrowth*count)
		if err == nil {
			reader.Derived.Set(key, order, len(simplifier.Path)+cap(order.entries)*int(unsafe.Sizeof(historyEntry{})))
		}
		return order, err
	})
}

func (w *Walker) computeHistoryOrder(ctx context.Context, tipID object.ID, simplifier *historySimplifier, count int) (order historyOrder, _ error) {
	w.graph.reserveNodes(count)
	tip, err := w.readCommit(ctx, tipID)
	if err != nil {
		return order, err
	}
	queue := newLogQueue()
	queue.pushCommit(tip)
	for hasListedRoot := false; queue.Len() > 0 && len(order.entries) < count; {
		commit := queue.popCommit()
		// Until a root is listed, each listed commit descends from a queued one. So the only queued one reaches none of them.
		isRestart := queue.Len() == 0 && !hasListedRoot
		if isRestart { // No offset counts from a skipped commit, so positions do not depend on the packs.
			if commit, err = simplifier.skipHiddenCommits(ctx, commit); err != nil {
				return order, err
			}
		}
		parents, isHidden, err := simplifier.selectParents(ctx, w, commit)
		if err != nil {
			return order, err
		}
		order.entries = append(order.entries, historyEntry{id: commit.ID, isRestart: isRestart, isHidden: isHidden})
		hasListedRoot = hasListedRoot || len(commit.parents) == 0
		if err := queue.pushUnseenCommits(ctx, &w.graph, parents); err != nil {
			return order, err
		}
	}
	order.isComplete = queue.Len() == 0
	return order, nil
}

// logQueue orders commits as git log does: the newest first, and among equal times the first to arrive.
type logQueue struct {
	commitQueue
	// arrivalNumbers start at 1.
	arrivalNumbers commitTable[int]
	arrivalCount   int
}

func newLogQueue() *logQueue {
	q := &logQueue{}
	q.compare = func(a, b *Commit) int {
		return cmp.Or(compareByTime(a, b), q.arrivalNumbers.get(b)-q.arrivalNumbers.get(a))
	}
	return q
}

func (q *logQueue) pushUnseenCommits(ctx context.Context, graph *commitGraph, commits []*Commit) error {
	for _, commit := range commits {
		if q.arrivalNumbers.get(commit) != 0 {
			continue
		}
		if err := graph.readNode(ctx, commit); err != nil {
			return err
		}
		q.arrivalCount++
		q.arrivalNumbers.set(commit, q.arrivalCount)
		q.pushCommit(commit)
	}
	return nil
}
