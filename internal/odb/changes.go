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
	// isIncomplete reports that the comparison needs the object absentID, which no pack has.
	isIncomplete bool
	absentID     object.ID
}

func (l *changeList) markAbsent(id object.ID) { l.isIncomplete, l.absentID = true, id }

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
	// trees starts with the commit's own.
	trees []object.ID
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
	err := comparer.queueRoots(ctx, commits)
	for err == nil && len(comparer.next) > 0 {
		level := comparer.next
		comparer.next = nil
		err = comparer.compareLevel(ctx, level)
	}
	return comparer.lists, err
}

func (c *commitComparer) queueRoots(ctx context.Context, locations []location) error {
	commits := make([]Commit, len(locations))
	err := c.view.reader.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) (err error) {
		commits[index], err = c.view.readCommit(access, locations[index])
		return err
	})
	if err != nil {
		return err
	}
	var parents []object.ID
	for _, commit := range commits {
		parents = append(parents, commit.Parents...)
	}
	parentTrees := make([]object.ID, len(parents))
	err = c.view.visitLocations(ctx, parents, func(access *blockcache.Access, index int, at location, _ *storedpack.Row) error {
		parent, err := c.view.readCommit(access, at)
		parentTrees[index] = parent.Tree
		return err
	})
	if err != nil {
		return err
	}
	for index, commit := range commits {
		trees := parentTrees[:len(commit.Parents)]
		parentTrees = parentTrees[len(trees):]
		if absent := slices.Index(trees, object.ID{}); absent >= 0 {
			c.lists[index].markAbsent(commit.Parents[absent])
		} else if !slices.Contains(trees, commit.Tree) {
			c.queueTree(index, commit.Tree, trees)
		}
	}
	return nil
}

func (c *commitComparer) queueTree(commitIndex int, tree object.ID, parentTrees []object.ID) {
	key := queuedTree{commitIndex, tree}
	if _, isFound := c.isQueued[key]; !isFound {
		c.isQueued[key] = struct{}{}
		c.next = append(c.next, treeComparison{commitIndex, append([]object.ID{tree}, parentTrees...)})
		c.addChange(commitIndex, tree)
	}
}

func (c *commitComparer) addChange(commitIndex int, id object.ID) {
	c.lists[commitIndex].ids = append(c.lists[commitIndex].ids, id)
}

// compareLevel locates all trees of level before it reads any.
func (c *commitComparer) compareLevel(ctx context.Context, level []treeComparison) error {
	var ids []object.ID
	starts := make([]int, len(level))
	for index, comparison := range level {
		starts[index], ids = len(ids), append(ids, comparison.trees...)
	}
	locations, err := c.view.locateAll(ctx, ids)
	if err != nil {
		return err
	}
	return c.view.reader.RunBatch(ctx, len(level), func(access *blockcache.Access, index int) error {
		comparison := &level[index]
		trees := locations[starts[index]:][:len(comparison.trees)]
		if absent := slices.Index(trees, noLocation); absent >= 0 {
			c.lists[comparison.commitIndex].markAbsent(comparison.trees[absent])
			return nil
		}
		return c.compareTrees(access, comparison.commitIndex, trees)
	})
}

func (c *commitComparer) compareTrees(access *blockcache.Access, commitIndex int, trees []location) error {
	contents, err := c.view.readTrees(access, trees)
	if err != nil {
		return err
	}
	changed, err := listChangedEntries(c.view.packs.format, contents[0], contents[1:])
	for _, entry := range changed {
		if entry.Mode.GetType() == object.TypeTree {
			c.queueTree(commitIndex, entry.ID, entry.replaced)
		} else {
			c.addChange(commitIndex, entry.ID)
		}
	}
	return err
}

// readTrees tries every tree before it returns ErrDeferred, so that they load in one round.
func (v *view) readTrees(access *blockcache.Access, trees []location) (contents [][]byte, resultErr error) {
	contents = make([][]byte, len(trees))
	for index, at := range trees {
		var err error
		if contents[index], err = v.readTypedContent(access, at, object.TypeTree); err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return nil, err
		}
		resultErr = cmp.Or(resultErr, err)
	}
	return contents, resultErr
}
