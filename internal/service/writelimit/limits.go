// Package writelimit defines the limits that a credential puts on writes, and makes every comparison
// with one. Its callers supply the measured values. See journal/token-limits.md.
package writelimit

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrExceeded reports a write that a limit forbids.
var ErrExceeded = errors.New("rejected by the credential's limit")

// Limits is the claim "limits" of a token. A zero field limits nothing.
type Limits struct {
	// MaxBlobSize limits the inflated bytes of a new blob.
	MaxBlobSize int64 `json:"max_blob_size,omitzero"`
	// MaxPushSize limits the compressed bytes of the objects that one write adds to the repository.
	MaxPushSize int64 `json:"max_push_size,omitzero"`
	// MaxLFSObjectSize limits the bytes of a Git LFS object. Without it, MaxBlobSize and MaxPushSize do.
	MaxLFSObjectSize int64 `json:"max_lfs_object_size,omitzero"`
	// MaxRefCount limits the refs of a repository that the credential may update.
	MaxRefCount        int64 `json:"max_refs,omitzero"`
	MaxWritesPerMinute int64 `json:"max_writes_per_minute,omitzero"`
	// DeniedPaths holds the patterns of a PathMatcher.
	DeniedPaths    []string `json:"deny_paths,omitempty"`
	DeniesCreation bool     `json:"deny_create,omitzero"`
}

// Policy is the Limits of one credential. The zero value allows every write.
type Policy struct {
	Limits
	// Subject selects the budget of MaxWritesPerMinute.
	Subject string
	// RefPatterns selects the refs that MaxRefCount counts. Empty selects all.
	RefPatterns []string
}

// IsZero reports whether l has no limit.
func (l Limits) IsZero() bool {
	patternCount := len(l.DeniedPaths)
	l.DeniedPaths = nil
	return patternCount == 0 && reflect.ValueOf(l).IsZero()
}

// Validate returns an error for a negative limit or an invalid pattern.
func (l Limits) Validate() error {
	if lowest := min(l.MaxBlobSize, l.MaxPushSize, l.MaxLFSObjectSize, l.MaxRefCount, l.MaxWritesPerMinute); lowest < 0 {
		return fmt.Errorf("invalid limit %d: expected a positive integer", lowest)
	}
	return validatePathPatterns(l.DeniedPaths)
}

func newError(limitName, format string, arguments ...any) error {
	return fmt.Errorf("%w %s: %s", ErrExceeded, limitName, fmt.Sprintf(format, arguments...))
}

func checkSize(limitName string, limit int64, description string, size int64) error {
	if limit == 0 || size <= limit {
		return nil
	}
	return newError(limitName, "%s has %d bytes, and at most %d are allowed", description, size, limit)
}

// CheckBlobSize checks a new blob, which description names in the error.
func (l Limits) CheckBlobSize(description string, size int64) error {
	return checkSize("max-blob-size", l.MaxBlobSize, description, size)
}

// CheckPushSize checks the size of a pack of the objects of one write that the repository lacks.
func (l Limits) CheckPushSize(size int64) error {
	return checkSize("max-push-size", l.MaxPushSize, "the pack of the new objects", size)
}

// LimitLFSObjectSize returns the largest size up to serverLimit that CheckLFSObjectSize allows.
func (l Limits) LimitLFSObjectSize(serverLimit int64) int64 {
	_, limit := l.selectLFSLimit()
	return min(serverLimit, cmp.Or(limit, serverLimit))
}

// CheckLFSObjectSize checks the Git LFS object oid.
func (l Limits) CheckLFSObjectSize(oid string, size int64) error {
	limitName, limit := l.selectLFSLimit()
	return checkSize(limitName, limit, "Git LFS object "+oid, size)
}

func (l Limits) selectLFSLimit() (name string, limit int64) {
	switch {
	case l.MaxLFSObjectSize != 0:
		return "max-lfs-object-size", l.MaxLFSObjectSize
	case l.MaxBlobSize != 0 && (l.MaxPushSize == 0 || l.MaxBlobSize <= l.MaxPushSize):
		return "max-blob-size", l.MaxBlobSize
	default:
		return "max-push-size", l.MaxPushSize
	}
}

// GetRefQuota returns MaxRefCount as a condition that the log checks, or nil.
func (p Policy) GetRefQuota() *repostate.RefQuota {
	if p.MaxRefCount == 0 {
		return nil
	}
	return &repostate.RefQuota{MaxCount: p.MaxRefCount, Patterns: p.RefPatterns, IsExact: true}
}

// CheckCreation checks a write that creates the repository name.
func (l Limits) CheckCreation(name string) error {
	if !l.DeniesCreation {
		return nil
	}
	return newError("deny-create", "the request would create repository %s", name)
}
