package keys

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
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

// GetBacklogNoticeKey returns the key by which the sweep that starts at startAt reports a backlog of repository. It sorts before every claim.
func GetBacklogNoticeKey(startAt time.Time, repository reponame.Name) string {
	digest := sha256.Sum256([]byte(repository))
	return fmt.Sprintf("%s-%x", GetSweepPrefix(startAt), digest[:8])
}

var backlogNoticeSyntax = regexp.MustCompile(`^` + SweepsRoot + `[0-9a-f]{12}/-[0-9a-f]{16}$`)

// IsBacklogNoticeKey reports whether GetBacklogNoticeKey can return key.
func IsBacklogNoticeKey(key string) bool { return backlogNoticeSyntax.MatchString(key) }
