package revwalk

import (
	"cmp"
	"context"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
)

// commitsPerYield is the number of commits, a fraction of a millisecond, after which a walk checks its context.
const commitsPerYield = 256

const (
	maxNodesPerAllocation = 128
	maxReservedNodes      = 2048
)

var errRoundLimit = errors.New("the walk exceeds its limit of sequential store reads")

// Commit is a node of the commit graph. A Walker returns one pointer per ID.
type Commit struct {
	ID object.ID
	// isRead reports that Commit and parents are set.
	isRead bool
	// index is the key of a commitTable.
	index int32
	// location is that of a copy in commitGraph.reader, or NoLocation if none is known.
	location packlist.Location
	odb.Commit
	// parents is parallel to Parents. They need not have been read.
	parents []*Commit
}

// hasGeneration reports whether the commit came from a commit graph that knows all its ancestors.
func (c *Commit) hasGeneration() bool { return c.Generation != 0 }

// commitTable holds one walk's value for each commit of a graph. The zero value is empty.
type commitTable[T any] []T

func (t *commitTable[T]) get(commit *Commit) (value T) {
	if int(commit.index) < len(*t) {
		return (*t)[commit.index]
	}
	return value
}

func (t *commitTable[T]) set(commit *Commit, value T) {
	*t = append(*t, make([]T, max(int(commit.index)+1-len(*t), 0))...)
	(*t)[commit.index] = value
}

// commitGraph reads each commit once. One that is in memory is read by itself. Only one that
// needs the store starts a batch, which also reads ahead: see journal/merge-histories.md.
type commitGraph struct {
	objects     *odb.View
	nodes       map[object.ID]*Commit
	unusedNodes []Commit
	// frontier includes the unread parents of all commits that have been read.
	frontier []*Commit
	// usedCount is the number of calls of readNode.
	usedCount int
	// roundLimit, unless 0, is the blockcache.Reader.CountRounds from which loadChains fails with errRoundLimit.
	roundLimit int
	// extraParentCount sums the parents beyond MaxUnchargedParentCount. checkedParentCount is its value at the last checkGrowth.
	extraParentCount, checkedParentCount int

	// reader is what probe, readLocations and the nodes' locations refer to.
	reader *packreader.Reader
	probe  *packreader.CommitProbe
	// readLocations holds the commits at which reading ahead stops.
	readLocations *roaring.Bitmap
}

// reserveNodes saves an empty graph from growing to count nodes step by step.
func (g *commitGraph) reserveNodes(count int) {
	if len(g.nodes) == 0 {
		g.nodes = make(map[object.ID]*Commit, min(count, maxReservedNodes))
	}
}

func (g *commitGraph) getOrAddNode(id object.ID) *Commit {
	node := g.nodes[id]
	if node == nil {
		if len(g.unusedNodes) == 0 {
			g.unusedNodes = make([]Commit, min(len(g.nodes)+1, maxNodesPerAllocation))
		}
		node, g.unusedNodes = &g.unusedNodes[0], g.unusedNodes[1:]
		node.ID, node.index, node.location = id, int32(len(g.nodes)), packlist.NoLocation
		g.nodes[id] = node
	}
	return node
}

// readNode reads the whole frontier with node, if that is not in memory.
func (g *commitGraph) readNode(ctx context.Context, node *Commit) error {
	g.usedCount++
	if g.usedCount%commitsPerYield == 0 || g.extraParentCount-g.checkedParentCount > commitsPerYield {
		admission.Yield(ctx)
		if err := cmp.Or(ctx.Err(), g.checkGrowth(ctx)); err != nil {
			return err
		}
	}
	if node.isRead || g.tryReadNode(ctx, node) {
		return nil
	}
	batch := append([]*Commit{node}, g.frontier...)
	g.frontier = nil
	return g.readNodes(ctx, batch, g.getAncestorLimit(1))
}

func (g *commitGraph) getAncestorLimit(batchSize int) int {
	return readahead.WalkProgress{UsedCount: g.usedCount, KnownCount: len(g.nodes)}.GetAncestorLimit(batchSize)
}

// readNodes reads nodes with overlapping store requests. maxExpandedCount is that of readahead.ListCommitMisses.
func (g *commitGraph) readNodes(ctx context.Context, nodes []*Commit, maxExpandedCount int) error {
	misses := readahead.ListCommitMisses(nodes, maxExpandedCount, func(node *Commit) ([]*Commit, bool) {
		if node.isRead {
			return nil, true
		}
		isRead := g.tryReadNode(ctx, node)
		if node.hasGeneration() { // Its ancestors are in the same few packs.
			return nil, true
		}
		if len(node.parents) > packreader.MaxReadAheadParentCount {
			return nil, true
		}
		return node.parents, isRead
	})
	if len(misses) == 0 {
		return nil
	}
	return g.loadChains(ctx, removeSeenIDs(getCommitIDs(misses), idSet{}))
}

// tryReadNode reports whether node was in memory.
func (g *commitGraph) tryReadNode(ctx context.Context, node *Commit) bool {
	g.setReader(ctx, g.objects.GetReader())
	commit, parentLocations, isRead := g.probe.TryRead(node.ID, node.location)
	if isRead {
		g.setCommit(node, commit)
		g.readLocations.Add(node.location)
		for index, at := range parentLocations {
			node.parents[index].location = min(node.parents[index].location, at)
		}
	}
	return isRead
}

// setReader forgets all locations if the view has moved to other packs.
func (g *commitGraph) setReader(ctx context.Context, reader *packreader.Reader) {
	if g.reader == reader {
		return
	}
	g.reader, g.probe, g.readLocations = reader, reader.Commits.NewProbe(ctx), roaring.New()
	for _, node := range g.nodes {
		node.location = packlist.NoLocation
	}
}

// loadChains reads ids in one batch, with first-parent ancestors in proportion to the commits used so far.
func (g *commitGraph) loadChains(ctx context.Context, ids []object.ID) error {
	if g.roundLimit > 0 && g.objects.GetReader().Blocks.CountRounds() >= g.roundLimit {
		return errRoundLimit
	}
	chains, err := odb.RetryWithResult(ctx, g.objects, func(reader *packreader.Reader) ([][]odb.Commit, error) {
		g.setReader(ctx, reader)
		for _, id := range ids {
			if at := g.nodes[id].location; at != packlist.NoLocation {
				reader.Commits.SetLocation(id, at)
			}
		}
		return reader.Commits.ReadChains(ctx, ids, packreader.ChainLimits{MaxAncestorCount: g.getAncestorLimit(len(ids)), Excluded: g.readLocations})
	})
	for index, chain := range chains {
		node := g.nodes[ids[index]]
		for depth, commit := range chain {
			if depth > 0 {
				node = node.parents[0]
			}
			g.setCommit(node, commit)
		}
	}
	return err
}

func (g *commitGraph) setCommit(node *Commit, commit odb.Commit) {
	if node.isRead {
		return
	}
	node.Commit, node.isRead, node.parents = commit, true, make([]*Commit, len(commit.Parents))
	g.extraParentCount += max(len(commit.Parents)-MaxUnchargedParentCount, 0)
	for index, id := range commit.Parents {
		node.parents[index] = g.getOrAddNode(id)
	}
	g.frontier = append(g.frontier, node.parents...)
}
