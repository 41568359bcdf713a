package verify

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkObjects checks the packs, their closure, and the refs. Each stage
// runs only if the one before found nothing, since it would repeat the finding.
func (c *checker) checkObjects(ctx context.Context) error {
	maxObjectCount := 0
	for _, stored := range c.state.Packs {
		maxObjectCount += int(stored.ObjectCount)
	}
	objects, graph := c.Objects.OpenView(c.state, nil), newObjectGraph(maxObjectCount, c.SpoolDirectory)
	defer graph.references.Close()
	problemCount := len(c.report.Problems)
	indexes, err := c.readIndexes(ctx, objects, graph)
	c.report.PackCount, c.report.ObjectCount = len(c.state.Packs), graph.objectCount
	if err != nil || len(c.report.Problems) > problemCount {
		return err
	}
	for index, stored := range c.state.Packs {
		c.reportProgress("checking pack %d of %d, with %d objects", index+1, len(c.state.Packs), stored.ObjectCount)
		earlierProblemCount := len(c.report.Problems)
		err := c.checkLivePack(ctx, stored, indexes[index], graph)
		if err == nil && len(c.report.Problems) == earlierProblemCount {
			err = c.checkAttachments(ctx, objects, stored)
		}
		if err != nil {
			return err
		}
	}
	if err := c.checkRetainedPacks(ctx); err != nil || len(c.report.Problems) > problemCount {
		return err
	}
	return c.checkRefs(ctx, objects, graph)
}

// checkRetainedPacks reads in parallel, because the forks of a busy repository pin thousands of small packs.
func (c *checker) checkRetainedPacks(ctx context.Context) error {
	const maxConcurrentPacks = 16
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPacks)
	for _, retained := range c.state.Retained {
		if !retained.Pack.IsLFSPrefix() {
			group.Go(func() error { return c.checkRetainedPack(ctx, retained.Pack) })
		}
	}
	return group.Wait()
}

func (c *checker) checkRetainedPack(ctx context.Context, retained *repostate.Pack) error {
	problem, err := c.findContentProblem(c.newKeyReader(ctx, retained.Key))
	if problem != "" {
		c.addProblem("pack", retained.Key, "%s", problem)
	} else if err == nil {
		_, err = c.checkAttachmentHashes(ctx, retained)
	}
	return err
}

// readIndexes adds the live objects to graph, and returns the index of each pack.
func (c *checker) readIndexes(ctx context.Context, objects *odb.View, graph *objectGraph) ([]packIndex, error) {
	indexes := make([]packIndex, len(c.state.Packs))
	for index, stored := range c.state.Packs {
		entries, err := objects.ReadEntries(ctx, stored)
		if isDamage(err) {
			c.addProblem("pack", stored.Key, "%v", err)
		} else if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			graph.addObject(entry.ID, entry.Type)
		}
		indexes[index] = newPackIndex(entries)
	}
	return indexes, nil
}

func isDamage(err error) bool {
	return errors.Is(err, odb.ErrDamaged) || errors.Is(err, odb.ErrPackMissing) || errors.Is(err, odb.ErrNotFound)
}

// checkRefs also compares the walk that serves clones with the parsed graph.
func (c *checker) checkRefs(ctx context.Context, objects *odb.View, graph *objectGraph) (err error) {
	var roots []object.ID
	var rootIndexes []uint32
	for ref := range c.state.MustViewRefs().All() {
		index, isFound := graph.findSlot(ref.ID)
		if !isFound {
			c.addProblem("ref", ref.Name, "points to %s, which is in no live pack", ref.ID)
			continue
		}
		peeledIndex, err := graph.peelTags(index)
		if err != nil {
			return err
		}
		if expectedIndex, _ := graph.findSlot(cmp.Or(ref.Peeled, ref.ID)); peeledIndex != expectedIndex {
			c.addProblem("ref", ref.Name, "has the peeled value %q, to which %s does not lead", ref.Peeled, ref.ID)
		}
		roots, rootIndexes = append(roots, ref.ID), append(rootIndexes, index)
	}
	if c.report.ReachableObjectCount, err = graph.countReachable(rootIndexes); err != nil {
		return err
	}
	var served *reach.Set
	err = objects.RetryOnSamePacks(ctx, func() error {
		served = reach.NewSet(objects)
		return served.AddHistory(ctx, roots)
	})
	switch {
	case isDamage(err):
		c.addProblem("pack", string(c.name), "commit graph or bitmaps: %v", err)
	case err != nil:
		return err
	case served.Len() != c.report.ReachableObjectCount:
		c.addProblem("pack", keys.GetPrefix(keys.PacksRoot, c.name), "commit graph and bitmaps reach %d objects, expected %d", served.Len(), c.report.ReachableObjectCount)
	}
	return nil
}

// ListObjectProblems returns the problems of the kinds pack, closure and ref that state, which need not be in the log, has.
func ListObjectProblems(ctx context.Context, name reponame.Name, state *repostate.State, options Options) ([]Problem, error) {
	c := newChecker(name, options)
	c.state = state
	err := c.checkObjects(ctx)
	return c.report.Problems, err
}
