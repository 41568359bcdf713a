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
	roots, err := v.readRootTrees(ctx, commits)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxDiffGoroutines))
	if len(commits) > 0 && slices.Max(commits) >= v.packs.starts[1] {
		group.SetLimit(1) // Groups in different packs would displace each other's indexes.
	}
	for indexes := range slices.Chunk(rankLocations(commits), commitsPerDiffGroup) {
		group.Go(func() error {
			comparer := commitComparer{view: v, lists: make([]changeList, len(indexes)), isQueued: map[queuedTree]struct{}{}}
			for index, ranked := range indexes {
				comparer.addCommit(index, ranked.getRank(), &roots[ranked.getIndex()])
			}
			err := comparer.compareLevels(ctx)
			for index := 0; err == nil && index < len(indexes); index++ {
				err = yield(indexes[index].getIndex(), comparer.lists[index])
			}
			return err
		})
	}
	return group.Wait()
}

// rootTrees is a commit and its parents' trees. That of an absent parent is the zero ID.
type rootTrees struct {
	Commit
	parentTrees []object.ID
}

// readRootTrees finds the parents of all commits in one pass over the lookup tables.
func (v *view) readRootTrees(ctx context.Context, commits []location) ([]rootTrees, error) {
	roots, order := make([]rootTrees, len(commits)), rankLocations(commits)
	err := v.reader.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) (err error) {
		roots[order[item].getIndex()].Commit, err = v.readCommit(access, order[item].getRank())
		return err
	})
	if err != nil {
		return nil, err
	}
	var parents []object.ID
	for index := range roots {
		parents = append(parents, roots[index].Parents...)
	}
	trees := make([]object.ID, len(parents))
	err = v.visitLocations(ctx, parents, func(access *blockcache.Access, index int, at location, _ *storedpack.Row) error {
		parent, err := v.readCommit(access, at)
		trees[index] = parent.Tree
		return err
	})
	for index := range roots {
		count := len(roots[index].Parents)
		roots[index].parentTrees, trees = trees[:count], trees[count:]
	}
	return roots, err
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
	// ordinals has the pack of each commit.
	ordinals []int
	next     []treeComparison
	// isQueued keeps a tree that occurs at many paths of one commit from being read at each.
	isQueued map[queuedTree]struct{}
}

type queuedTree struct {
	commitIndex int
	tree        object.ID
}

func (c *commitComparer) addCommit(index int, at location, roots *rootTrees) {
	ordinal, _ := c.view.packs.splitLocation(at)
	c.ordinals = append(c.ordinals, ordinal)
	if absent := slices.Index(roots.parentTrees, object.ID{}); absent >= 0 {
		c.lists[index].markAbsent(roots.Parents[absent])
	} else if !slices.Contains(roots.parentTrees, roots.Tree) {
		c.queueTree(index, roots.Tree, roots.parentTrees)
	}
}

func (c *commitComparer) compareLevels(ctx context.Context) (err error) {
	for err == nil && len(c.next) > 0 {
		level := c.next
		c.next = nil
		err = c.view.reader.RunBatch(ctx, len(level), func(access *blockcache.Access, index int) error {
			return c.compareTrees(access, &level[index])
		})
	}
	return err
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

func (c *commitComparer) compareTrees(access *blockcache.Access, comparison *treeComparison) error {
	commitIndex := comparison.commitIndex
	contents, err := c.view.readTrees(access, comparison.trees, c.ordinals[commitIndex])
	if err != nil {
		return err
	}
	if absent := slices.IndexFunc(contents, func(content []byte) bool { return content == nil }); absent >= 0 {
		c.lists[commitIndex].markAbsent(comparison.trees[absent])
		return nil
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

// readTrees returns nil for an absent tree. It searches the pack at ordinal first: a push holds
// its trees and, as thin bases, the previous ones. It tries every tree before it returns ErrDeferred.
func (v *view) readTrees(access *blockcache.Access, ids []object.ID, ordinal int) (contents [][]byte, resultErr error) {
	var row storedpack.Row
	contents = make([][]byte, len(ids))
	for index := range ids {
		at, err := v.locateInPack(access, ordinal, &ids[index], &row)
		if err == nil && at == noLocation {
			at, err = v.locate(access, &ids[index], &row)
		}
		if err == nil && at != noLocation {
			contents[index], err = v.readTypedContent(access, at, object.TypeTree)
		}
		if err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return nil, err
		}
		resultErr = cmp.Or(resultErr, err)
	}
	return contents, resultErr
}
