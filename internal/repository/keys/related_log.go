package keys

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// RelatedLogsRoot is the prefix of the keys of RelatedSlots.
const RelatedLogsRoot = "erasures/"

// RelatedSlot records that a slot in another namespace holds an actor of the repositories of Name, or begins their history under a former name.
type RelatedSlot struct {
	Name, Log reponame.Name
	Slot      uint64
}

// GetKey returns the key of s, whose value is empty.
func (s RelatedSlot) GetKey() string {
	return fmt.Sprintf("%s%s~%x", GetPrefix(RelatedLogsRoot, s.Name), s.Log, s.Slot)
}

// ParseRelatedSlotKey is the inverse of RelatedSlot.GetKey.
func ParseRelatedSlotKey(key string) (RelatedSlot, bool) {
	name, rest, _ := splitKey(key)
	logText, slotText, _ := strings.Cut(rest, "~")
	log, _ := reponame.Parse(logText)
	slot, _ := parseNumber(slotText)
	related := RelatedSlot{Name: reponame.Name(name), Log: log, Slot: slot}
	return related, log != "" && key == related.GetKey()
}
