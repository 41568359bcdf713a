// Package revocation keeps the list of revoked credentials in the bucket, as a
// sequence of immutable revisions. See journal/token-revocation.md.
package revocation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	formatVersion = 2
	// MaxEntryCount limits a list, since every revision repeats all entries.
	MaxEntryCount = 10_000
)

// Target names what an Entry revokes.
type Target string

// NewTokenTarget returns the Target of the token with tokenID.
func NewTokenTarget(tokenID string) Target { return Target("token " + tokenID) }

// NewSubjectTarget returns the Target of every credential of subject.
func NewSubjectTarget(subject string) Target { return Target("subject " + subject) }

// Entry is one revocation.
type Entry struct {
	RevokedAt time.Time `json:"revoked_at"`
	// ExpiresAt is zero for an entry that applies forever.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

func (e Entry) hasExpired(now time.Time) bool { return !e.ExpiresAt.IsZero() && now.After(e.ExpiresAt) }

// List is one revision, and is immutable. The zero value is the empty revision 0, which is not stored.
type List struct {
	Version  int              `json:"version"`
	Revision uint32           `json:"revision"`
	Entries  map[Target]Entry `json:"entries"`
}

// FindEntry returns the entry of target, unless it has expired at now.
func (l List) FindEntry(target Target, now time.Time) (Entry, bool) {
	entry, found := l.Entries[target]
	return entry, found && !entry.hasExpired(now)
}

// buildSuccessor returns the next revision, with entry and without expired
// entries. RevokedAt never decreases, whatever the order of concurrent writers.
func (l List) buildSuccessor(target Target, entry Entry) (List, error) {
	entries := map[Target]Entry{}
	maps.Copy(entries, l.Entries)
	maps.DeleteFunc(entries, func(_ Target, earlier Entry) bool { return earlier.hasExpired(entry.RevokedAt) })
	if !entries[target].RevokedAt.After(entry.RevokedAt) {
		entries[target] = entry
	}
	if len(entries) > MaxEntryCount {
		return List{}, fmt.Errorf("the revocation list is at its limit of %d entries: revoke listed subjects again with an expiry, or rotate the signing key", MaxEntryCount)
	}
	return List{Version: formatVersion, Revision: l.Revision + 1, Entries: entries}, nil
}

// encodeList returns JSON in gzip, which supplies the magic number and the checksum.
func encodeList(list List) ([]byte, error) {
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	err := errors.Join(json.NewEncoder(compressor).Encode(list), compressor.Close())
	return encoded.Bytes(), err
}

func decodeList(data []byte, expectedRevision uint32) (List, error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return List{}, err
	}
	text, err := io.ReadAll(decompressor)
	if err != nil {
		return List{}, err
	}
	var list List
	if err := json.Unmarshal(text, &list); err != nil {
		return List{}, err
	}
	if list.Version != formatVersion || list.Revision != expectedRevision {
		return List{}, fmt.Errorf("found version %d and revision %d, expected %d and %d", list.Version, list.Revision, formatVersion, expectedRevision)
	}
	return list, nil
}
