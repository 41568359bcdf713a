package revwalk

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// minFrontierSize and maxFrontierSize bound the weight of the changes that one pass holds.
	minFrontierSize = 64
	maxFrontierSize = 4096
	// wholeDirectoryWeight is the number of files that an added or deleted directory is expected to hold.
	wholeDirectoryWeight = 4
	// maxDirectoriesPerPage bounds the work on trees that hold only empty trees.
	maxDirectoriesPerPage = 1_000_000
)

// DiffTreesAfter returns the first count results of DiffTrees whose path is greater than after. It walks breadth first
// and keeps only the first paths of each level, so its cost follows count rather than the size of the whole difference.
func (w *Walker) DiffTreesAfter(ctx context.Context, oldTree, newTree object.ID, after string, count int) ([]Change, error) {
	page := &diffPage{treeDiffer: treeDiffer{objects: w.objects}, after: after, minPath: after}
	// A further pass is needed only if directories hold fewer files than their weight.
	for frontierSize := max(count, minFrontierSize); len(page.changes) < count; frontierSize = 2 * page.frontierSize {
		page.frontierSize, page.firstOmittedPath = min(frontierSize, maxFrontierSize), ""
		for frontier := []Change{{OldMode: object.ModeTree, OldID: oldTree, NewID: newTree}}; len(frontier) > 0 && len(page.changes) < count; {
			var err error
			if frontier, err = page.expandFrontier(ctx, frontier, count); err != nil {
				return nil, err
			}
		}
		if page.minPath = page.firstOmittedPath; page.minPath == "" {
			break
		}
	}
	return page.changes, nil
}

type diffPage struct {
	treeDiffer
	after          string
	changes        []Change
	directoryCount int
	frontierSize   int
	// spareFrontier is memory for the next level.
	spareFrontier []Change
	// The current pass covers the paths from minPath on and, unless it is empty, before firstOmittedPath.
	minPath, firstOmittedPath string
}

// expandFrontier replaces the directories in frontier, which is sorted, with their changed children.
// The files that then precede the first directory move to p.changes, until that has count members.
func (p *diffPage) expandFrontier(ctx context.Context, frontier []Change, count int) (next []Change, _ error) {
	if err := p.prefetchDirectories(ctx, frontier); err != nil {
		return nil, err
	}
	next, p.spareFrontier = p.spareFrontier[:0], frontier
	remainingWeight, isFull := p.frontierSize, false
	addChange := func(change Change) {
		switch {
		case len(p.changes) == count || remainingWeight <= 0:
			if p.firstOmittedPath, isFull = change.Path, true; change.isTree() {
				p.firstOmittedPath += "/"
			}
		case len(next) == 0 && !change.isTree():
			p.changes = appendChange(p.changes, change)
		default:
			next, remainingWeight = appendChange(next, change), remainingWeight-change.getWeight()
		}
	}
	for index := 0; index < len(frontier) && !isFull; index++ {
		if !frontier[index].isTree() {
			addChange(frontier[index])
		} else if err := p.visitChildren(ctx, frontier[index], func(child Change) bool { addChange(child); return !isFull }); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// getWeight estimates the number of files that c stands for. A long path counts as several.
func (c *Change) getWeight() int {
	weight := GetPathWeight(c.Path)
	if c.isTree() && (c.OldID.IsZero() || c.NewID.IsZero()) {
		return max(weight, wholeDirectoryWeight)
	}
	return weight
}

// visitChildren calls visit, until it returns false, for the changed children of directory from p.minPath on.
func (p *diffPage) visitChildren(ctx context.Context, directory Change, visit func(Change) bool) error {
	if p.directoryCount++; p.directoryCount > maxDirectoriesPerPage {
		return fmt.Errorf("%w: the limit is %d directories per page", ErrTooManyChanges, maxDirectoriesPerPage)
	}
	var minName string
	if rest, isInside := strings.CutPrefix(p.minPath, joinPath(directory.Path, nil)); isInside {
		minName = rest
	}
	var pathErr error
	err := p.compareTrees(ctx, directory, minName, func(change Change, name []byte) bool {
		if change.Path = joinPath(directory.Path, name); len(change.Path) > MaxPathLength {
			pathErr = ErrPathTooLong
			return false
		}
		return !change.isTree() && change.Path == p.after || visit(change)
	})
	return cmp.Or(err, pathErr)
}
