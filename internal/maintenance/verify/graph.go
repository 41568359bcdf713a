package verify

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// objectGraph is the live objects and their references, built by parsing every
// object. It shares no logic with the commit graph and bitmaps that it checks.
type objectGraph struct {
	indexes map[object.ID]uint32
	nodes   []objectNode
}

type objectNode struct {
	objectType object.Type
	references []uint32
}

func (g *objectGraph) addObject(id object.ID, objectType object.Type) {
	if _, found := g.indexes[id]; !found {
		g.indexes[id] = uint32(len(g.nodes))
		g.nodes = append(g.nodes, objectNode{objectType: objectType})
	}
}

// peelTags returns the first object that is not a tag, starting from index.
func (g *objectGraph) peelTags(index uint32) uint32 {
	for g.nodes[index].objectType == object.TypeTag {
		index = g.nodes[index].references[0]
	}
	return index
}

func (g *objectGraph) countReachable(roots []object.ID) int {
	isReached, count := make([]bool, len(g.nodes)), 0
	var pending []uint32
	reach := func(index uint32) {
		if !isReached[index] {
			isReached[index], pending = true, append(pending, index)
			count++
		}
	}
	for _, root := range roots {
		reach(g.indexes[root])
	}
	for len(pending) > 0 {
		node := g.nodes[pending[len(pending)-1]]
		pending = pending[:len(pending)-1]
		for _, reference := range node.references {
			reach(reference)
		}
	}
	return count
}

// addReferences may run concurrently for different objects.
func (g *objectGraph) addReferences(format object.Format, parsed pack.ParsedObject, onMissing func(object.ID, object.Type)) error {
	var references []uint32
	err := object.VisitReferences(format, parsed.Type, parsed.Content, func(id object.ID, expectedType object.Type) error {
		if index, found := g.indexes[id]; found && g.nodes[index].objectType == expectedType {
			references = append(references, index)
		} else {
			onMissing(id, expectedType)
		}
		return nil
	})
	if index, found := g.indexes[parsed.ID]; found {
		g.nodes[index].references = slices.Clone(references)
	}
	return err
}
