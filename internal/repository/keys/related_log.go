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
	// IsFork means that Slot has created a fork or a later name. That log is another tenant's, so an erasure only reports it.
	IsFork bool
}

const forkSuffix = "~fork"

// GetKey returns the key of s, whose value is empty.
func (s RelatedSlot) GetKey() string {
	key := fmt.Sprintf("%s%s~%x", GetPrefix(RelatedLogsRoot, s.Name), s.Log, s.Slot)
	if s.IsFork {
		return key + forkSuffix
	}
	return key
}

// ParseRelatedSlotKey is the inverse of RelatedSlot.GetKey.
func ParseRelatedSlotKey(key string) (RelatedSlot, bool) {
	name, rest, _ := splitKey(key)
	rest, isFork := strings.CutSuffix(rest, forkSuffix)
	logText, slotText, _ := strings.Cut(rest, "~")
	log, _ := reponame.Parse(logText)
	slot, _ := parseNumber(slotText)
	related := RelatedSlot{Name: reponame.Name(name), Log: log, Slot: slot, IsFork: isFork}
	return related, log != "" && key == related.GetKey()
}
