// Package keys defines the keys in the bucket:
//
//	log/<repository>/checkpoints/<inverted slot>-<base slot>
//	log/<repository>/latest
//	log/<repository>/slots/<inverted slot>
//	uploads/<repository>/<expiry>/<base>-<sha256>.pack, .manifest or .inline/<manifest>
//	packs/<repository>/<base>-<sha256>.pack
//	lfs/<repository>/<created slot>/<sha256>
//	due/<time>/<repository>
//	sweeps/<time>/<inverted page index>
//
// Numbers are hexadecimal. Those that order a long listing have a fixed width
// and are split by "/", because file-backed stores list in time per sibling.
package keys

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// The top-level prefixes.
const (
	LogRoot     = "log/"
	UploadsRoot = "uploads/"
	PacksRoot   = "packs/"
	LFSRoot     = "lfs/"
	DueRoot     = "due/"
)

const dueTimeFormat = "2006-01-02/15/04"

// GetPrefix returns the prefix of the keys of repository under root.
func GetPrefix(root string, repository reponame.Name) string {
	return root + string(repository) + "/"
}

// ParseRepository returns the repository of a key or prefix under any root but DueRoot.
func ParseRepository(key string) (reponame.Name, bool) {
	repository, _, ok := splitKey(key)
	return repository, ok
}

// splitKey returns the repository of key and the part of key after its prefix.
func splitKey(key string) (repository reponame.Name, rest string, ok bool) {
	parts := strings.SplitN(key, "/", 4)
	if len(parts) < 4 {
		return "", "", false
	}
	return reponame.Name(parts[1] + "/" + parts[2]), parts[3], true
}

// GetVolumePrefix returns the prefix of the Git LFS objects that are uploaded
// to the repository that was created in createdSlot.
func GetVolumePrefix(repository reponame.Name, createdSlot uint64) string {
	return fmt.Sprintf("%s%x/", GetPrefix(LFSRoot, repository), createdSlot)
}

// ParseVolumeKey returns the createdSlot of a key or prefix under LFSRoot.
func ParseVolumeKey(key string) (createdSlot uint64, ok bool) {
	_, rest, _ := splitKey(key)
	digits, _, _ := strings.Cut(rest, "/")
	return parseNumber(digits)
}

// GetDueKey returns the marker for maintenance of repository at dueAt, rounded
// up to a minute. Markers sort by time.
func GetDueKey(dueAt time.Time, repository reponame.Name) string {
	return DueRoot + dueAt.Add(time.Minute-1).UTC().Format(dueTimeFormat) + "/" + string(repository)
}

// ParseDueKey is the inverse of GetDueKey.
func ParseDueKey(key string) (dueAt time.Time, repository reponame.Name, ok bool) {
	rest, hasRoot := strings.CutPrefix(key, DueRoot)
	if !hasRoot || len(rest) <= len(dueTimeFormat) {
		return time.Time{}, "", false
	}
	dueAt, timeErr := time.Parse(dueTimeFormat, rest[:len(dueTimeFormat)])
	repository, nameErr := reponame.Parse(rest[len(dueTimeFormat):])
	return dueAt, repository, timeErr == nil && nameErr == nil
}

func parseNumber(digits string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.ReplaceAll(digits, "/", ""), 16, 64)
	return number, err == nil
}
