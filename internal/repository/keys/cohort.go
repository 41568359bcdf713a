package keys

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// CohortsRoot holds a copy of the member list of each cohort. It is not under LogRoot, whose listing must reach the newest slot in one page.
const CohortsRoot = "cohorts/"

// GetCohortKey returns the key of the copy of the member list with digest, which slot has sealed.
func GetCohortKey(repository reponame.Name, slot uint64, digest [16]byte) string {
	return fmt.Sprintf("%s%x-%x", GetPrefix(CohortsRoot, repository), slot, digest)
}

// ParseCohortKey returns the slot of a result of GetCohortKey.
func ParseCohortKey(key string) (slot uint64, ok bool) {
	_, rest, _ := splitKey(key)
	digits, _, hasDigest := strings.Cut(rest, "-")
	slot, ok = parseNumber(digits)
	return slot, ok && hasDigest && strings.HasPrefix(key, CohortsRoot)
}
