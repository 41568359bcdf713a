package keys

import (
	"fmt"
	"path"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// LFSKey is the parsed key of a Git LFS object.
type LFSKey struct {
	// Prefix is the result of GetLFSPrefix for Repository and CreatedSlot.
	Prefix      string
	Repository  reponame.Name
	CreatedSlot uint64
	// Base is the Git LFS floor that the uploader knew, or CreatedSlot if that is higher.
	Base uint64
	OID  string
}

// GetLFSKeyStem returns what precedes the OID in the key of an object that is uploaded under the Git LFS floor lfsFloor.
// So an object that is uploaded again after its removal has a new key, which a delayed DELETE misses.
func GetLFSKeyStem(repository reponame.Name, createdSlot, lfsFloor uint64) string {
	if lfsFloor <= createdSlot {
		return GetLFSPrefix(repository, createdSlot)
	}
	return fmt.Sprintf("%s%x-", GetLFSPrefix(repository, createdSlot), lfsFloor)
}

// ParseLFSObjectKey is the inverse of GetLFSKeyStem followed by an OID.
func ParseLFSObjectKey(key string) (parsed LFSKey, ok bool) {
	const oidLength = 64
	repository, _, _ := splitKey(key)
	parsed.Repository, parsed.OID = reponame.Name(repository), path.Base(key)
	parsed.CreatedSlot, _ = ParseLFSKey(key)
	parsed.Prefix, parsed.Base = GetLFSPrefix(parsed.Repository, parsed.CreatedSlot), parsed.CreatedSlot
	if digits, oid, hasBase := strings.Cut(parsed.OID, "-"); hasBase {
		parsed.Base, _ = parseNumber(digits)
		parsed.OID = oid
	}
	isOID := len(parsed.OID) == oidLength && strings.Trim(parsed.OID, "0123456789abcdef") == ""
	return parsed, isOID && key == GetLFSKeyStem(parsed.Repository, parsed.CreatedSlot, parsed.Base)+parsed.OID
}
