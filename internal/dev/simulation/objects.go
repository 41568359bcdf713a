package simulation

import (
	"fmt"
	"math/big"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
)

// objectSet is an immutable set of gitObject.index values. The zero value is empty.
type objectSet struct{ bits *big.Int }

func (s objectSet) getBits() *big.Int {
	if s.bits == nil {
		return new(big.Int)
	}
	return s.bits
}

func (s objectSet) add(added *gitObject) objectSet {
	return objectSet{new(big.Int).SetBit(s.getBits(), added.index, 1)}
}

func (s objectSet) unite(other objectSet) objectSet {
	return objectSet{new(big.Int).Or(s.getBits(), other.getBits())}
}

func (s objectSet) subtract(other objectSet) objectSet {
	return objectSet{new(big.Int).AndNot(s.getBits(), other.getBits())}
}

func (s objectSet) contains(member *gitObject) bool  { return s.getBits().Bit(member.index) == 1 }
func (s objectSet) containsAll(other objectSet) bool { return other.subtract(s).getBits().Sign() == 0 }

// gitObject is an object that a client has built.
type gitObject struct {
	index      int
	id         object.ID
	objectType object.Type
	content    []byte
	// references holds a commit's tree and then its parents, a tree's entries, or a tag's target.
	references []*gitObject
	// closure holds the object and all that it reaches.
	closure objectSet
}

func (o *gitObject) String() string { return fmt.Sprintf("%s %s", o.objectType, o.id) }

// getID returns the zero ID for nil, which stands for an absent ref.
func (o *gitObject) getID() object.ID {
	if o == nil {
		return object.ID{}
	}
	return o.id
}

// objectTable holds every object that any client has built. It is safe for concurrent use.
type objectTable struct {
	mutex   sync.Mutex
	objects []*gitObject
	byID    map[object.ID]*gitObject
	// acceptsServerObjects lets packs add the commits, trees and tags that a merge queue builds.
	acceptsServerObjects bool
}

func newObjectTable() *objectTable { return &objectTable{byID: map[object.ID]*gitObject{}} }

// findObject returns nil for an unknown ID.
func (t *objectTable) findObject(id object.ID) *gitObject {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

// getClosure returns the empty set for an unknown ID.
func (t *objectTable) getClosure(id object.ID) objectSet {
	if found := t.findObject(id); found != nil {
		return found.closure
	}
	return objectSet{}
}

func (t *objectTable) listObjects(set objectSet) []*gitObject {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var members []*gitObject
	for _, candidate := range t.objects {
		if set.contains(candidate) {
			members = append(members, candidate)
		}
	}
	return members
}

func (t *objectTable) addObject(objectType object.Type, content []byte, references ...*gitObject) *gitObject {
	id := object.SHA1.HashObject(objectType, content)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID[id] == nil {
		added := &gitObject{index: len(t.objects), id: id, objectType: objectType, content: content, references: references}
		added.closure = added.closure.add(added)
		for _, reference := range references {
			added.closure = added.closure.unite(reference.closure)
		}
		t.objects, t.byID[id] = append(t.objects, added), added
	}
	return t.byID[id]
}

var signature = []byte("Test <test@example.com> 1700000000 +0000")

func (t *objectTable) addTree(blobs []*gitObject) *gitObject {
	entries := make([]object.TreeEntry, len(blobs))
	for index, blob := range blobs {
		entries[index] = object.TreeEntry{Name: fmt.Appendf(nil, "file%d", index), Mode: object.ModeFile, ID: blob.id}
	}
	return t.addObject(object.TypeTree, object.EncodeTree(entries), blobs...)
}

func (t *objectTable) addCommit(message string, tree *gitObject, parents ...*gitObject) *gitObject {
	commit := object.Commit{Tree: tree.id, Author: signature, Committer: signature, Message: []byte(message + "\n")}
	for _, parent := range parents {
		commit.Parents = append(commit.Parents, parent.id)
	}
	return t.addObject(object.TypeCommit, object.EncodeCommit(commit), append([]*gitObject{tree}, parents...)...)
}

func (t *objectTable) addTag(message string, target *gitObject) *gitObject {
	content := fmt.Appendf(nil, "object %s\ntype %s\ntag release\ntagger %s\n\n%s\n", target.id, target.objectType, signature, message)
	return t.addObject(object.TypeTag, content, target)
}
