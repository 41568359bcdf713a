package reach

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// commitsPerDiffGroup is the number of commits of the first pack that one goroutine compares.
	commitsPerDiffGroup = 512
	maxDiffGoroutines   = 4
	// maxComparedParents bounds the time and memory for one commit. Ignoring a parent only lengthens the change list.
	maxComparedParents = 16
)

// ChangeList covers the objects of a commit's tree that no parent's tree has.
// It is the distinct objects that none of the first maxComparedParents parents has at the
// same path, so the change lists of a history add up to all of its trees and blobs.
type ChangeList struct {
	IDs []object.ID
	// Replaced has for each of IDs a parent's object at its path, or the zero ID.
	Replaced []object.ID
	// IsIncomplete reports that the comparison needs the object absentID, which no pack has.
	IsIncomplete bool
	absentID     object.ID
}

func (l *ChangeList) markAbsent(id object.ID) { l.IsIncomplete, l.absentID = true, id }

// ComputeChanges calls yield, possibly concurrently, with the index and change list of each of commits.
func ComputeChanges(ctx context.Context, reader *packreader.Reader, commits []packlist.Location, yield func(index int, changes ChangeList) error) error {
	roots, err := readRootTrees(ctx, reader, commits)
	if err != nil {
		return err
	}
	groupSize := commitsPerDiffGroup
	if len(commits) > 0 && slices.Max(commits) >= reader.Packs.GetStart(1) {
		groupSize = len(commits) // Groups in different packs would evict each other's indexes.
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxDiffGoroutines))
	for order := range slices.Chunk(packreader.RankLocations(commits), groupSize) {
		group.Go(panicguard.Wrap(func() error {
			started := map[int]*commitComparison{}
			return reader.Blocks.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
				index := order[item].GetIndex()
				if started[index] == nil {
					started[index] = newCommitComparison(reader, commits[index], &roots[index])
				}
				if err := started[index].comparePending(access); err != nil {
					return err
				}
				defer delete(started, index)
				return yield(index, started[index].ChangeList)
			})
		}))
	}
	return group.Wait()
}

// rootTrees is a commit with its compared parents and their trees. That of an absent parent is the zero ID.
type rootTrees struct {
	packreader.Commit
	parentTrees []object.ID
}

// readRootTrees finds the parents of all commits in one pass over the lookup tables.
func readRootTrees(ctx context.Context, reader *packreader.Reader, commits []packlist.Location) ([]rootTrees, error) {
	children, err := reader.Commits.ReadAll(ctx, commits, maxComparedParents)
	if err != nil {
		return nil, err
	}
	var parentIDs []object.ID
	for index := range children {
		parentIDs = append(parentIDs, children[index].Parents...)
	}
	locations, err := reader.Commits.LocateAll(ctx, parentIDs)
	if err != nil {
		return nil, err
	}
	parents, err := reader.Commits.ReadAll(ctx, locations, maxComparedParents)
	if err != nil {
		return nil, err
	}
	roots := make([]rootTrees, len(commits))
	for index, child := range children {
		roots[index].Commit = child
		for range child.Parents {
			roots[index].parentTrees, parents = append(roots[index].parentTrees, parents[0].Tree), parents[1:]
		}
	}
	return roots, nil
}

// commitComparison computes the change list of one commit. It finishes a commit before
// the blocks around it are evicted, and resumes after each round at the trees that were deferred.
type commitComparison struct {
	ChangeList
	reader *packreader.Reader
	// ordinal is the pack of the commit.
	ordinal int
	// pending holds, for each path to compare, the commit's tree and then the parents' trees.
	pending [][]object.ID
	// isListed keeps an object that occurs at many paths from being listed or read at each.
	isListed map[object.ID]bool
}

func newCommitComparison(reader *packreader.Reader, at packlist.Location, roots *rootTrees) *commitComparison {
	ordinal, _ := reader.Packs.SplitLocation(at)
	c := &commitComparison{reader: reader, ordinal: ordinal, isListed: map[object.ID]bool{}}
	if absent := slices.Index(roots.parentTrees, object.ID{}); absent >= 0 {
		c.markAbsent(roots.Parents[absent])
	} else if !slices.Contains(roots.parentTrees, roots.Tree) {
		c.queueTree(roots.Tree, roots.parentTrees)
	}
	return c
}

func (c *commitComparison) addObject(id object.ID, replaced []object.ID) (isNew bool) {
	if c.isListed[id] {
		return false
	}
	c.isListed[id] = true
	c.IDs, c.Replaced = append(c.IDs, id), append(c.Replaced, cmp.Or(replaced...))
	return true
}

func (c *commitComparison) queueTree(tree object.ID, parentTrees []object.ID) {
	if c.addObject(tree, parentTrees) {
		c.pending = append(c.pending, append([]object.ID{tree}, parentTrees...))
	}
}

// comparePending returns ErrDeferred unless the change list is finished.
func (c *commitComparison) comparePending(access *blockcache.Access) error {
	return blockcache.DrainQueue(access, &c.pending, c.compareTrees)
}

// compareTrees holds the content of two trees at a time.
func (c *commitComparison) compareTrees(access *blockcache.Access, trees []object.ID) error {
	locations, err := loadTrees(c.reader, access, trees, c.ordinal)
	if err != nil {
		return err
	}
	if absent := slices.Index(locations, packlist.NoLocation); absent >= 0 {
		c.markAbsent(trees[absent])
		return nil
	}
	changed, err := listChangedEntries(c.reader, access, locations[0], locations[1:])
	if err != nil {
		return err
	}
	access.MarkProgress()
	for _, entry := range changed {
		if entry.isTree {
			c.queueTree(entry.id, entry.replaced)
		} else {
			c.addObject(entry.id, entry.replaced)
		}
	}
	return nil
}

// loadTrees returns NoLocation for an absent tree. It searches the pack at ordinal first: a push holds
// its trees and, as thin bases, the previous ones. It tries every tree before it returns ErrDeferred.
func loadTrees(reader *packreader.Reader, access *blockcache.Access, ids []object.ID, ordinal int) (locations []packlist.Location, resultErr error) {
	var row storedpack.Row
	locations = make([]packlist.Location, len(ids))
	for index := range ids {
		at, err := reader.Locator.LocateInPack(access, ordinal, &ids[index], &row)
		if err == nil && at == packlist.NoLocation {
			at, err = reader.Locator.Locate(access, &ids[index], &row)
		}
		if err == nil && at != packlist.NoLocation {
			err = reader.Contents.Load(access, at)
		}
		if err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return nil, err
		}
		locations[index], resultErr = at, cmp.Or(resultErr, err)
	}
	return locations, resultErr
}
