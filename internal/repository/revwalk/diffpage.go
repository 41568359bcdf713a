package revwalk

import (
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// siblingPrefetchCount is the number of sibling directories that DiffTreesAfter loads at once.
	siblingPrefetchCount = 64
	// maxChildBatchSize bounds the children that the walk holds of one directory. A long name counts as several.
	maxChildBatchSize = 4096
	// maxDirectoriesPerPage bounds the work on trees that hold only empty trees.
	maxDirectoriesPerPage = 1_000_000
)

// DiffTreesAfter returns the first count results of DiffTrees whose path is
// greater than after. It walks depth first, so its cost follows count rather
// than the size of the whole difference.
func (w *Walker) DiffTreesAfter(ctx context.Context, oldTree, newTree object.ID, after string, count int) ([]Change, error) {
	page := &diffPage{treeDiffer: treeDiffer{objects: w.objects}, after: after, count: count}
	root := []Change{{OldID: oldTree, NewID: newTree}}
	if err := page.prefetchDirectories(ctx, root); err != nil {
		return nil, err
	}
	err := page.addDirectory(ctx, root[0])
	return page.changes, err
}

type diffPage struct {
	treeDiffer
	after          string
	count          int
	changes        []Change
	directoryCount int
	// stack holds the children of the directories that are being added.
	stack []Change
}

func (p *diffPage) addDirectory(ctx context.Context, directory Change) error {
	if p.directoryCount++; p.directoryCount > maxDirectoriesPerPage || len(directory.Path) > maxPathLength {
		return fmt.Errorf("%w: the limits are %d directories per page and %d bytes per path", ErrTooManyChanges, maxDirectoriesPerPage, maxPathLength)
	}
	// Every level of the walk holds a batch of children. Batches grow, because each one scans the directory again.
	for offset, hasMore := 0, true; hasMore && len(p.changes) < p.count; {
		start := len(p.stack)
		var err error
		if offset, hasMore, err = p.pushChildren(ctx, directory, offset, min(siblingPrefetchCount+offset, maxChildBatchSize)); err != nil {
			return err
		}
		if err := p.addChildren(ctx, directory.Path, p.stack[start:]); err != nil {
			return err
		}
		p.stack = p.stack[:start]
	}
	return nil
}

// addChildren adds children, whose paths are relative to directoryPath, until the page is full.
func (p *diffPage) addChildren(ctx context.Context, directoryPath string, children []Change) error {
	prefix := joinPath(directoryPath, nil)
	var subdirectories []Change
	for _, child := range children {
		if child.isTree() {
			subdirectories = append(subdirectories, child)
		}
	}
	visitedCount := 0
	for _, child := range children {
		if len(p.changes) == p.count {
			break
		}
		child.Path = prefix + child.Path
		if !child.isTree() {
			p.changes = appendChange(p.changes, child)
			continue
		}
		if visitedCount%siblingPrefetchCount == 0 {
			if err := p.prefetchDirectories(ctx, subdirectories[visitedCount:min(visitedCount+siblingPrefetchCount, len(subdirectories))]); err != nil {
				return err
			}
		}
		visitedCount++
		if err := p.addDirectory(ctx, child); err != nil {
			return err
		}
	}
	return nil
}

// pushChildren adds the changed files that precede the first subdirectory, and pushes the other children on p.stack.
// It omits those in which no path is greater than p.after, and those that follow enough files to fill the page.
// It starts at the child with index offset, and stops once it has pushed batchSize.
func (p *diffPage) pushChildren(ctx context.Context, directory Change, offset, batchSize int) (nextOffset int, hasMore bool, err error) {
	var after string
	if rest, isInside := strings.CutPrefix(p.after, joinPath(directory.Path, nil)); isInside {
		after = rest
	}
	start, remainingCount := len(p.stack), p.count-len(p.changes)
	err = p.compareTrees(ctx, directory, after, func(change Change, name []byte) bool {
		if nextOffset++; nextOffset <= offset || !change.isTree() && string(name) == after {
			return true
		}
		if !change.isTree() {
			remainingCount--
		}
		if len(p.stack) == start && !change.isTree() {
			change.Path = joinPath(directory.Path, name)
			p.changes = appendChange(p.changes, change)
		} else {
			change.Path = string(name)
			p.stack = appendChange(p.stack, change)
			batchSize -= 1 + len(name)/pathLengthUnit
		}
		return remainingCount > 0 && batchSize > 0
	})
	return nextOffset, batchSize <= 0, err
}
