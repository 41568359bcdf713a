package keys

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxSlot is the largest number of ten hexadecimal digits: 1,700 years at 20 slots a second.
const maxSlot = 1<<40 - 1

// Slots sort last, and they and checkpoints sort newest first, so that one short
// listing of a repository's log holds all its other keys and its newest slot.
const (
	checkpointsDirectory = "checkpoints/"
	latestName           = "latest"
	refTableSuffix       = ".refs"
	slotsDirectory       = "slots/"
)

// GetLatestKey returns the key of a recent full checkpoint, which a reader can request before it has listed the log.
func GetLatestKey(repository reponame.Name) string {
	return GetPrefix(LogRoot, repository) + latestName
}

// IsLatestKey reports whether key, which is under LogRoot, is a result of GetLatestKey.
func IsLatestKey(key string) bool {
	_, rest, _ := splitKey(key)
	return rest == latestName
}

// GetTailKey returns the key of the copy of the last slots, which a reader can request before it has listed the log.
func GetTailKey(repository reponame.Name) string { return GetDerivedKey(repository, LogCopy, "tail") }

// GetSlotsPrefix returns the prefix of the slots of repository.
func GetSlotsPrefix(repository reponame.Name) string {
	return GetPrefix(LogRoot, repository) + slotsDirectory
}

// GetSlotKey returns the key of slot.
func GetSlotKey(repository reponame.Name, slot uint64) string {
	inverted := maxSlot - slot
	return fmt.Sprintf("%s%08x/%02x", GetSlotsPrefix(repository), inverted>>8, inverted&0xff)
}

// ParseSlotKey is the inverse of GetSlotKey.
func ParseSlotKey(key string) (slot uint64, ok bool) {
	_, rest, _ := splitKey(key)
	digits, isSlot := strings.CutPrefix(rest, slotsDirectory)
	inverted, ok := parseNumber(digits)
	return maxSlot - inverted, isSlot && ok && len(digits) == len("ffffffff/ff") && inverted <= maxSlot
}

// Checkpoint names the state at Slot, as a difference from BaseSlot unless that is 0.
type Checkpoint struct {
	Slot     uint64
	BaseSlot uint64
}

// GetCheckpointsPrefix returns the prefix of the checkpoints of repository.
func GetCheckpointsPrefix(repository reponame.Name) string {
	return GetPrefix(LogRoot, repository) + checkpointsDirectory
}

// GetKey returns the key of the checkpoint.
func (c Checkpoint) GetKey(repository reponame.Name) string {
	return fmt.Sprintf("%s%010x-%x", GetCheckpointsPrefix(repository), maxSlot-c.Slot, c.BaseSlot)
}

// ParseCheckpointKey is the inverse of Checkpoint.GetKey.
func ParseCheckpointKey(key string) (Checkpoint, bool) {
	_, rest, _ := splitKey(key)
	name, isCheckpoint := strings.CutPrefix(rest, checkpointsDirectory)
	slotDigits, baseDigits, _ := strings.Cut(name, "-")
	inverted, slotOK := parseNumber(slotDigits)
	baseSlot, baseOK := parseNumber(baseDigits)
	checkpoint := Checkpoint{Slot: maxSlot - inverted, BaseSlot: baseSlot}
	return checkpoint, isCheckpoint && slotOK && baseOK && inverted <= maxSlot && baseSlot < checkpoint.Slot
}

// GetRefTableKey returns the key of the detached refs of the full checkpoint of slot.
func GetRefTableKey(repository reponame.Name, slot uint64) string {
	return fmt.Sprintf("%s%010x%s", GetCheckpointsPrefix(repository), maxSlot-slot, refTableSuffix)
}

// ParseRefTableKey is the inverse of GetRefTableKey.
func ParseRefTableKey(key string) (slot uint64, ok bool) {
	_, rest, _ := splitKey(key)
	name, isCheckpoint := strings.CutPrefix(rest, checkpointsDirectory)
	digits, isTable := strings.CutSuffix(name, refTableSuffix)
	inverted, ok := parseNumber(digits)
	return maxSlot - inverted, isCheckpoint && isTable && ok && inverted <= maxSlot
}
