package keys

import (
	"fmt"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// The keys with which the workers of a restore from a backup record their progress.
const (
	RestoreRoot = "restore/"
	// RestorePlanKey precedes every other write of the restore, and RestoreFinishedKey follows them.
	RestorePlanKey     = RestoreRoot + "plan"
	RestoreFinishedKey = RestoreRoot + "finished"
)

// GetRestoredShardKey returns the key that records that one shard of the snapshot is restored.
func GetRestoredShardKey(shardIndex int) string {
	return fmt.Sprintf("%sshards/%x", RestoreRoot, shardIndex)
}

// GetUnreadShardKey returns the key that takes the place of that one if the backup's store has failed the reads of a blob.
func GetUnreadShardKey(shardIndex int) string { return GetRestoredShardKey(shardIndex) + ".unread" }

// GetRestoredLogKey returns the key that records that a log of an earlier format version, which gets no checkpoint, is restored.
func GetRestoredLogKey(repository reponame.Name) string {
	return GetPrefix(RestoreRoot+"logs/", repository) + "finished"
}
