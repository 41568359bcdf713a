package revwalk

import (
	"context"
	"fmt"
	"slices"
	"strings"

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
	children, err := p.compareTrees(ctx, directory)
	if err != nil {
		return err
	}
	children = slices.DeleteFunc(children, p.precedesPage)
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

// precedesPage reports whether no path of change is greater than p.after.
func (p *diffPage) precedesPage(change Change) bool {
	key := change.getSortKey()
	return key <= p.after && (!change.isTree() || !strings.HasPrefix(p.after, key))
}

// getSortKey orders siblings as the paths of the files below them are ordered.
func (c *Change) getSortKey() string {
	if c.isTree() {
		return c.Path + "/"
	}
	return c.Path
}
