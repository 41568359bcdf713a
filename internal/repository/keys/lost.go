package keys

import (
	"fmt"
	"strings"
	"time"
)

// LostRoot holds what `packlog recover` has dropped. Each run has a prefix there, below which the keys keep their original names, without their manifests.
const LostRoot = "lost/"

// GetLostPrefix returns the prefix of the run that started at startedAt. nonce separates runs that start in the same second.
func GetLostPrefix(startedAt time.Time, nonce uint32) string {
	return fmt.Sprintf("%s%s-%08x/", LostRoot, startedAt.UTC().Format("20060102T150405Z"), nonce)
}

// GetLostKey returns the key under lostPrefix for originalKey. It omits the manifest, which the content repeats, to stay within MaxKeyLength.
func GetLostKey(lostPrefix, originalKey string) string {
	shortKey, _ := CutManifest(originalKey)
	return lostPrefix + shortKey
}

// ParseLostKey returns the original key, without its manifest, of a key under LostRoot.
func ParseLostKey(key string) (originalKey string, ok bool) {
	rest, hasRoot := strings.CutPrefix(key, LostRoot)
	_, originalKey, hasRun := strings.Cut(rest, "/")
	return originalKey, hasRoot && hasRun
}
