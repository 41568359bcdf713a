package keys

import (
	"fmt"
	"math"
	"strings"
)

// RevocationsRoot is the prefix of the revisions of the list of revoked credentials.
const RevocationsRoot = "revocations/"

// GetRevocationKey returns the key of revision. The newest revision sorts first.
func GetRevocationKey(revision uint32) string {
	return fmt.Sprintf("%s%08x", RevocationsRoot, math.MaxUint32-revision)
}

// ParseRevocationKey is the inverse of GetRevocationKey.
func ParseRevocationKey(key string) (revision uint32, ok bool) {
	inverted, _ := parseNumber(strings.TrimPrefix(key, RevocationsRoot))
	revision = math.MaxUint32 - uint32(inverted)
	return revision, key == GetRevocationKey(revision)
}
