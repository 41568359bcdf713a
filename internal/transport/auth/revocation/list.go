// Package revocation keeps the list of revoked credentials in the bucket, as a
// sequence of immutable revisions. See journal/token-revocation.md.
package revocation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	formatVersion = 2
	// trailerSize covers the CRC-32 and the length that end a gzip stream.
	trailerSize = 8
)

// Target names what an Entry revokes.
type Target string

// NewTokenTarget returns the Target of the token with tokenID.
func NewTokenTarget(tokenID string) Target { return Target("token " + tokenID) }

// NewSubjectTarget returns the Target of every credential of subject.
// Each byte that is not UTF-8 becomes U+FFFD, as it does in the JSON of a list or a token.
func NewSubjectTarget(subject string) Target { return Target("subject " + string([]rune(subject))) }

// Entry is one revocation.
type Entry struct {
	RevokedAt time.Time `json:"revoked_at"`
	// ExpiresAt is zero for an entry that applies forever.
	ExpiresAt time.Time `json:"expires_at,omitzero"`

	// ClockLead is how far RevokedAt is ahead of the store's clock. Only AddEntry reads it.
	ClockLead time.Duration `json:"-"`
	// ReplacesEarlier ends the target's earlier entries, even those that would last longer.
	ReplacesEarlier bool `json:"replaces_earlier,omitzero"`
}

// getStoreTime returns RevokedAt on the store's clock.
func (e Entry) getStoreTime() time.Time { return e.RevokedAt.Add(-e.ClockLead) }

func (e Entry) hasExpired(now time.Time) bool { return !e.ExpiresAt.IsZero() && now.After(e.ExpiresAt) }

func (e Entry) expiresAfter(other Entry) bool {
	return !other.ExpiresAt.IsZero() && (e.ExpiresAt.IsZero() || e.ExpiresAt.After(other.ExpiresAt))
}

// earlierEntrySuffix, which no Target has, is appended once for each later entry of the same target.
// Release 0.2.0 thus applies the newest entry, and copies the others to the revisions that it writes.
const earlierEntrySuffix = "\n"

// List is one revision, and is immutable. The zero value is the empty revision 0, which is not stored.
type List struct {
	Version  int              `json:"version"`
	Revision uint32           `json:"revision"`
	Entries  map[Target]Entry `json:"entries"`

	// storedEntries is the result of groupEntries, and lostEntries that of revisions which the store no longer has.
	storedEntries, lostEntries map[Target][]Entry
	// trailer is the end of the stored bytes, with their checksum.
	trailer []byte
}

func (l List) groupEntries() map[Target][]Entry {
	groups := make(map[Target][]Entry, len(l.Entries))
	for key, entry := range l.Entries {
		target := Target(strings.TrimRight(string(key), earlierEntrySuffix))
		groups[target] = append(groups[target], entry)
	}
	return groups
}

// coversEntry reports whether a stored entry of target replaces entry, or revokes the same credentials for at least as long.
func (l List) coversEntry(target Target, entry Entry) bool {
	return slices.ContainsFunc(l.storedEntries[target], func(stored Entry) bool {
		return !stored.RevokedAt.Before(entry.RevokedAt) && (stored.ReplacesEarlier || !entry.expiresAfter(stored))
	})
}

// withLostEntries returns l with the entries of groups, except those that a stored one replaces or covers.
func (l List) withLostEntries(groups ...map[Target][]Entry) List {
	l.lostEntries = map[Target][]Entry{}
	for _, group := range groups {
		for target, entries := range group {
			for _, lost := range entries {
				if !l.coversEntry(target, lost) {
					l.lostEntries[target] = append(l.lostEntries[target], lost)
				}
			}
		}
	}
	return l
}

// FindEntry returns the newest entry of target that has not expired at now.
func (l List) FindEntry(target Target, now time.Time) (newest Entry, found bool) {
	for _, entry := range slices.Concat(l.storedEntries[target], l.lostEntries[target]) {
		if !entry.hasExpired(now) && (!found || entry.RevokedAt.After(newest.RevokedAt)) {
			newest, found = entry, true
		}
	}
	return newest, found
}

// buildSuccessor returns the next revision, with entry. It omits the entries
// that have expired, and those that a newer one covers for at least as long.
func (l List) buildSuccessor(target Target, entry Entry) List {
	groups, entries := l.groupEntries(), map[Target]Entry{}
	for other, group := range groups {
		groups[other] = slices.DeleteFunc(group, func(earlier Entry) bool {
			return earlier.hasExpired(entry.getStoreTime()) || entry.ReplacesEarlier && other == target
		})
	}
	groups[target] = append(groups[target], entry)
	for key, group := range groups {
		slices.Reverse(group) // Of two in the same second, the added one is newer.
		slices.SortStableFunc(group, func(left, right Entry) int { return right.RevokedAt.Compare(left.RevokedAt) })
		for _, member := range group {
			if newer, hasNewer := entries[key]; !hasNewer {
				entries[key] = member
			} else if member.expiresAfter(newer) {
				key += earlierEntrySuffix
				entries[key] = member
			}
		}
	}
	return List{Version: formatVersion, Revision: l.Revision + 1, Entries: entries}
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
	list.storedEntries, list.trailer = list.groupEntries(), bytes.Clone(data[len(data)-trailerSize:])
	return list, nil
}
