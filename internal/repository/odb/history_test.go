package odb_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

type modelObject struct {
	objectType object.Type
	content    []byte
	references []object.ID
	// path groups the versions of one file or directory, which are stored as deltas.
	path string
}

// history is an in-memory repository that gives the expected answers.
type history struct {
	format  object.Format
	source  *rand.ChaCha8
	random  *rand.Rand
	objects map[object.ID]*modelObject
	// commits is oldest first.
	commits []object.ID
	files   map[object.ID]map[string]object.ID
}

func newHistory(format object.Format, seed uint64) *history {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	return &history{
		format: format, source: source, random: rand.New(source),
		objects: map[object.ID]*modelObject{}, files: map[object.ID]map[string]object.ID{},
	}
}

func (h *history) addObject(objectType object.Type, path string, content []byte, references ...object.ID) object.ID {
	id := h.format.HashObject(objectType, content)
	if h.objects[id] == nil {
		h.objects[id] = &modelObject{objectType, content, references, path}
	}
	return id
}

func (h *history) generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = h.source.Read(data)
	return data
}

func (h *history) addTree(prefix string, files map[string]object.ID) object.ID {
	entries := []object.TreeEntry{{Name: []byte("submodule"), Mode: object.ModeSubmodule, ID: h.format.HashObject(object.TypeCommit, nil)}}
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
	return h.addObject(object.TypeTree, prefix+"/", object.EncodeTree(entries), references...)
}

func (h *history) addCommit(files map[string]object.ID, parents ...object.ID) object.ID {
	tree := h.addTree("", files)
	signature := fmt.Appendf(nil, "A <a@example.com> %d +0000", 1_700_000_000+len(h.commits))
	content := object.EncodeCommit(object.Commit{Tree: tree, Parents: parents, Author: signature, Committer: signature, Message: []byte("m\n")})
	id := h.addObject(object.TypeCommit, "commit", content, append([]object.ID{tree}, parents...)...)
	h.commits, h.files[id] = append(h.commits, id), files
	return id
}

func (h *history) addTag(target object.ID) object.ID {
	content := object.EncodeTag(object.Tag{Target: target, TargetType: h.objects[target].objectType, Name: []byte("v")})
	return h.addObject(object.TypeTag, "tag", content, target)
}

// addRootCommit adds fileCount incompressible files of fileSize bytes, three directories deep.
func (h *history) addRootCommit(fileCount, fileSize int) object.ID {
	files := map[string]object.ID{}
	for index := range fileCount {
		path := fmt.Sprintf("d%d/d%d/d%d/f%d", index%3, index%5, index%7, index)
		files[path] = h.addObject(object.TypeBlob, path, h.generateBytes(fileSize))
	}
	return h.addCommit(files)
}

// addEdit adds a child of parent that appends to editCount files.
func (h *history) addEdit(parent object.ID, editCount int) object.ID {
	files := maps.Clone(h.files[parent])
	paths := slices.Sorted(maps.Keys(files))
	for range editCount {
		path := pickRandom(h.random, paths)
		files[path] = h.addObject(object.TypeBlob, path, slices.Concat(h.objects[files[path]].content, h.generateBytes(20)))
	}
	return h.addCommit(files, parent)
}

// addRandomCommit adds an edit, a merge, a revert or a directory rename.
func (h *history) addRandomCommit() object.ID {
	parent, other := pickRandom(h.random, h.commits[max(len(h.commits)-4, 0):]), pickRandom(h.random, h.commits)
	files := maps.Clone(h.files[parent])
	switch h.random.IntN(8) {
	case 0:
		for _, path := range slices.Sorted(maps.Keys(h.files[other])) {
			if h.random.IntN(2) == 0 {
				files[path] = h.files[other][path]
			}
		}
		return h.addCommit(files, slices.Compact([]object.ID{parent, other})...)
	case 1:
		return h.addCommit(h.files[other], parent)
	case 2:
		for path, id := range h.files[parent] {
			if rest, isFound := strings.CutPrefix(path, "d0/"); isFound {
				delete(files, path)
				files[fmt.Sprintf("moved%d/%s", len(h.commits), rest)] = id
			}
		}
		return h.addCommit(files, parent)
	}
	return h.addEdit(parent, 1+h.random.IntN(3))
}

func (h *history) getTree(commit object.ID) object.ID { return h.objects[commit].references[0] }

// listReachable returns the objects that tips reach and excluded does not, breadth first.
func (h *history) listReachable(tips []object.ID, excluded ...object.ID) (reachable []object.ID) {
	isVisited := map[object.ID]bool{}
	for _, queue := range [][]object.ID{slices.Clone(excluded), slices.Clone(tips)} {
		for reachable = nil; len(queue) > 0; queue = queue[1:] {
			if id := queue[0]; !isVisited[id] {
				isVisited[id], reachable = true, append(reachable, id)
				queue = append(queue, h.objects[id].references...)
			}
		}
	}
	return reachable
}

// listInCompactedOrder puts the tree of tips[0] first, as compaction does.
func (h *history) listInCompactedOrder(tips ...object.ID) []object.ID {
	tree := h.getTree(tips[0])
	commits := slices.Concat(tips[:1], h.objects[tips[0]].references[1:]) // The tip and its parents.
	others := slices.DeleteFunc(h.listReachable(tips, tree), func(id object.ID) bool { return slices.Contains(commits, id) })
	return slices.Concat(commits, h.listReachable([]object.ID{tree}), others)
}

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func sortIDs(ids []object.ID) []object.ID {
	return slices.SortedFunc(slices.Values(ids), object.ID.Compare)
}
