package keys

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// GetDiscardListKey returns the key of the DiscardList of firstSlot through lastSlot.
func GetDiscardListKey(repository reponame.Name, firstSlot, lastSlot uint64) string {
	return GetDerivedKey(repository, DiscardList, fmt.Sprintf("%x-%x", firstSlot, lastSlot))
}

// ParseDiscardListKey is the inverse of GetDiscardListKey.
func ParseDiscardListKey(key string) (firstSlot, lastSlot uint64, ok bool) {
	kind, name, isDerived := ParseDerivedKey(key)
	firstDigits, lastDigits, _ := strings.Cut(name, "-")
	firstSlot, hasFirst := parseNumber(firstDigits)
	lastSlot, hasLast := parseNumber(lastDigits)
	return firstSlot, lastSlot, isDerived && kind == DiscardList && hasFirst && hasLast && 0 < firstSlot && firstSlot <= lastSlot
}
