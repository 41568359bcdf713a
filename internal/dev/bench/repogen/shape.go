// Package repogen generates realistic git repositories and agents' pushes from a seed.
package repogen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Shape holds the parameters of a generated repository.
type Shape struct {
	// ObjectCount is a lower bound; the generator stops at the first commit that reaches it.
	ObjectCount int
	// BranchCount includes the default branch.
	BranchCount int
	TagCount    int
	FileCount   int
	// MedianFileSize is the median of a log-normal distribution, in bytes.
	MedianFileSize int
	// FilesPerDirectory and Subdirectories are means; together they set the depth of the tree.
	FilesPerDirectory int
	Subdirectories    int
	// MaxFilesPerCommit bounds the files that one commit of the history changes.
	MaxFilesPerCommit int
	// MaxEditSize bounds the bytes that one edit of the history replaces.
	MaxEditSize int
	// BinaryShare is the fraction of the files that are incompressible and never edited.
	BinaryShare float64
	// LargeFileCount is the number of text files of largeFileSize.
	LargeFileCount int
	// TopicCount, unless zero, is the number of topic branches in progress. The
	// default branch then advances only by merging them.
	TopicCount int
	// IsMonorepo adds direct commits, renames and replaced binary files to the merges of TopicCount.
	IsMonorepo bool
}

var shapes = map[string]Shape{
	"default": {
		ObjectCount: 100_000, BranchCount: 1000, TagCount: 50, FileCount: 1500, MedianFileSize: 4500,
		FilesPerDirectory: 8, Subdirectories: 5, MaxFilesPerCommit: 5, MaxEditSize: 1150,
	},
	"deep": {
		ObjectCount: 100_000, BranchCount: 1000, TagCount: 10, FileCount: 6000, MedianFileSize: 2000,
		FilesPerDirectory: 3, Subdirectories: 2, MaxFilesPerCommit: 4, MaxEditSize: 1200,
	},
	"wide": {
		ObjectCount: 100_000, BranchCount: 1000, TagCount: 500, FileCount: 3000, MedianFileSize: 2500,
		FilesPerDirectory: 300, Subdirectories: 10, MaxFilesPerCommit: 3, MaxEditSize: 400,
	},
	"binary": {
		ObjectCount: 60_000, BranchCount: 1000, TagCount: 50, FileCount: 1000, MedianFileSize: 4000,
		FilesPerDirectory: 8, Subdirectories: 5, MaxFilesPerCommit: 5, MaxEditSize: 600, BinaryShare: 0.1,
	},
	"large": {
		ObjectCount: 400_000, BranchCount: 1000, TagCount: 200, FileCount: 12_000, MedianFileSize: 6000,
		FilesPerDirectory: 10, Subdirectories: 6, MaxFilesPerCommit: 8, MaxEditSize: 2900,
	},
	"merges": {
		ObjectCount: 100_000, BranchCount: 100, TagCount: 50, FileCount: 4000, MedianFileSize: 2500,
		FilesPerDirectory: 500, Subdirectories: 4, MaxFilesPerCommit: 2, MaxEditSize: 400, LargeFileCount: 8, TopicCount: 30,
	},
	"monorepo": {
		ObjectCount: 1_000_000, BranchCount: 1000, TagCount: 200, FileCount: 50_000, MedianFileSize: 2000,
		FilesPerDirectory: 12, Subdirectories: 10, MaxFilesPerCommit: 5, MaxEditSize: 500, BinaryShare: 0.01,
		LargeFileCount: 8, TopicCount: 30, IsMonorepo: true,
	},
	"small": {
		ObjectCount: 3000, BranchCount: 10, TagCount: 3, FileCount: 250, MedianFileSize: 3500,
		FilesPerDirectory: 8, Subdirectories: 4, MaxFilesPerCommit: 5, MaxEditSize: 1600,
	},
	"tiny": {
		BranchCount: 1, FileCount: 6, MedianFileSize: 1500,
		FilesPerDirectory: 4, Subdirectories: 2, MaxFilesPerCommit: 2, MaxEditSize: 300,
	},
}

// GetShapeNames returns the names that GetShape accepts, sorted.
func GetShapeNames() []string { return slices.Sorted(maps.Keys(shapes)) }

// GetShape returns the predefined shape with the given name.
func GetShape(name string) (Shape, error) {
	shape, found := shapes[strings.ToLower(name)]
	if !found {
		return Shape{}, fmt.Errorf("unknown repository shape %q: expected one of %s",
			name, strings.Join(GetShapeNames(), ", "))
	}
	return shape, nil
}
