// Package protection lists the stored files that a state needs. Collection deletes none of them, a backup copies them,
// and verify and recover require them. A state names only some of them, so the list may need reads of the store.
package protection

import (
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Reader is the part of objstore.Store through which the files are read.
type Reader = attachment.Reader

// File is a stored key, or a prefix of Git LFS objects.
type File struct {
	Key string
	// Size is the minimum length of the stored object.
	Size int64
	// Pack is the live or pinned pack with which the file is protected, pinned and inherited. A ref file has its own description.
	Pack *repostate.Pack
}

// LostLists has, by the key of its owner, the error of each attachment list that is absent or damaged.
type LostLists map[string]error

// ListNamedFiles returns the files whose keys are in state. With their attachments, those are all that it protects. A key may repeat.
// Among keys whose base is below State.Floor, they never gain one that the repository could have deleted.
func ListNamedFiles(state *repostate.State) (files []File) {
	for _, pack := range append(state.ListLiveAndPinnedPacks(), state.DescribeRefFiles()...) {
		files = append(files, File{Key: pack.Key, Size: pack.Size, Pack: pack})
	}
	return files
}

// NewKeySet returns the set of the keys of files.
func NewKeySet(files []File) map[string]bool {
	keySet := make(map[string]bool, len(files))
	for _, file := range files {
		keySet[file.Key] = true
	}
	return keySet
}
