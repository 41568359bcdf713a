package keys

import (
	"fmt"
	"time"
)

// SweepsRoot is the prefix of the claims with which instances divide a sweep.
const SweepsRoot = "sweeps/"

// GetSweepPrefix returns the prefix of the claims of the sweep that starts at startAt. Sweeps sort by time.
func GetSweepPrefix(startAt time.Time) string {
	return fmt.Sprintf("%s%012x/", SweepsRoot, startAt.UnixMilli())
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
