package verify

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkObjects checks the packs, their closure, and the refs. Each stage
// runs only if the one before found nothing, since it would repeat the finding.
func (c *checker) checkObjects(ctx context.Context) error {
	objects, graph := c.Objects.OpenSnapshot(c.state, nil), &objectGraph{indexes: make(map[object.ID]uint32)}
	problemCount := len(c.report.Problems)
	entriesByPack, err := c.readIndexes(ctx, objects, graph)
	c.report.PackCount, c.report.ObjectCount = len(c.state.Packs), len(graph.nodes)
	if err != nil || len(c.report.Problems) > problemCount {
		return err
	}
	for index, stored := range c.state.Packs {
		c.reportProgress("checking pack %d of %d, with %d objects", index+1, len(c.state.Packs), stored.ObjectCount)
		if err := c.checkLivePack(ctx, stored, entriesByPack[index], graph); err != nil {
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
			group.Go(func() error { return c.checkContentHash(newKeyReader(ctx, c.Store, retained.Pack.Key)) })
		}
	}
	return group.Wait()
}

func (c *checker) readIndexes(ctx context.Context, objects *odb.Snapshot, graph *objectGraph) ([][]pack.Entry, error) {
	entriesByPack := make([][]pack.Entry, len(c.state.Packs))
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
		entriesByPack[index] = entries
	}
	return entriesByPack, nil
}

func isDamage(err error) bool {
	return errors.Is(err, odb.ErrDamaged) || errors.Is(err, odb.ErrPackMissing) || errors.Is(err, odb.ErrNotFound)
}

// checkRefs also compares the walk that serves clones with the parsed graph.
func (c *checker) checkRefs(ctx context.Context, objects *odb.Snapshot, graph *objectGraph) error {
	var roots []object.ID
	for ref := range c.state.MustViewRefs().All() {
		if c.checkRef(ref, graph) {
			roots = append(roots, ref.ID)
		}
	}
	c.report.ReachableObjectCount = graph.countReachable(roots)
	served := reach.NewSet(objects)
	switch err := served.AddHistory(ctx, roots); {
	case isDamage(err):
		c.addProblem("pack", string(c.name), "commit graph or bitmaps: %v", err)
	case err != nil:
		return err
	case served.Len() != c.report.ReachableObjectCount:
		c.addProblem("pack", keys.GetPrefix(keys.PacksRoot, c.name), "commit graph and bitmaps reach %d objects, expected %d", served.Len(), c.report.ReachableObjectCount)
	}
	return nil
}

func (c *checker) checkRef(ref repostate.Ref, graph *objectGraph) (isPresent bool) {
	index, found := graph.indexes[ref.ID]
	if !found {
		c.addProblem("ref", ref.Name, "points to %s, which is in no live pack", ref.ID)
		return false
	}
	peeledIndex, found := graph.indexes[cmp.Or(ref.Peeled, ref.ID)]
	if !found || peeledIndex != graph.peelTags(index) {
		c.addProblem("ref", ref.Name, "has the peeled value %q, to which %s does not lead", ref.Peeled, ref.ID)
	}
	return true
}

// ListObjectProblems returns the problems of the kinds pack, closure and ref that state, which need not be in the log, has.
func ListObjectProblems(ctx context.Context, name reponame.Name, state *repostate.State, options Options) ([]Problem, error) {
	c := newChecker(name, options)
	c.state = state
	err := c.checkObjects(ctx)
	return c.report.Problems, err
}
