package treemerge

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// These index the arrays that have one element for each side of a merge.
const (
	ourSide = iota
	theirSide
	sideCount
)

// Git keys its hash tables by the 32-bit FNV-1 hash of a path.
const (
	fnvOffsetBasis = 2166136261
	fnvPrime       = 16777619
)

// emptyBlobIDs are the contents for which git's merge detects no rename.
var emptyBlobIDs = []object.ID{object.SHA1.HashObject(object.TypeBlob, nil), object.SHA256.HashObject(object.TypeBlob, nil)}

// changedDirectory omits its path, whose length is unbounded.
type changedDirectory struct {
	// prefixHash is the hash of the text that precedes the name in the path of an entry.
	pathHash, prefixHash uint32
	isRemoved            [sideCount]bool
	// subtree is set in and below a directory that only one side changed.
	subtree *deferredSubtree
}

// deferredSubtree holds the changes below a directory that only one side changed. Git visits these last.
type deferredSubtree struct {
	pathHash              uint32
	sources, destinations []*changedFile
}

// changedFile is the source or the destination of a possible rename.
type changedFile struct {
	version
	name      string
	directory *changedDirectory
}

// changeList holds the deleted and the added files, in the order that breaks the ties of git's rename detection.
type changeList struct {
	root *changedDirectory
	// sources has the deletions of each side, and destinations its additions. A change of both is the same pointer in both.
	sources, destinations [sideCount][]*changedFile
	commonSources         []*changedFile
	subtrees              [sideCount][]*deferredSubtree
}

func (m *merger) listChanges(ctx context.Context, roots versions) (*changeList, error) {
	changes := &changeList{root: &changedDirectory{pathHash: fnvOffsetBasis, prefixHash: fnvOffsetBasis}}
	if err := m.collectChanges(ctx, changes.root, roots, changes); err != nil {
		return nil, err
	}
	for side, subtrees := range changes.subtrees {
		sortInHashTableOrder(subtrees, func(subtree *deferredSubtree) uint32 { return subtree.pathHash })
		for _, subtree := range subtrees {
			changes.sources[side] = append(changes.sources[side], subtree.sources...)
			changes.destinations[side] = append(changes.destinations[side], subtree.destinations...)
		}
	}
	return changes, nil
}

func (m *merger) collectChanges(ctx context.Context, directory *changedDirectory, sides versions, changes *changeList) error {
	children, err := m.readChildren(ctx, sides)
	if err != nil {
		return err
	}
	for _, name := range listInTraversalOrder(children) {
		directories, files := children[name].split()
		changes.addFile(directory, name, files)
		if directories.ours == directories.base && directories.theirs == directories.base {
			continue
		}
		if err := m.collectChanges(ctx, changes.addDirectory(directory, name, children[name]), directories, changes); err != nil {
			return err
		}
	}
	return nil
}

func (c *changeList) addFile(directory *changedDirectory, name string, files versions) {
	var file *changedFile
	for side, current := range [sideCount]version{files.ours, files.theirs} {
		changed := cmp.Or(files.base, current)
		if current.isAbsent() == files.base.isAbsent() || slices.Contains(emptyBlobIDs, changed.id) {
			continue
		}
		if file == nil { // Two additions that differ are already a conflict.
			file = &changedFile{changed, name, directory}
		} else if current.isAbsent() {
			c.commonSources = append(c.commonSources, file)
		}
		sources, destinations := &c.sources[side], &c.destinations[side]
		if directory.subtree != nil {
			sources, destinations = &directory.subtree.sources, &directory.subtree.destinations
		}
		if current.isAbsent() {
			*sources = append(*sources, file)
		} else {
			*destinations = append(*destinations, file)
		}
	}
}

// addDirectory takes entries that may include files: git does not defer a directory that replaces a file which both sides deleted.
func (c *changeList) addDirectory(parent *changedDirectory, name string, entries versions) *changedDirectory {
	pathHash := extendPathHash(parent.prefixHash, name)
	directory := &changedDirectory{pathHash, extendPathHash(pathHash, "/"), [sideCount]bool{!entries.ours.isDirectory(), !entries.theirs.isDirectory()}, parent.subtree}
	for side, otherSide := range [sideCount]version{entries.theirs, entries.ours} {
		if directory.subtree == nil && otherSide == entries.base {
			directory.subtree = &deferredSubtree{pathHash: pathHash}
			c.subtrees[side] = append(c.subtrees[side], directory.subtree)
		}
	}
	return directory
}

func extendPathHash(hash uint32, suffix string) uint32 {
	for _, value := range []byte(suffix) {
		hash = hash*fnvPrime ^ uint32(value)
	}
	return hash
}

// listInTraversalOrder orders names as git's walk of three trees does: it takes the least of their first unvisited names.
func listInTraversalOrder(children map[string]versions) []string {
	var trees [3][]string
	for name, child := range children {
		for index, entry := range [...]version{child.base, child.ours, child.theirs} {
			if entry.isDirectory() {
				trees[index] = append(trees[index], name+"/")
			} else if entry.isFile() {
				trees[index] = append(trees[index], name+"\x00")
			}
		}
	}
	for _, sortKeys := range trees {
		slices.Sort(sortKeys)
	}
	names, isVisited := make([]string, 0, len(children)), map[string]bool{}
	for range children {
		firstNames := make([]string, 0, len(trees))
		for index := range trees {
			for ; len(trees[index]) > 0; trees[index] = trees[index][1:] {
				if sortKey := trees[index][0]; !isVisited[sortKey[:len(sortKey)-1]] {
					firstNames = append(firstNames, sortKey[:len(sortKey)-1])
					break
				}
			}
		}
		name := slices.Min(firstNames)
		names, isVisited[name] = append(names, name), true
	}
	return names
}

// sortInHashTableOrder changes items from the order of their insertion into one of git's hash tables to that of its iteration.
func sortInHashTableOrder[T any](items []T, getHash func(T) uint32) {
	const initialBucketCount, growthFactor, maxLoadPercent = 64, 4, 80
	for bucketCount := initialBucketCount; ; bucketCount *= growthFactor {
		maxItemCount, mask := bucketCount*maxLoadPercent/100, uint32(bucketCount-1)
		// A bucket lists its newest item first. A table that grows inserts its items again, in the order of iteration.
		inserted := items[:min(len(items), maxItemCount+1)]
		slices.Reverse(inserted)
		slices.SortStableFunc(inserted, func(a, b T) int { return cmp.Compare(getHash(a)&mask, getHash(b)&mask) })
		if len(items) <= maxItemCount {
			return
		}
	}
}
