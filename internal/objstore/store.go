// Package objstore defines the object storage interface that holds all of
// packlog's state, its in-memory implementation, and wrappers that add retries,
// hedging and metrics. Package s3store implements it on S3.
package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"time"
)

var (
	// ErrNotFound reports that the key did not exist at some instant during the call.
	ErrNotFound = errors.New("object not found")
	// ErrExists reports that Create found the key in use. The existing object
	// may be the caller's own, written by an earlier attempt of the same call.
	ErrExists = errors.New("object already exists")
	// ErrTransient marks a failed attempt that a Retrier repeats.
	ErrTransient = errors.New("transient store error")
	// ErrCongested is an ErrTransient from a store that is slow but reachable.
	ErrCongested = fmt.Errorf("%w on a congested link", ErrTransient)
	// ErrThrottled is an ErrTransient from a store that limits the request rate.
	ErrThrottled = fmt.Errorf("%w above the request rate limit", ErrTransient)
	// ErrConflict is an ErrTransient from a store that has met a concurrent write of the key, and decided nothing.
	ErrConflict = fmt.Errorf("%w beside another write", ErrTransient)
	// ErrServerFailure is an ErrTransient from a store that answered with an error of its own.
	ErrServerFailure = fmt.Errorf("%w on the server", ErrTransient)
	// ErrDenied reports that the store's access policy refuses a request. Only an operator can change that.
	ErrDenied = errors.New("object store denies access")
	// ErrUnavailable reports that a Retrier has stopped repeating a request.
	ErrUnavailable = errors.New("object store unavailable")
)

// DenialMessage describes ErrDenied to a client. It names no key.
const DenialMessage = "the object store denies the server access, and an operator must correct its permissions"

// Store is a strongly consistent bucket, safe for concurrent use. A write that
// returns nil is durable and visible to every later Get and List. A write that
// returns any other error than ErrExists may have taken effect, or may take
// effect at any later time. So may the earlier attempts of a retried or hedged
// write, whatever the call returned.
type Store interface {
	// Get returns the bytes of key in byteRange. A range that extends past the
	// object is truncated to it. Callers must not modify the result.
	Get(ctx context.Context, key string, byteRange Range) ([]byte, error)
	// Put writes key atomically, with a multipart upload if body is large.
	// It replaces an existing object. Of several writes to one key any may take
	// effect last, so they must be identical, or readers must accept each.
	// Put reads body only through ReadAt.
	Put(ctx context.Context, key string, body *io.SectionReader) error
	// Create writes key if it is absent and returns ErrExists otherwise. Of
	// concurrent calls for one key, at most one takes effect.
	Create(ctx context.Context, key string, data []byte) error
	// List returns one page of keys in ascending byte order. The page may be
	// shorter than query.MaxKeys although more keys follow.
	List(ctx context.Context, query ListQuery) (ListPage, error)
	// Delete removes keys, in any order. An absent key is not an error.
	Delete(ctx context.Context, keys ...string) error
	// AbortMultipartUploads aborts the incomplete multipart uploads under
	// prefix that filter selects, and returns their count.
	AbortMultipartUploads(ctx context.Context, prefix string, filter UploadFilter) (int, error)
	// GetProfile returns the store's deviations from this contract. It sends no request.
	// The store's first response may change the result, so callers must not cache it.
	GetProfile() Profile
}

// UploadFilter selects incomplete multipart uploads. startedAt is read from the store's clock.
type UploadFilter func(key string, startedAt time.Time) bool

// SelectAllUploads is the UploadFilter that selects every upload.
func SelectAllUploads(string, time.Time) bool { return true }

// Range selects bytes of an object. The zero value selects all of them.
type Range struct {
	// Offset is the first byte. A negative Offset selects the last -Offset bytes.
	Offset int64
	// Length is the byte count, or 0 to read to the end.
	Length int64
}

// GetBounds returns the offsets that r selects in an object of size bytes. end is exclusive.
func (r Range) GetBounds(size int64) (start, end int64) {
	start = min(r.Offset, size)
	if start < 0 {
		start = max(size+start, 0)
	}
	end = size
	if r.Length > 0 {
		end = start + min(r.Length, size-start)
	}
	return start, end
}

// Slice returns the part of a whole object that r selects.
func (r Range) Slice(data []byte) []byte {
	start, end := r.GetBounds(int64(len(data)))
	return data[start:end:end]
}

// ListQuery selects the keys of one ListPage.
type ListQuery struct {
	Prefix string
	// StartAfter excludes every key that is not greater than it.
	StartAfter string
	// GroupByDirectory reports the keys that have a "/" after Prefix as
	// ListPage.Directories.
	GroupByDirectory bool
	// MaxKeys limits the page; 0 selects the store's limit of 1,000.
	MaxKeys int
	// PageToken is the NextPageToken of the previous page of the same query.
	PageToken string
}

// ListPage is one page of a listing.
type ListPage struct {
	Objects []ObjectInfo
	// Directories holds key prefixes that end in "/".
	Directories []string
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// ObjectInfo describes a stored object.
type ObjectInfo struct {
	Key  string
	Size int64
	// ModifiedAt is read from the store's clock.
	ModifiedAt time.Time
	// ETag is unquoted, and may be empty.
	ETag string
}

// HasContent reports whether the ETag proves that the object holds data. It does on most stores,
// as the MD5 of an object that was written in one request, but not under SSE-KMS.
func (i ObjectInfo) HasContent(data []byte) bool {
	return i.Size == int64(len(data)) && i.ETag == computeETag(data)
}

func computeETag(data []byte) string { return fmt.Sprintf("%x", md5.Sum(data)) }

// NewBody returns data as the body of a Put.
func NewBody(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// isConclusive reports whether err is the store's answer rather than a failure.
func isConclusive(err error) bool {
	_, isPartial := errors.AsType[*PartialDeletionError](err)
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists) || isPartial
}
