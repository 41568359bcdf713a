package ingest

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
)

// treeOrigin tells where the entries of a tree in a treeGraph came from.
type treeOrigin uint8

const (
	// originUnread is a stored tree that is known only as a subtree.
	originUnread treeOrigin = iota
	originStored
	originReceived
)

// treeGraph records which trees contain which. It keeps the subtrees of a tree
// as a difference from its delta base, so its size follows the pack's, and not the
// product of a directory's width and its version count.
type treeGraph struct {
	format object.Format

	mutex   sync.Mutex
	indexes map[object.ID]int32
	nodes   []treeNode
	// definitions is in insertion order, in which a base precedes its deltas.
	definitions []treeDefinition
	// mayHaveLFSConfig is set if a tree names a .lfsconfig. The stored trees include each replaced root with a subtree that the push keeps.
	mayHaveLFSConfig atomic.Bool
}

type treeNode struct {
	id     object.ID
	origin treeOrigin
}

// treeDefinition states that the subtrees of node are those of base with changes applied.
type treeDefinition struct {
	node, base int32
	changes    []subtreeChange
}

type subtreeChange struct{ subtree, countChange int32 }

func newTreeGraph(format object.Format) *treeGraph {
	return &treeGraph{format: format, indexes: map[object.ID]int32{}}
}

// addTree records a well-formed tree, and returns the memory that this takes.
// baseID is zero, or names a tree that was added before. It is safe for concurrent use.
func (g *treeGraph) addTree(origin treeOrigin, id object.ID, content []byte, baseID object.ID, baseContent []byte) (byteCount int64) {
	if bytes.Contains(content, []byte(" "+LFSConfigName+"\x00")) {
		g.mayHaveLFSConfig.Store(true)
	}
	if len(baseContent) > 2*len(content) { // The difference would be larger than the tree.
		baseID, baseContent = object.ID{}, nil
	}
	var changes []subtreeChange
	subtrees := make([]object.ID, 0, 8)
	object.VisitSubtreeChanges(g.format, content, baseContent, func(subtree object.ID, countChange int) {
		subtrees, changes = append(subtrees, subtree), append(changes, subtreeChange{countChange: int32(countChange)})
	})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	oldNodeCount := len(g.nodes)
	node := g.internTree(id)
	if g.nodes[node].origin != originUnread {
		return 0
	}
	g.nodes[node].origin = origin
	for index, subtree := range subtrees {
		changes[index].subtree = g.internTree(subtree)
	}
	g.definitions = append(g.definitions, treeDefinition{node: node, base: g.internTree(baseID), changes: changes})
	return int64(memoryPerSubtreeChange*cap(changes) + memoryPerTreeNode*(len(g.nodes)-oldNodeCount))
}

func (g *treeGraph) addStoredTree(id object.ID, content []byte) (byteCount int64) {
	return g.addTree(originStored, id, content, object.ID{}, nil)
}

func (g *treeGraph) internTree(id object.ID) int32 {
	index, isKnown := g.indexes[id]
	if !isKnown {
		index = int32(len(g.nodes))
		g.indexes[id], g.nodes = index, append(g.nodes, treeNode{id: id})
	}
	return index
}

// measureDepths returns, for each node, the length of the longest chain of trees
// of the given origin that contains it, up to object.MaxTreeDepth+1.
func (g *treeGraph) measureDepths(ctx context.Context, origin treeOrigin) ([]int, error) {
	depths := make([]int, len(g.nodes))
	// Each round finds the subtrees of the nodes at one depth. The weight of a definition
	// counts those nodes that derive from it, and parentCounts sums the weighted changes.
	weights, parentCounts := make([]int64, len(g.nodes)), make([]int64, len(g.nodes))
	definitions := slices.Clone(g.definitions)
	slices.Reverse(definitions)
	for depth := 0; depth <= object.MaxTreeDepth && len(definitions) > 0 && ctx.Err() == nil; depth++ {
		for _, definition := range definitions {
			if depths[definition.node] == depth && g.nodes[definition.node].origin == origin {
				weights[definition.node]++
			}
			weight := weights[definition.node]
			weights[definition.base] += weight
			for _, change := range definition.changes {
				parentCounts[change.subtree] += weight * int64(change.countChange)
			}
		}
		definitions = slices.DeleteFunc(definitions, func(definition treeDefinition) bool { return weights[definition.node] == 0 })
		for _, definition := range definitions {
			weights[definition.node] = 0
			for _, change := range definition.changes {
				if parentCounts[change.subtree] > 0 {
					depths[change.subtree], parentCounts[change.subtree] = depth+1, 0
				}
			}
		}
	}
	return depths, ctx.Err()
}

// depthAnalysis is what a treeGraph proves about object.MaxTreeDepth.
type depthAnalysis struct {
	// unproven holds, by their depth below a received tree, the stored trees that are not known at that depth below a stored one.
	unproven [][]object.ID
	// replaced holds the unread trees that no received tree contains, and that may contain an unproven one.
	replaced []object.ID
}

// analyzeDepths returns a rejection if the received trees alone exceed the limit.
func (g *treeGraph) analyzeDepths(ctx context.Context) (analysis depthAnalysis, err error) {
	receivedDepths, err := g.measureDepths(ctx, originReceived)
	if err != nil {
		return analysis, err
	}
	storedDepths, err := g.measureDepths(ctx, originStored)
	if err != nil {
		return analysis, err
	}
	for index, node := range g.nodes {
		switch depth := receivedDepths[index]; {
		case depth > object.MaxTreeDepth:
			return analysis, newTreeDepthRejection(node.id)
		case depth > storedDepths[index] && node.origin != originReceived:
			for len(analysis.unproven) <= depth {
				analysis.unproven = append(analysis.unproven, nil)
			}
			analysis.unproven[depth] = append(analysis.unproven[depth], node.id)
		}
	}
	for index, node := range g.nodes {
		if depth := storedDepths[index]; node.origin == originUnread && receivedDepths[index] == 0 && depth > 0 && depth+1 < len(analysis.unproven) {
			analysis.replaced = append(analysis.replaced, node.id)
		}
	}
	return analysis, nil
}
