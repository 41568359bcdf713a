package revwalk

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// siblingPrefetchCount is the number of sibling directories that DiffTreesAfter loads at once.
	siblingPrefetchCount = 64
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
}

func (p *diffPage) addDirectory(ctx context.Context, directory Change) error {
	if p.directoryCount++; p.directoryCount > maxDirectoriesPerPage || len(directory.Path) > maxPathLength {
		return fmt.Errorf("%w: the limits are %d directories per page and %d bytes per path", ErrTooManyChanges, maxDirectoriesPerPage, maxPathLength)
	}
	children, err := p.compareTrees(ctx, directory, p.newChildFilter(directory))
	if err != nil {
		return err
	}
	subdirectories := slices.DeleteFunc(slices.Clone(children), func(child Change) bool { return !child.isTree() })
	visitedCount := 0
	for _, child := range children {
		if len(p.changes) == p.count {
			break
		}
		if !child.isTree() {
			p.changes = append(p.changes, child)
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

// newChildFilter drops the children of directory in which no path is greater
// than p.after, and those that follow enough files to fill the page.
func (p *diffPage) newChildFilter(directory Change) childFilter {
	sortKey, remainingCount := []byte(joinPath(directory.Path, nil)), p.count-len(p.changes)
	prefixLength := len(sortKey)
	return func(name []byte, isTree bool) bool {
		if remainingCount == 0 {
			return false
		}
		sortKey = append(sortKey[:prefixLength], name...)
		if isTree {
			sortKey = append(sortKey, '/')
			return string(sortKey) >= p.after[:min(len(sortKey), len(p.after))]
		}
		isInPage := string(sortKey) > p.after
		if isInPage {
			remainingCount--
		}
		return isInPage
	}
}
