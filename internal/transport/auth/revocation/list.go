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
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/veltrane/packlog/internal/service/tenant"
)

const (
	formatVersion = 3
	// trailerSize covers the CRC-32 and the length that end a gzip stream.
	trailerSize     = 8
	namespacePrefix = "namespace "
)

// Target names what an Entry revokes.
type Target string

// NewTokenTarget returns the Target of the token with tokenID.
func NewTokenTarget(tokenID string) Target { return Target("token " + tokenID) }

// NewSubjectTarget returns the Target of every credential of subject.
// Each byte that is not UTF-8 becomes U+FFFD, as it does in the JSON of a list or a token.
func NewSubjectTarget(subject string) Target { return Target("subject " + string([]rune(subject))) }

// NewNamespaceTarget returns the Target of every credential with a repository pattern that names namespace.
func NewNamespaceTarget(namespace string) Target { return Target(namespacePrefix + namespace) }

// Entry is one revocation.
type Entry struct {
	RevokedAt time.Time `json:"revoked_at"`
	// ExpiresAt is zero for an entry that applies forever.
	ExpiresAt time.Time `json:"expires_at,omitzero"`

	// ClockLead is how far RevokedAt is ahead of the store's clock. Only AddEntry reads it.
	ClockLead time.Duration `json:"-"`
	// SystemClockSkew is how far the writer's system clock is ahead of the store's. Only AddEntry reads it.
	SystemClockSkew time.Duration `json:"-"`
	// ReplacesEarlier ends the target's earlier entries, even those that would last longer.
	ReplacesEarlier bool `json:"replaces_earlier,omitzero"`
}

// getStoreTime returns RevokedAt on the store's clock.
func (e Entry) getStoreTime() time.Time { return e.RevokedAt.Add(-e.ClockLead) }

// getEarliestTime returns RevokedAt on the earlier of the writer's two clocks. Either may be ahead, so only what has expired by both is dropped.
func (e Entry) getEarliestTime() time.Time { return e.getStoreTime().Add(min(0, e.SystemClockSkew)) }

func (e Entry) hasExpired(now time.Time) bool { return !e.ExpiresAt.IsZero() && now.After(e.ExpiresAt) }

func (e Entry) expiresAfter(other Entry) bool {
	return !other.ExpiresAt.IsZero() && (e.ExpiresAt.IsZero() || e.ExpiresAt.After(other.ExpiresAt))
}

// List is one revision, and is immutable. The zero value is the empty revision 0, which is not stored.
type List struct {
	Version  int      `json:"version"`
	Revision uint32   `json:"revision"`
	Entries  entrySet `json:"targets"`
	// Receipts holds the entry of each recent request with an idempotency key. Release 0.4.0 drops the field.
	Receipts map[uint64]receipt `json:"receipts,omitempty"`

	// SettingsIndex is set in a stored revision, whose targets encode it. Settings, the content that it names, is set in an exported list.
	SettingsIndex tenant.Index               `json:"-"`
	Settings      tenant.SettingsByNamespace `json:"settings,omitempty"`

	// lostEntries is from revisions that the store no longer has.
	lostEntries entrySet
	// copies is the result of readCopies.
	copies map[string]List
	// trailer is the end of the stored bytes, with their checksum.
	trailer []byte
}

// FindEntry returns the newest entry of target that has not expired at now.
func (l List) FindEntry(target Target, now time.Time) (newest Entry, found bool) {
	entries := slices.Concat(l.Entries[target], l.lostEntries[target])
	for _, copied := range l.copies {
		for _, entry := range copied.Entries[target] {
			if !l.Entries.coversEntry(target, entry) {
				entries = append(entries, entry)
			}
		}
	}
	for _, entry := range entries {
		if !entry.hasExpired(now) && (!found || entry.RevokedAt.After(newest.RevokedAt)) {
			newest, found = entry, true
		}
	}
	return newest, found
}

// ListNamespaces returns, in order, each namespace for which FindEntry may find an entry.
func (l List) ListNamespaces() (namespaces []string) {
	sets := []entrySet{l.Entries, l.lostEntries}
	for _, copied := range l.copies {
		sets = append(sets, copied.Entries)
	}
	for _, entries := range sets {
		for target := range entries {
			if namespace, isNamespace := strings.CutPrefix(string(target), namespacePrefix); isNamespace {
				namespaces = append(namespaces, namespace)
			}
		}
	}
	slices.Sort(namespaces)
	return slices.Compact(namespaces)
}

// mergeCopies returns every stored entry.
func (l List) mergeCopies() entrySet {
	var copied []entrySet
	for _, list := range l.copies {
		copied = append(copied, list.Entries)
	}
	return l.Entries.mergeWith(copied...)
}

// encodeList returns JSON in gzip, which supplies the magic number and the checksum.
func encodeList(list List) ([]byte, error) {
	if err := list.addSettingsTarget(); err != nil {
		return nil, err
	}
	var value any = list
	if list.Version == 2 {
		entries := make(map[string]Entry)
		for target, targetEntries := range list.Entries {
			for index, entry := range targetEntries {
				entries[string(target)+strings.Repeat("\n", index)] = entry
			}
		}
		value = map[string]any{"version": list.Version, "revision": list.Revision, "entries": entries}
	}
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	err := errors.Join(json.NewEncoder(compressor).Encode(value), compressor.Close())
	return encoded.Bytes(), err
}

func decodeList(data []byte) (List, error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return List{}, err
	}
	text, err := io.ReadAll(decompressor)
	if err != nil {
		return List{}, err
	}
	var stored struct {
		List
		// Version2Entries has one more newline after a target for each earlier entry.
		Version2Entries map[string]Entry `json:"entries"`
	}
	if err := json.Unmarshal(text, &stored); err != nil {
		return List{}, err
	}
	switch stored.Version {
	case formatVersion:
	case 2:
		stored.Entries = entrySet{}
		for _, key := range slices.Sorted(maps.Keys(stored.Version2Entries)) {
			target := Target(strings.TrimRight(key, "\n"))
			stored.Entries[target] = append(stored.Entries[target], stored.Version2Entries[key])
		}
	default:
		return List{}, fmt.Errorf("found version %d, expected 2 or %d", stored.Version, formatVersion)
	}
	stored.trailer = bytes.Clone(data[len(data)-trailerSize:])
	err = stored.extractSettingsTargets()
	return stored.List, err
}
