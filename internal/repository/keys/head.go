package keys

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// HeadsRoot is the prefix of the head markers. Collection stores one before it deletes uploads, so a
// listing of UploadsRoot followed by one of HeadsRoot shows every change of a log. See journal/backup.md.
const HeadsRoot = "heads/"

// GetHeadKey returns the key of the empty object that records that the log has reached slot. Later slots sort
// last, so a listing that misses a deleted marker finds its successor.
// The start of the slot's hash tells apart two histories.
func GetHeadKey(repository reponame.Name, slot uint64, hashPrefix [4]byte) string {
	return fmt.Sprintf("%s%010x-%x", GetPrefix(HeadsRoot, repository), slot, hashPrefix)
}

// ParseHeadKey returns the slot of a result of GetHeadKey.
func ParseHeadKey(key string) (slot uint64, ok bool) {
	repository, name, _ := splitKey(key)
	slotDigits, hashDigits, _ := strings.Cut(name, "-")
	slot, _ = parseNumber(slotDigits)
	hashPrefix, _ := hex.DecodeString(hashDigits)
	return slot, len(hashPrefix) == 4 && key == GetHeadKey(reponame.Name(repository), slot, [4]byte(hashPrefix))
}
