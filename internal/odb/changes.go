package odb

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

const (
	// commitsPerDiffGroup is the number of commits whose trees are compared level by level together.
	commitsPerDiffGroup = 512
	maxDiffGoroutines   = 4
)

// changeList covers the objects of a commit's tree that no parent's tree has.
// It is the objects that no parent has at the same path, so it is a function
// of the commit alone, and the change lists of a history add up to all of its
// trees and blobs.
type changeList struct {
	ids []object.ID
	// err wraps ErrNotFound if an object that the comparison needs is absent.
	err error
}

// computeChanges calls yield, possibly concurrently, with the index and change list of each of commits.
func (v *view) computeChanges(ctx context.Context, commits []location, yield func(index int, changes changeList) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxDiffGoroutines))
	for first := 0; first < len(commits); first += commitsPerDiffGroup {
		group.Go(func() error {
			lists, err := v.compareCommits(ctx, commits[first:min(first+commitsPerDiffGroup, len(commits))])
			for index := 0; err == nil && index < len(lists); index++ {
				err = yield(first+index, lists[index])
			}
			return err
		})
	}
	return group.Wait()
}

// treeComparison is one tree of a commit and the parents' trees at the same path.
type treeComparison struct {
	commitIndex int
	tree        object.ID
	parentTrees []object.ID
}

// commitComparer compares the trees of many commits, one directory level at a time.
type commitComparer struct {
	view  *view
	lists []changeList
	next  []treeComparison
	// isQueued keeps a tree that occurs at many paths of one commit from being read at each.
	isQueued map[queuedTree]struct{}
}

type queuedTree struct {
	commitIndex int
	tree        object.ID
}

func (v *view) compareCommits(ctx context.Context, commits []location) ([]changeList, error) {
	comparer := commitComparer{view: v, lists: make([]changeList, len(commits)), isQueued: map[queuedTree]struct{}{}}
	err := v.reader.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) error {
		return comparer.recordAbsence(index, comparer.compareRoots(access, index, commits[index]))
	})
	for err == nil && len(comparer.next) > 0 {
		level := comparer.next
		comparer.next = nil
		err = v.reader.RunBatch(ctx, len(level), func(access *blockcache.Access, index int) error {
			return comparer.recordAbsence(level[index].commitIndex, comparer.compareTrees(access, &level[index]))
		})
	}
	return comparer.lists, err
}

func (c *commitComparer) recordAbsence(commitIndex int, err error) error {
	if errors.Is(err, ErrNotFound) {
		c.lists[commitIndex].err = err
		return nil
	}
	return err
}

func (c *commitComparer) compareRoots(access *blockcache.Access, commitIndex int, at location) error {
	commit, err := c.view.readCommit(access, at)
	if err != nil {
		return err
	}
	parentTrees := make([]object.ID, len(commit.Parents))
	for index, id := range commit.Parents {
		parent, err := c.view.readCommitByID(access, id)
		if err != nil {
			return err
		}
		parentTrees[index] = parent.Tree
	}
	if !slices.Contains(parentTrees, commit.Tree) {
		c.queueTree(treeComparison{commitIndex, commit.Tree, parentTrees})
	}
	return nil
}

func (c *commitComparer) queueTree(comparison treeComparison) {
	key := queuedTree{comparison.commitIndex, comparison.tree}
	if _, isFound := c.isQueued[key]; !isFound {
		c.isQueued[key] = struct{}{}
		c.next = append(c.next, comparison)
		c.addChange(comparison.commitIndex, comparison.tree)
	}
}

func (c *commitComparer) addChange(commitIndex int, id object.ID) {
	c.lists[commitIndex].ids = append(c.lists[commitIndex].ids, id)
}

func (c *commitComparer) compareTrees(access *blockcache.Access, comparison *treeComparison) error {
	contents, err := c.view.readTrees(access, append([]object.ID{comparison.tree}, comparison.parentTrees...))
	if err != nil {
		return err
	}
	changed, err := listChangedEntries(c.view.packs.format, contents[0], contents[1:])
	for _, entry := range changed {
		if entry.Mode.GetType() == object.TypeTree {
			c.queueTree(treeComparison{comparison.commitIndex, entry.ID, entry.replaced})
		} else {
			c.addChange(comparison.commitIndex, entry.ID)
		}
	}
	return err
}

// readTrees tries every tree before it returns ErrDeferred, so that they load in one round.
func (v *view) readTrees(access *blockcache.Access, ids []object.ID) (contents [][]byte, resultErr error) {
	var row storedpack.Row
	contents = make([][]byte, len(ids))
	for index, id := range ids {
		at, err := v.requireLocation(access, id, &row)
		if err == nil {
			contents[index], err = v.readTypedContent(access, at, object.TypeTree)
		}
		if err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return nil, err
		}
		resultErr = cmp.Or(resultErr, err)
	}
	return contents, resultErr
}
