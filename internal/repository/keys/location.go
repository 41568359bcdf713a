package keys

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
)

// LocationRoot is the prefix of the key that names the bucket and prefix to which the other keys were written.
const LocationRoot = "location/"

// GetLocationKey returns the key, whose value is empty, for location, which is "s3://BUCKET/PREFIX".
func GetLocationKey(location string) string {
	return fmt.Sprintf("%s%x", LocationRoot, sha256.Sum256([]byte(location)))
}

// IsLocationKey reports whether GetLocationKey can return key.
func IsLocationKey(key string) bool {
	hash, err := hex.DecodeString(strings.TrimPrefix(key, LocationRoot))
	return err == nil && len(hash) == sha256.Size
}

// OriginKey names an empty object that is never overwritten, so that only a copy of it has another modification time.
const OriginKey = LocationRoot + "origin"

const originTimeKeyFormat = OriginKey + "~%x"

// GetOriginTimeKey returns the key, whose value is empty, that records the modification time of OriginKey in whole seconds.
func GetOriginTimeKey(modifiedAt time.Time) string {
	return fmt.Sprintf(originTimeKeyFormat, modifiedAt.Unix())
}

// ParseOriginTimeKey is the inverse of GetOriginTimeKey.
func ParseOriginTimeKey(key string) (modifiedAt time.Time, ok bool) {
	var seconds int64
	_, err := fmt.Sscanf(key, originTimeKeyFormat, &seconds)
	return time.Unix(seconds, 0), err == nil
}
