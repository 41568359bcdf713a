package keys

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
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
