package repoadmin

import (
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Usage divides the bytes that a repository uses, so that a sum of OwnedBytes and LFSBytes over a source and its forks counts each once.
type Usage struct {
	// OwnedBytes and SharedBytes are those of the live packs. Shared ones came from the source of a fork.
	OwnedBytes  int64 `json:"owned_bytes"`
	SharedBytes int64 `json:"shared_bytes"`
	// LFSBytes and SharedLFSBytes divide the Git LFS objects in the same way.
	LFSBytes       int64 `json:"lfs_bytes"`
	SharedLFSBytes int64 `json:"shared_lfs_bytes"`
}

// measureUsage reads nothing from the store.
func measureUsage(state *repostate.State) (usage Usage) {
	isShared := func(pack *repostate.Pack) bool { return state.ForkedFrom != "" && state.IsInherited(pack) } // A rename inherits too.
	for _, pack := range state.Packs {
		if isShared(pack) {
			usage.SharedBytes += attachment.GetStoredSize(pack)
		} else {
			usage.OwnedBytes += attachment.GetStoredSize(pack)
		}
	}
	isSharedPrefix := make(map[string]bool, len(state.LFSPrefixes))
	for _, prefix := range state.LFSPrefixes {
		isSharedPrefix[prefix.Key] = isShared(prefix)
	}
	for lfsObject := range state.LFSObjects.All() {
		if isSharedPrefix[lfsObject.GetDirectory()] {
			usage.SharedLFSBytes += lfsObject.Size
		} else {
			usage.LFSBytes += lfsObject.Size
		}
	}
	return usage
}
