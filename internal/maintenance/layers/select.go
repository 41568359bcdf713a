package layers

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// comparisonBatchSize bounds the trees whose entries are in memory at once.
const comparisonBatchSize = 512

// maxPathLength bounds the memory of a member. Paths only order a layer, and the order of selection keeps the files of a deeper directory together.
const maxPathLength = 192

// joinPath returns the first maxPathLength bytes of parent+name.
func joinPath(parent, name string) string {
	return parent + name[:min(len(name), maxPathLength-len(parent))]
}

// section is a part of a layer. They are stored in this order.
type section uint8

const (
	sectionHistory section = iota
	sectionBlobs
	sectionTrees
)

// member is one object of a layer.
type member struct {
	id      object.ID
	section section
	// age is the number of updates of the default branch since the commit that has the object.
	age  int
	path string
	// size is the inflated size.
	size int64
	// offset and length locate the staged entry. length is 0 if the object is omitted.
	offset, length int64
}

func compareMembers(a, b member) int {
	return cmp.Or(cmp.Compare(a.section, b.section), cmp.Compare(a.age, b.age), strings.Compare(a.path, b.path))
}

// compareBlobSizes puts the smaller blobs of the layer's commit last, so that most of them are in a hint.
func compareBlobSizes(a, b member) int {
	if a.section != sectionBlobs || b.section != sectionBlobs {
		return cmp.Compare(a.section, b.section)
	}
	return cmp.Compare(b.size, a.size)
}

// comparison is two commits or two trees, of which oldID may be zero.
type comparison struct {
	newID, oldID object.ID
	age          int
	path         string
}

// selection collects the members of a layer, one directory level per batch of reads.
type selection struct {
	objects    *odb.View
	members    []member
	isSelected map[object.ID]bool
	// chargeMembers is told the number of members after each batch.
	chargeMembers func(count int) error
}

// selectMembers returns the objects of the layer of plan, in stored order.
func selectMembers(ctx context.Context, objects *odb.View, plan *Plan, chargeMembers func(count int) error) ([]member, error) {
	s := selection{objects: objects, isSelected: map[object.ID]bool{}, chargeMembers: chargeMembers}
	if err := s.addCommits(ctx, []comparison{{newID: plan.Layer.Commit, oldID: plan.Lower.Commit}}); err != nil {
		return nil, err
	}
	history := plan.listHistoryPairs()
	for index := range history {
		history[index].age = index + 1
	}
	if err := s.addCommits(ctx, history); err != nil {
		return nil, err
	}
	slices.SortStableFunc(s.members, compareMembers)
	return s.members, nil
}

func (s *selection) addCommits(ctx context.Context, level []comparison) error {
	level = slices.DeleteFunc(level, func(pair comparison) bool { return !s.addMember(pair, sectionTrees) })
	for objectType := object.TypeCommit; len(level) > 0; objectType = object.TypeTree {
		var next []comparison
		for batch := range slices.Chunk(level, comparisonBatchSize) {
			subtrees, err := s.compareBatch(ctx, batch, objectType)
			if err := cmp.Or(err, s.chargeMembers(len(s.members))); err != nil {
				return err
			}
			next = append(next, subtrees...)
		}
		level = next
	}
	return nil
}

// compareBatch adds the entries of each new object that the old one lacks, and returns the trees among them.
func (s *selection) compareBatch(ctx context.Context, batch []comparison, objectType object.Type) (subtrees []comparison, err error) {
	var ids []object.ID
	for _, pair := range batch {
		if !pair.oldID.IsZero() {
			ids = append(ids, pair.oldID)
		}
		ids = append(ids, pair.newID)
	}
	oldIDs, hasReadOld := map[string]object.ID{}, false
	err = s.objects.VisitInOrder(ctx, ids, objectType, func(_ int, content []byte) error {
		parent := batch[0]
		if hasReadOld = !hasReadOld && !parent.oldID.IsZero(); hasReadOld {
			return s.visitChildren(objectType, content, func(name string, id object.ID) { oldIDs[name] = id })
		}
		batch = batch[1:]
		defer clear(oldIDs)
		return s.visitChildren(objectType, content, func(name string, id object.ID) {
			child := comparison{newID: id, oldID: oldIDs[name], age: parent.age, path: joinPath(parent.path, name)}
			if !strings.HasSuffix(name, "/") {
				s.addMember(child, sectionBlobs)
			} else if s.addMember(child, sectionTrees) {
				subtrees = append(subtrees, child)
			}
		})
	})
	return subtrees, err
}

// visitChildren visits the tree of a commit, or the entries of a tree except submodules. Only the name of a tree ends with a slash.
func (s *selection) visitChildren(objectType object.Type, content []byte, visit func(name string, id object.ID)) error {
	format := s.objects.GetFormat()
	if objectType == object.TypeCommit {
		commit, err := object.ParseCommit(format, content)
		if err == nil {
			visit("/", commit.Tree)
		}
		return err
	}
	entries, err := object.ParseTree(format, content)
	for _, entry := range entries {
		if entryType := entry.Mode.GetType(); entryType == object.TypeTree {
			visit(string(entry.Name)+"/", entry.ID)
		} else if entryType == object.TypeBlob {
			visit(string(entry.Name)+"\x00", entry.ID)
		}
	}
	return err
}

// addMember reports whether pair.newID is a new member.
func (s *selection) addMember(pair comparison, part section) bool {
	if pair.newID == pair.oldID || s.isSelected[pair.newID] {
		return false
	}
	if pair.age > 0 {
		part = sectionHistory
	}
	s.isSelected[pair.newID], s.members = true, append(s.members, member{id: pair.newID, section: part, age: pair.age, path: pair.path})
	return true
}
