// Package keys defines the keys in the bucket:
//
//	log/<repository>/checkpoints/<inverted slot>-<base slot>
//	log/<repository>/latest
//	log/<repository>/repair-<nonce>
//	log/<repository>/slots/<inverted slot>
//	cohorts/<repository>/<slot>-<digest>
//	uploads/<repository>[~<shard>]/<expiry>/<base>-<sha256>[.<manifest>].pack or .manifest
//	packs/<repository>/<base>-<sha256>.pack
//	lfs/<repository>/<created slot>/[<floor>-]<sha256>
//	derived/<repository>/<kind>/<name>
//	hints/<repository>/<kind>
//	purges/<repository>/<sha256>
//	periods/grace-<seconds>s-retention-<seconds>s
//	due/<time>/<repository>~<nonce>
//	sweeps/<time>/<inverted page index>
//	rates/<sha256>-<rate>/<kind>/<ticket>
//
// Numbers are hexadecimal. Those that order a long listing have a fixed width
// and are split by "/", because file-backed stores list in time per sibling.
package keys

import (
	"crypto/sha256"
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
	PurgesRoot  = "purges/"
)

const (
	dueTimeFormat     = "2006-01-02/15/04"
	dueNonceSeparator = "~"
)

// GetPrefix returns the prefix of the keys of repository under root.
func GetPrefix(root string, repository reponame.Name) string {
	return root + string(repository) + "/"
}

// ParseRepository returns the repository of a key or prefix under any root but DueRoot.
func ParseRepository(key string) (reponame.Name, bool) {
	directory, _, ok := splitKey(key)
	repository, _ := cutShard(directory)
	return repository, ok
}

// splitKey returns the directory of the repository of key and the part of key after its prefix.
func splitKey(key string) (directory, rest string, ok bool) {
	parts := strings.SplitN(key, "/", 4)
	if len(parts) < 4 {
		return "", "", false
	}
	return key[len(parts[0])+1 : len(key)-len(parts[3])-1], parts[3], true
}

// GetLFSPrefix returns the prefix of the Git LFS objects that are uploaded
// to the repository that was created in createdSlot.
func GetLFSPrefix(repository reponame.Name, createdSlot uint64) string {
	return fmt.Sprintf("%s%x/", GetPrefix(LFSRoot, repository), createdSlot)
}

// ParseLFSKey returns the createdSlot of a key or prefix under LFSRoot.
func ParseLFSKey(key string) (createdSlot uint64, ok bool) {
	_, rest, _ := splitKey(key)
	digits, _, _ := strings.Cut(rest, "/")
	return parseNumber(digits)
}

// IsContentKey reports whether key is that of an upload, a pack, a Git LFS object or a derived copy.
func IsContentKey(key string) bool {
	_, isUpload := ParseUploadKey(key)
	_, isPack := ParsePackKey(key)
	_, _, isDerived := ParseDerivedKey(key)
	_, isLFSObject := ParseLFSObjectKey(key)
	return isUpload || isPack || isDerived || isLFSObject
}

// GetPurgeKey returns the key of the record of an unfinished purge with the given content.
func GetPurgeKey(repository reponame.Name, content []byte) string {
	return fmt.Sprintf("%s%x", GetPrefix(PurgesRoot, repository), sha256.Sum256(content))
}

// GetDueKey returns a marker for maintenance of repository at dueAt, rounded up to a minute.
// Markers sort by time. With a random nonce, deleting a listed marker never deletes a later one.
func GetDueKey(dueAt time.Time, repository reponame.Name, nonce [8]byte) string {
	return fmt.Sprintf("%s%s/%s%s%x", DueRoot, dueAt.Add(time.Minute-1).UTC().Format(dueTimeFormat), repository, dueNonceSeparator, nonce)
}

// ParseDueKey is the inverse of GetDueKey. Markers of format version 1 have no nonce.
func ParseDueKey(key string) (dueAt time.Time, repository reponame.Name, ok bool) {
	rest, hasRoot := strings.CutPrefix(key, DueRoot)
	rest, _, _ = strings.Cut(rest, dueNonceSeparator)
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
