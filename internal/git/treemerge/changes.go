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

// deferredSubtree holds the deletions below a directory that only one side changed. Git visits these last.
type deferredSubtree struct {
	pathHash uint32
	sources  []*changedFile
}

// changedFile is the source or the destination of a possible rename.
type changedFile struct {
	version
	name      string
	directory *changedDirectory
}

// changeList holds the deleted and the added files, in the order that breaks the ties of git's rename detection.
type changeList struct {
	hasOwnAddition    [sideCount]bool
	hasCommonAddition bool
	// sources has the deletions of each side, commonSources those of both, and destinations the additions of both.
	sources                     [sideCount][]*changedFile
	commonSources, destinations []*changedFile
	subtrees                    [sideCount][]*deferredSubtree
}

func (m *merger) listChanges(ctx context.Context, roots versions) (*changeList, error) {
	changes := &changeList{}
	if err := m.collectChanges(ctx, &changedDirectory{pathHash: fnvOffsetBasis, prefixHash: fnvOffsetBasis}, roots, changes); err != nil {
		return nil, err
	}
	for side, subtrees := range changes.subtrees {
		sortInHashTableOrder(subtrees, func(subtree *deferredSubtree) uint32 { return subtree.pathHash })
		for _, subtree := range subtrees {
			changes.sources[side] = append(changes.sources[side], subtree.sources...)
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
		if err := m.collectChanges(ctx, changes.addDirectory(directory, name, directories), directories, changes); err != nil {
			return err
		}
	}
	return nil
}

func (c *changeList) addFile(directory *changedDirectory, name string, files versions) {
	isAbsent := [sideCount]bool{files.ours.isAbsent(), files.theirs.isAbsent()}
	switch {
	case files.base.isFile() && slices.Contains(isAbsent[:], true) && !slices.Contains(emptyBlobIDs, files.base.id):
		source := &changedFile{files.base, name, directory}
		for side := range sideCount {
			if isAbsent[side] && directory.subtree != nil {
				directory.subtree.sources = append(directory.subtree.sources, source)
			} else if isAbsent[side] {
				c.sources[side] = append(c.sources[side], source)
			}
		}
		if isAbsent[ourSide] && isAbsent[theirSide] {
			c.commonSources = append(c.commonSources, source)
		}
	case files.base.isFile():
	case isAbsent[ourSide] != isAbsent[theirSide]:
		c.hasOwnAddition[slices.Index(isAbsent[:], false)] = true
	case files.ours.isFile():
		c.hasCommonAddition = true
		if !slices.Contains(emptyBlobIDs, files.ours.id) {
			c.destinations = append(c.destinations, &changedFile{files.ours, name, directory})
		}
	}
}

func (c *changeList) addDirectory(parent *changedDirectory, name string, sides versions) *changedDirectory {
	pathHash := extendPathHash(parent.prefixHash, name)
	directory := &changedDirectory{pathHash, extendPathHash(pathHash, "/"), [sideCount]bool{sides.ours.isAbsent(), sides.theirs.isAbsent()}, parent.subtree}
	for side, otherSide := range [sideCount]version{sides.theirs, sides.ours} {
		if directory.subtree == nil && otherSide == sides.base {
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
