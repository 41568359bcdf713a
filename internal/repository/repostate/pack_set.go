package repostate

import (
	"crypto/sha256"
	"slices"
	"sort"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// packHashSize makes a collision, which only protects another pack, improbable.
const packHashSize = 8

// PackSet concatenates, sorted, the first packHashSize bytes of the SHA-256 of each pack's key.
type PackSet string

// NewPackSet returns the set of packs, without Git LFS prefixes.
func NewPackSet(packs []*Pack) PackSet {
	var hashes []string
	for _, pack := range packs {
		if !pack.IsLFSPrefix() {
			hashes = append(hashes, hashPackKey(pack.Key))
		}
	}
	slices.Sort(hashes)
	return PackSet(strings.Join(slices.Compact(hashes), ""))
}

func hashPackKey(key string) string {
	hash := sha256.Sum256([]byte(keys.GetIdentity(key)))
	return string(hash[:packHashSize])
}

func (s PackSet) getHash(index int) string { return string(s[index*packHashSize:][:packHashSize]) }

func (s PackSet) containsHash(hash string) bool {
	_, isFound := sort.Find(len(s)/packHashSize, func(index int) int { return strings.Compare(hash, s.getHash(index)) })
	return isFound
}

// ContainsPack reports whether s has pack.
func (s PackSet) ContainsPack(pack *Pack) bool { return s.containsHash(hashPackKey(pack.Key)) }

// ContainsSet reports whether s has every pack of other.
func (s PackSet) ContainsSet(other PackSet) bool { return other.Intersect(s) == other }

// Intersect returns the packs of s that other has too.
func (s PackSet) Intersect(other PackSet) PackSet {
	var common strings.Builder
	for index := range len(s) / packHashSize {
		if other.containsHash(s.getHash(index)) {
			common.WriteString(s.getHash(index))
		}
	}
	return PackSet(common.String())
}

// MarshalBinary makes the set a CBOR byte string.
func (s PackSet) MarshalBinary() ([]byte, error) { return []byte(s), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *PackSet) UnmarshalBinary(data []byte) error {
	if len(data)%packHashSize != 0 {
		return errMalformedField
	}
	*s = PackSet(data)
	return nil
}
