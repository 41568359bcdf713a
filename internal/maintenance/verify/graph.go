package verify

import (
	"encoding/binary"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// idPrefixSize makes an accidental collision among a billion objects less likely than 1 in 100 billion.
const idPrefixSize = 12

// objectGraph is the live objects and their references, built by parsing every object. It shares no logic with
// the lookup tables, commit graph and bitmaps that it checks. It takes 30 bytes of memory per object.
type objectGraph struct {
	// nodes is a hash table with linear probing. An empty slot has no type.
	nodes       []objectNode
	objectCount int
	// mutex guards references, which holds the lists of node indexes, 4 bytes each. Each list starts with its length.
	mutex      sync.Mutex
	references *pack.Spool
}

type objectNode struct {
	idPrefix                 [idPrefixSize]byte
	objectType               object.Type
	hasReferences, isReached bool
	referencesOffset         int64
}

// newObjectGraph returns a graph for up to maxObjectCount objects. The caller must close its references.
func newObjectGraph(maxObjectCount int, spoolDirectory string) *objectGraph {
	return &objectGraph{nodes: make([]objectNode, maxObjectCount+maxObjectCount/4+1), references: pack.NewSpool(spoolDirectory)}
}

// findSlot returns the index of the node of id, or of an empty one.
func (g *objectGraph) findSlot(id object.ID) (index uint32, isFound bool) {
	var prefix [idPrefixSize]byte
	copy(prefix[:], id.Bytes())
	for index = uint32(binary.BigEndian.Uint64(prefix[:]) % uint64(len(g.nodes))); g.nodes[index].objectType != 0; index = (index + 1) % uint32(len(g.nodes)) {
		if g.nodes[index].idPrefix == prefix {
			return index, true
		}
	}
	return index, false
}

func (g *objectGraph) addObject(id object.ID, objectType object.Type) {
	if index, isFound := g.findSlot(id); !isFound {
		g.nodes[index].objectType, g.objectCount = objectType, g.objectCount+1
		copy(g.nodes[index].idPrefix[:], id.Bytes())
	}
}

// appendReferences appends to indexes the nodes to which the one at index refers.
func (g *objectGraph) appendReferences(indexes []uint32, index uint32) ([]uint32, error) {
	const typicalListSize = 512
	node := &g.nodes[index]
	if !node.hasReferences {
		return indexes, nil
	}
	encoded := make([]byte, min(typicalListSize, g.references.Size()-node.referencesOffset))
	_, err := g.references.ReadAt(encoded, node.referencesOffset)
	size := 4 + 4*int(binary.BigEndian.Uint32(encoded))
	if err == nil && size > len(encoded) {
		encoded = make([]byte, size)
		_, err = g.references.ReadAt(encoded, node.referencesOffset)
	}
	for offset := 4; err == nil && offset < size; offset += 4 {
		indexes = append(indexes, binary.BigEndian.Uint32(encoded[offset:]))
	}
	return indexes, err
}

// peelTags returns the first object that is not a tag, starting from index.
func (g *objectGraph) peelTags(index uint32) (uint32, error) {
	for g.nodes[index].objectType == object.TypeTag {
		targets, err := g.appendReferences(nil, index)
		if err != nil {
			return 0, err
		}
		index = targets[0]
	}
	return index, nil
}

// countReachable consumes pending, the indexes of the roots. It can be called once.
func (g *objectGraph) countReachable(pending []uint32) (count int, err error) {
	for err == nil && len(pending) > 0 {
		index, remainingCount := pending[len(pending)-1], len(pending)-1
		if pending = pending[:remainingCount]; g.nodes[index].isReached {
			continue
		}
		g.nodes[index].isReached, count = true, count+1
		pending, err = g.appendReferences(pending, index)
	}
	return count, err
}

// addReferences may run concurrently for different objects.
func (g *objectGraph) addReferences(format object.Format, parsed pack.ParsedObject, onMissing func(object.ID, object.Type)) error {
	encoded := make([]byte, 4, 4+4*len(parsed.Content)/format.Size())
	err := object.VisitReferences(format, parsed.Type, parsed.Content, func(id object.ID, expectedType object.Type) error {
		if index, _ := g.findSlot(id); g.nodes[index].objectType == expectedType {
			encoded = binary.BigEndian.AppendUint32(encoded, index)
		} else {
			onMissing(id, expectedType)
		}
		return nil
	})
	index, isFound := g.findSlot(parsed.ID)
	if err != nil || !isFound {
		return err
	}
	binary.BigEndian.PutUint32(encoded, uint32(len(encoded)/4-1))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.nodes[index].hasReferences, g.nodes[index].referencesOffset = true, g.references.Size()
	_, err = g.references.Write(encoded)
	return err
}
