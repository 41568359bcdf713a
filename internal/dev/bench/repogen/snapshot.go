package repogen

import (
	"math/rand/v2"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxSparseEntryCount bounds the files and subdirectories below the directory of a sparse checkout.
const maxSparseEntryCount = 500

// snapshotCounter counts the distinct objects of one commit and its tree while the tree changes.
type snapshotCounter struct {
	pathCounts map[object.ID]int
	counts     ObjectCounts
}

func newSnapshotCounter(root *node) *snapshotCounter {
	counter := &snapshotCounter{pathCounts: map[object.ID]int{}, counts: ObjectCounts{Full: 1, Blobless: 1}}
	counter.addPaths(root, 1)
	for _, entry := range root.walk() {
		counter.addPaths(entry, 1)
	}
	return counter
}

// addPaths changes the number of paths that hold entry, which may be nil, by delta.
func (c *snapshotCounter) addPaths(entry *node, delta int) {
	if entry == nil || entry.mode == object.ModeSubmodule {
		return
	}
	previousCount := c.pathCounts[entry.id]
	if c.pathCounts[entry.id] += delta; previousCount+delta == 0 {
		delete(c.pathCounts, entry.id)
	}
	objectDelta := min(previousCount+delta, 1) - min(previousCount, 1)
	c.counts.Full += objectDelta
	if entry.mode == object.ModeTree {
		c.counts.Blobless += objectDelta
	}
}

// replaceNode counts current and everything below it in place of previous. Either may be nil.
func (c *snapshotCounter) replaceNode(previous, current *node) {
	if previous.getID() == current.getID() {
		return
	}
	c.addPaths(previous, -1)
	c.addPaths(current, 1)
	for _, name := range listChildNames(previous, current) {
		c.replaceNode(previous.getChild(name), current.getChild(name))
	}
}

// PickSparseBlobs returns the distinct blobs of a cone-mode sparse checkout of a random
// directory: all files below it, and the files directly in each of its ancestors.
func (v Version) PickSparseBlobs(random *rand.Rand) []object.ID {
	var entries []*node
	directory := v.root
	for directory == v.root || directory.exceedsEntryCount(maxSparseEntryCount) {
		subdirectories := slices.DeleteFunc(slices.Clone(directory.children), func(child *node) bool { return child.mode != object.ModeTree })
		if len(subdirectories) == 0 {
			break
		}
		entries = append(entries, directory.children...)
		directory = subdirectories[random.IntN(len(subdirectories))]
	}
	for _, entry := range directory.walk() {
		entries = append(entries, entry)
	}
	var ids []object.ID
	for _, entry := range entries {
		if entry.mode != object.ModeTree && entry.mode != object.ModeSubmodule {
			ids = append(ids, entry.id)
		}
	}
	return slices.Compact(object.SortIDs(ids))
}

func (n *node) exceedsEntryCount(limit int) bool {
	for range n.walk() {
		if limit--; limit < 0 {
			return true
		}
	}
	return false
}
