package keys

import (
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// S3 limits the request rate per prefix, so under sustained load the uploads of a repository are
// spread over UploadShardCount prefixes. Shard 0 is the usual one. See journal/prefix-throttling.md.
const (
	UploadShardCount = 4
	shardSeparator   = "~"
)

// GetUploadsPrefix returns the prefix of the uploads of repository in shard.
func GetUploadsPrefix(repository reponame.Name, shard int) string {
	if shard == 0 {
		return GetPrefix(UploadsRoot, repository)
	}
	return UploadsRoot + string(repository) + shardSeparator + strconv.Itoa(shard) + "/"
}

// getBasePrefix returns what precedes the base in the keys of shard. It makes format version 1 ignore a
// sharded upload. Its sweeps would take the directory for an empty repository, and delete the live packs there.
func getBasePrefix(shard int) string {
	if shard == 0 {
		return ""
	}
	return "s"
}

// cutShard splits the directory of a repository into its name and its shard.
func cutShard(directory string) (repository reponame.Name, shard int) {
	name, digits, _ := strings.Cut(directory, shardSeparator)
	if len(digits) != 1 || digits[0] < '1' || digits[0] >= '0'+UploadShardCount {
		return reponame.Name(directory), 0
	}
	return reponame.Name(name), int(digits[0] - '0')
}
