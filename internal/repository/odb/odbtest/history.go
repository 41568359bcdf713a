package odbtest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// Object is an object of a History.
type Object struct {
	Type       object.Type
	Content    []byte
	References []object.ID
	// Path groups the versions of one file or directory, which are stored as deltas.
	Path string
}

// History is an in-memory repository that gives the expected answers.
type History struct {
	Format  object.Format
	source  *rand.ChaCha8
	Random  *rand.Rand
	Objects map[object.ID]*Object
	// Commits is oldest first.
	Commits []object.ID
	Files   map[object.ID]map[string]object.ID
}

func newHistory(format object.Format, seed uint64) *History {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	return &History{
		Format: format, source: source, Random: rand.New(source),
		Objects: map[object.ID]*Object{}, Files: map[object.ID]map[string]object.ID{},
	}
}

func (h *History) AddObject(objectType object.Type, path string, content []byte, references ...object.ID) object.ID {
	id := h.Format.HashObject(objectType, content)
	if h.Objects[id] == nil {
		h.Objects[id] = &Object{objectType, content, references, path}
	}
	return id
}

func (h *History) GenerateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = h.source.Read(data)
	return data
}

func (h *History) addTree(prefix string, files map[string]object.ID) object.ID {
	entries := []object.TreeEntry{{Name: []byte("submodule"), Mode: object.ModeSubmodule, ID: h.Format.HashObject(object.TypeCommit, nil)}}
	directories := map[string]map[string]object.ID{}
	var references []object.ID
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if directory, rest, isNested := strings.Cut(path, "/"); isNested {
			if directories[directory] == nil {
				directories[directory] = map[string]object.ID{}
			}
			directories[directory][rest] = files[path]
		} else {
			entries = append(entries, object.TreeEntry{Name: []byte(path), Mode: object.ModeFile, ID: files[path]})
			references = append(references, files[path])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(directories)) {
		id := h.addTree(prefix+name+"/", directories[name])
		entries, references = append(entries, object.TreeEntry{Name: []byte(name), Mode: object.ModeTree, ID: id}), append(references, id)
	}
	slices.SortFunc(entries, object.CompareTreeEntries)
	return h.AddObject(object.TypeTree, prefix+"/", object.EncodeTree(entries), references...)
}

func (h *History) AddCommit(files map[string]object.ID, parents ...object.ID) object.ID {
	tree := h.addTree("", files)
	signature := fmt.Appendf(nil, "A <a@example.com> %d +0000", 1_700_000_000+len(h.Commits))
	content := object.EncodeCommit(object.Commit{Tree: tree, Parents: parents, Author: signature, Committer: signature, Message: []byte("m\n")})
	id := h.AddObject(object.TypeCommit, "commit", content, append([]object.ID{tree}, parents...)...)
	h.Commits, h.Files[id] = append(h.Commits, id), files
	return id
}

func (h *History) AddTag(target object.ID) object.ID {
	content := object.EncodeTag(object.Tag{Target: target, TargetType: h.Objects[target].Type, Name: []byte("v")})
	return h.AddObject(object.TypeTag, "tag", content, target)
}

// AddRootCommit adds fileCount incompressible files of fileSize bytes, three directories deep.
func (h *History) AddRootCommit(fileCount, fileSize int) object.ID {
	files := map[string]object.ID{}
	for index := range fileCount {
		path := fmt.Sprintf("d%d/d%d/d%d/f%d", index%3, index%5, index%7, index)
		files[path] = h.AddObject(object.TypeBlob, path, h.GenerateBytes(fileSize))
	}
	return h.AddCommit(files)
}

// AddEdit adds a child of parent that appends to editCount files.
func (h *History) AddEdit(parent object.ID, editCount int) object.ID {
	files := maps.Clone(h.Files[parent])
	paths := slices.Sorted(maps.Keys(files))
	for range editCount {
		path := PickRandom(h.Random, paths)
		files[path] = h.AddObject(object.TypeBlob, path, slices.Concat(h.Objects[files[path]].Content, h.GenerateBytes(20)))
	}
	return h.AddCommit(files, parent)
}

// addRandomCommit adds an edit, a merge, a revert or a directory rename.
func (h *History) addRandomCommit() object.ID {
	parent, other := PickRandom(h.Random, h.Commits[max(len(h.Commits)-4, 0):]), PickRandom(h.Random, h.Commits)
	files := maps.Clone(h.Files[parent])
	switch h.Random.IntN(8) {
	case 0:
		for _, path := range slices.Sorted(maps.Keys(h.Files[other])) {
			if h.Random.IntN(2) == 0 {
				files[path] = h.Files[other][path]
			}
		}
		return h.AddCommit(files, slices.Compact([]object.ID{parent, other})...)
	case 1:
		return h.AddCommit(h.Files[other], parent)
	case 2:
		for path, id := range h.Files[parent] {
			if rest, isFound := strings.CutPrefix(path, "d0/"); isFound {
				delete(files, path)
				files[fmt.Sprintf("moved%d/%s", len(h.Commits), rest)] = id
			}
		}
		return h.AddCommit(files, parent)
	}
	return h.AddEdit(parent, 1+h.Random.IntN(3))
}

func (h *History) GetTree(commit object.ID) object.ID { return h.Objects[commit].References[0] }

// ListReachable returns the objects that tips reach and excluded does not, breadth first.
func (h *History) ListReachable(tips []object.ID, excluded ...object.ID) (reachable []object.ID) {
	isVisited := map[object.ID]bool{}
	for _, queue := range [][]object.ID{slices.Clone(excluded), slices.Clone(tips)} {
		for reachable = nil; len(queue) > 0; queue = queue[1:] {
			if id := queue[0]; !isVisited[id] {
				isVisited[id], reachable = true, append(reachable, id)
				queue = append(queue, h.Objects[id].References...)
			}
		}
	}
	return reachable
}

// ListInCompactedOrder puts the tree of tips[0] first, as compaction does.
func (h *History) ListInCompactedOrder(tips ...object.ID) []object.ID {
	tree := h.GetTree(tips[0])
	commits := slices.Concat(tips[:1], h.Objects[tips[0]].References[1:]) // The tip and its parents.
	others := slices.DeleteFunc(h.ListReachable(tips, tree), func(id object.ID) bool { return slices.Contains(commits, id) })
	return slices.Concat(commits, h.ListReachable([]object.ID{tree}), others)
}

// PickRandom returns one of values.
func PickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// SortIDs returns a sorted copy of ids, duplicates included.
func SortIDs(ids []object.ID) []object.ID {
	return slices.SortedFunc(slices.Values(ids), object.ID.Compare)
}
