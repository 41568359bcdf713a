package ingest

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// shardCount keeps the indexer's goroutines from contending for one lock.
	shardCount = 64
	// referencesPerObject bounds the distinct references, and so their memory,
	// by a multiple of the object count limit.
	referencesPerObject = 2
)

// objectGraph collects, while a pack is indexed, what its objects refer to.
type objectGraph struct {
	format            object.Format
	maxReferenceCount int64
	referenceCount    atomic.Int64
	remainingMemory   atomic.Int64
	shards            [shardCount]referenceShard
	trees             *treeGraph
	// malformedTrees holds the IDs of the invalid trees that may be delta bases.
	malformedTrees sync.Map
	// unadmittedTrees maps the received ones to their faults, unless onMalformedObject admits them.
	unadmittedTrees   sync.Map
	onMalformedObject func(error)
	// indexErr is not nil if the graph is incomplete, so that a repeated validation must fail again.
	indexErr error

	mutex sync.Mutex
	// parents and tagTargets describe the received commits and tags.
	parents    map[object.ID][]object.ID
	tagTargets map[object.ID]typedID
	// gitmodules and gitattributes hold the blobs that received trees name .gitmodules and .gitattributes.
	gitmodules, gitattributes map[object.ID]bool
}

// referenceShard maps referenced objects to the type that they must have.
type referenceShard struct {
	mutex sync.Mutex
	types map[object.ID]object.Type
}

type typedID struct {
	id         object.ID
	objectType object.Type
}

func newObjectGraph(request *Request, maxObjectCount int64) *objectGraph {
	return &objectGraph{
		format:            request.Format,
		onMalformedObject: request.OnMalformedObject,
		maxReferenceCount: referencesPerObject * min(maxObjectCount, math.MaxUint32), // A pack has a 32-bit count.
		trees:             newTreeGraph(request.Format),
		parents:           map[object.ID][]object.ID{},
		tagTargets:        map[object.ID]typedID{},
		gitmodules:        map[object.ID]bool{},
		gitattributes:     map[object.ID]bool{},
	}
}

// addObject validates parsed and records its references. It skips those that a
// tree shares with its delta base: they are checked as references of that base.
// It is safe for concurrent use.
func (g *objectGraph) addObject(parsed pack.ParsedObject) error {
	var parents []object.ID
	var lastReference typedID
	err := g.validateObject(parsed, func(id object.ID, expectedType object.Type) error {
		if lastReference = (typedID{id, expectedType}); expectedType == object.TypeCommit {
			if parents = append(parents, id); len(parents) > revwalk.MaxUnchargedParentCount {
				// A delta repeats any number of parents in a few bytes, and later walks and repacks hold them too.
				if err := g.chargeMemory(memoryPerItem); err != nil {
					return err
				}
			}
		}
		return g.addReference(id, expectedType)
	})
	if err != nil {
		return err
	}
	if parsed.Type == object.TypeTree {
		g.addGitattributes(parsed.Content)
		return g.chargeMemory(g.trees.addTree(originReceived, parsed.ID, parsed.Content, parsed.BaseID, parsed.BaseContent))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if parsed.Type == object.TypeCommit {
		g.parents[parsed.ID] = parents
	} else {
		g.tagTargets[parsed.ID] = lastReference
	}
	return nil
}

func (g *objectGraph) addGitmodules(id object.ID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gitmodules[id] = true
}

func (g *objectGraph) addGitattributes(tree []byte) {
	if entry := object.FindTreeEntry(g.format, tree, ".gitattributes"); isBlobEntry(entry) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.gitattributes[entry.ID] = true
	}
}

func (g *objectGraph) getShard(id object.ID) *referenceShard {
	return &g.shards[id.Bytes()[0]%shardCount]
}

func (g *objectGraph) addReference(id object.ID, expectedType object.Type) error {
	shard := g.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if knownType, isKnown := shard.types[id]; isKnown {
		if knownType != expectedType {
			return fmt.Errorf("%w: %s is referenced as a %s and as a %s", object.ErrInvalid, id, knownType, expectedType)
		}
		return nil
	}
	if g.referenceCount.Add(1) > g.maxReferenceCount {
		return &PackError{fmt.Errorf("count of referenced objects exceeds the limit of %d", g.maxReferenceCount)}
	}
	if shard.types == nil {
		shard.types = map[object.ID]object.Type{}
	}
	shard.types[id] = expectedType
	return g.chargeMemory(memoryPerReference)
}

// listExternalParents returns the parents of the commits so far that are not among them. It may repeat an ID.
func (g *objectGraph) listExternalParents() (ids []object.ID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, parents := range g.parents {
		for _, parent := range parents {
			if _, isReceived := g.parents[parent]; !isReceived {
				ids = append(ids, parent)
			}
		}
	}
	return ids
}

// takeExternalReferences checks the references that entries satisfy, and
// returns the others. It empties the set of references.
func (g *objectGraph) takeExternalReferences(entries []pack.Entry) ([]typedID, error) {
	for index := range entries {
		entry := &entries[index]
		types := g.getShard(entry.ID).types
		if expectedType, isReferenced := types[entry.ID]; isReferenced && expectedType != entry.Type {
			return nil, &PackError{newTypeError(typedID{entry.ID, expectedType}, entry.Type)}
		}
		delete(types, entry.ID)
	}
	externalCount := 0
	for index := range g.shards {
		externalCount += len(g.shards[index].types)
	}
	external := make([]typedID, 0, externalCount)
	for index := range g.shards {
		for id, expectedType := range g.shards[index].types {
			external = append(external, typedID{id, expectedType})
		}
		g.shards[index].types = nil
	}
	return external, nil
}

func newTypeError(reference typedID, actualType object.Type) error {
	return fmt.Errorf("object %s is referenced as a %s, but is a %s", reference.id, reference.objectType, actualType)
}
