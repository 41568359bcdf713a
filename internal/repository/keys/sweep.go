package keys

import (
	"fmt"
	"strings"
	"time"
)

// SweepsRoot is the prefix of the claims with which instances divide a sweep.
const SweepsRoot = "sweeps/"

// GetSweepPrefix returns the prefix of the claims of the sweep that starts at startAt. Sweeps sort by time.
func GetSweepPrefix(startAt time.Time) string {
	return fmt.Sprintf("%s%012x/", SweepsRoot, startAt.UnixMilli())
}

// ParseSweepPrefix is the inverse of GetSweepPrefix.
func ParseSweepPrefix(prefix string) (startAt time.Time, ok bool) {
	milliseconds, ok := parseNumber(strings.TrimPrefix(prefix, SweepsRoot))
	startAt = time.UnixMilli(int64(milliseconds))
	return startAt, ok && prefix == GetSweepPrefix(startAt)
}

// GetSweepClaimKey returns the key of the claim on one page of a sweep. Claims sort newest first.
func GetSweepClaimKey(startAt time.Time, pageIndex uint64) string {
	return fmt.Sprintf("%s%010x", GetSweepPrefix(startAt), maxSlot-pageIndex)
}

// IsSweepClaimKey reports whether GetSweepClaimKey can return key.
func IsSweepClaimKey(key string) bool {
	var startMilliseconds int64
	var invertedIndex uint64
	_, err := fmt.Sscanf(key, SweepsRoot+"%x/%x", &startMilliseconds, &invertedIndex)
	return err == nil && key == GetSweepClaimKey(time.UnixMilli(startMilliseconds), maxSlot-invertedIndex)
}
