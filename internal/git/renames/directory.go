package renames

import (
	"cmp"
	"slices"
	"strings"
)

// Git keys its hash tables by the 32-bit FNV-1 hash of a path.
const (
	fnvOffsetBasis = 2166136261
	fnvPrime       = 16777619
)

// Directory stands for the path of a directory, whose length is unbounded. Each path must have only one Directory.
type Directory struct {
	parent   *Directory
	name     string
	pathHash uint32
}

// NewRoot returns the root directory.
func NewRoot() *Directory { return &Directory{pathHash: fnvOffsetBasis} }

// NewChild returns the subdirectory name of d.
func (d *Directory) NewChild(name string) *Directory {
	hash := d.pathHash
	if d.parent != nil {
		hash = hash*fnvPrime ^ '/'
	}
	for _, value := range []byte(name) {
		hash = hash*fnvPrime ^ uint32(value)
	}
	return &Directory{parent: d, name: name, pathHash: hash}
}

// GetParent returns nil for the root.
func (d *Directory) GetParent() *Directory { return d.parent }

// GetPath returns the path of d from the root, which is "" for the root itself.
func (d *Directory) GetPath() string { return strings.TrimSuffix(d.JoinPath(""), "/") }

// JoinPath returns the path of the entry name of d.
func (d *Directory) JoinPath(name string) string {
	names := []string{name}
	for current := d; current.parent != nil; current = current.parent {
		names = append(names, current.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// SortInHashTableOrder changes items from the order of their insertion
// into one of git's tables of directories to that of its iteration.
func SortInHashTableOrder[T any](items []T, getDirectory func(T) *Directory) {
	const initialBucketCount, growthFactor, maxLoadPercent = 64, 4, 80
	for bucketCount := initialBucketCount; ; bucketCount *= growthFactor {
		maxItemCount, mask := bucketCount*maxLoadPercent/100, uint32(bucketCount-1)
		// A bucket lists its newest item first. A table that grows inserts its items again, in the order of iteration.
		inserted := items[:min(len(items), maxItemCount+1)]
		slices.Reverse(inserted)
		slices.SortStableFunc(inserted, func(a, b T) int {
			return cmp.Compare(getDirectory(a).pathHash&mask, getDirectory(b).pathHash&mask)
		})
		if len(items) <= maxItemCount {
			return
		}
	}
}
