// Package storedpack encodes and decodes the trailer that follows a git pack in
// the store: its index, commit graph, bitmaps and checksums. The format is in
// docs/pack-format.md.
package storedpack

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	version = 1

	flagSHA256       = 1 << 0
	flagGraph        = 1 << 1
	flagFilter       = 1 << 2
	flagMerge        = 1 << 3
	flagPrefixLookup = 1 << 4
	flagForward      = 1 << 5
	flagSegment      = 1 << 6
	flagPathIndex    = 1 << 7

	// MaxFilteredObjects is the largest object count of a pack whose summary has a filter.
	MaxFilteredObjects = 256
	// KeySize is the length of the ID prefixes in a filter and in the lookup table.
	KeySize = 4
	// LookupBytesPerObject is the size of a lookup table for each object.
	LookupBytesPerObject = pairSize
	// maxFileSize is the limit of a row's offset field.
	maxFileSize = 1 << 40
)

// Summary is what a reader must know before its first read. The log holds it.
type Summary struct {
	Format      object.Format
	ObjectCount uint32
	// PackSize is the length of the git pack, and so the offset of the trailer.
	PackSize int64
	// Graph is nil if the pack has no commit graph and no bitmaps.
	Graph *GraphSummary
	// Attachments is the zero value if the pack has no pointer entry.
	Attachments AttachmentSummary
	Checksums   blockcache.Checksums
	// Filter holds the first KeySize bytes of every ID, and is nil if the pack is large.
	Filter []byte
}

// GraphSummary has the sizes of the sections that only a compacted pack has.
type GraphSummary struct {
	// PrefixCount and PrefixSize delimit the entries at the start of the pack
	// that include its part of the default branch's tree.
	PrefixCount, PrefixSize  int64
	CommitCount, CommitBytes int64
	ExternalCount            int64
	BitmapCount, BitmapBytes int64
	// IsMerge, IsSegment and Role are those of Graph.
	IsMerge, IsSegment bool
	Role               Role
	// HasPrefixLookup reports a second lookup table, of the prefix alone. HeadKey
	// is then the key of the commit whose whole tree the prefix holds.
	HasPrefixLookup bool
	HeadKey         uint32
	// ForwardCount and ForwardBytes are the number of forward deltas and the length of their entries.
	ForwardCount, ForwardBytes int64
	// PathIndexBytes is the length of the changed-path index.
	PathIndexBytes int64
}

func (g *GraphSummary) listFields() []*int64 {
	return []*int64{&g.PrefixCount, &g.PrefixSize, &g.CommitCount, &g.CommitBytes, &g.ExternalCount, &g.BitmapCount, &g.BitmapBytes}
}

// IsMerged reports whether the pack has the commit graph of a merge.
func (s *Summary) IsMerged() bool { return s.Graph != nil && s.Graph.IsMerge }

// IsOptimized reports whether the pack has the commit graph of a repack.
func (s *Summary) IsOptimized() bool { return s.Graph != nil && !s.Graph.IsMerge }

// HasTreeInPrefix reports whether the prefix has its own lookup table, and was written for the commit head.
func (s *Summary) HasTreeInPrefix(head object.ID) bool {
	return !head.IsZero() && s.Graph != nil && s.Graph.HasPrefixLookup && s.Graph.HeadKey == GetKey(&head)
}

// IsOptimized reports whether an encoded summary has a commit graph that is not a merge's.
func IsOptimized(encoded []byte) bool {
	return hasFlag(encoded, flagGraph) && !hasFlag(encoded, flagMerge)
}

// IsSegment returns GraphSummary.IsSegment of an encoded summary.
func IsSegment(encoded []byte) bool { return hasFlag(encoded, flagSegment) }

// HasPrefixLookup returns GraphSummary.HasPrefixLookup of an encoded summary.
func HasPrefixLookup(encoded []byte) bool { return hasFlag(encoded, flagPrefixLookup) }

// HasPathIndex reports whether an encoded summary has a changed-path index.
func HasPathIndex(encoded []byte) bool { return hasFlag(encoded, flagPathIndex) }

// GetFilter returns the filter of an encoded summary without parsing the rest.
func GetFilter(encoded []byte, objectCount uint32) (filter []byte, isFound bool) {
	length := int(objectCount) * KeySize
	if !hasFlag(encoded, flagFilter) || length > len(encoded) {
		return nil, false
	}
	return encoded[len(encoded)-length:], true
}

// GetKey returns the prefix of id that filters and lookup tables hold.
func GetKey(id *object.ID) uint32 {
	if id.IsZero() {
		return 0
	}
	return binary.BigEndian.Uint32(id.Bytes())
}

// hasHeader reports whether encoded starts with the header of a known version.
func hasHeader(encoded []byte) bool {
	return len(encoded) > 0 && version <= encoded[0] && encoded[0] <= versionWithAttachments && len(encoded) >= getHeaderLength(encoded[0])
}

// getHeaderLength returns the length of the version, the flags and the role.
func getHeaderLength(summaryVersion byte) int {
	if summaryVersion == versionWithRole {
		return 3
	}
	return 2
}

func hasFlag(encoded []byte, flag byte) bool {
	return hasHeader(encoded) && encoded[1]&flag != 0
}

// Encode returns the bytes that ParseSummary accepts.
func (s *Summary) Encode() []byte {
	encoded := []byte{version, 0}
	if s.Attachments.Count > 0 { // Only a segment has a role, and it has no attachments.
		encoded = s.Attachments.appendFields([]byte{versionWithAttachments, 0})
	} else if s.Graph != nil && s.Graph.Role != RoleNone {
		encoded = []byte{versionWithRole, 0, byte(s.Graph.Role)}
	}
	if s.Format == object.SHA256 {
		encoded[1] |= flagSHA256
	}
	encoded = binary.AppendUvarint(encoded, uint64(s.ObjectCount))
	encoded = binary.AppendUvarint(encoded, uint64(s.PackSize))
	if s.Graph != nil {
		if encoded[1] |= flagGraph; s.Graph.IsMerge {
			encoded[1] |= flagMerge
		} else if s.Graph.IsSegment {
			encoded[1] |= flagSegment
		}
		for _, field := range s.Graph.listFields() {
			encoded = binary.AppendUvarint(encoded, uint64(*field))
		}
		if s.Graph.HasPrefixLookup {
			encoded[1] |= flagPrefixLookup
			encoded = binary.AppendUvarint(encoded, uint64(s.Graph.HeadKey))
		}
		if s.Graph.ForwardCount > 0 {
			encoded[1] |= flagForward
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(s.Graph.ForwardCount)), uint64(s.Graph.ForwardBytes))
		}
		if s.Graph.PathIndexBytes > 0 {
			encoded[1] |= flagPathIndex
			encoded = binary.AppendUvarint(encoded, uint64(s.Graph.PathIndexBytes))
		}
	}
	if s.Filter != nil {
		encoded[1] |= flagFilter
	}
	return append(append(encoded, s.Checksums.Tail...), s.Filter...)
}

// ParseSummary decodes a summary. The result refers to encoded.
func ParseSummary(encoded []byte) (*Summary, error) {
	if !hasHeader(encoded) {
		return nil, fmt.Errorf("unsupported stored pack version or flags %x: this release reads up to version %d",
			encoded[:min(len(encoded), 2)], versionWithAttachments)
	}
	summary, input := &Summary{}, decoder{data: encoded[getHeaderLength(encoded[0]):]}
	if HasAttachments(encoded) {
		summary.Attachments.readFields(&input)
	}
	if hasFlag(encoded, flagSHA256) {
		summary.Format = object.SHA256
	}
	summary.ObjectCount = uint32(input.readInteger(math.MaxUint32))
	summary.PackSize = input.readInteger(maxFileSize)
	if hasFlag(encoded, flagGraph) {
		summary.Graph = &GraphSummary{IsMerge: hasFlag(encoded, flagMerge), IsSegment: IsSegment(encoded), Role: GetRole(encoded)}
		for _, field := range summary.Graph.listFields() {
			*field = input.readInteger(maxFileSize)
		}
		if summary.Graph.HasPrefixLookup = HasPrefixLookup(encoded); summary.Graph.HasPrefixLookup {
			summary.Graph.HeadKey = uint32(input.readInteger(math.MaxUint32))
		}
		if hasFlag(encoded, flagForward) {
			summary.Graph.ForwardCount, summary.Graph.ForwardBytes = input.readInteger(maxFileSize), input.readInteger(maxFileSize)
		}
		if HasPathIndex(encoded) {
			summary.Graph.PathIndexBytes = input.readInteger(math.MaxUint32)
		}
	}
	summary.Checksums.TableOffset = summary.getLayout().lookup.getEnd()
	summary.Checksums.Tail = input.readBytes(summary.Checksums.GetTailSize())
	if hasFlag(encoded, flagFilter) {
		summary.Filter = input.readBytes(int64(summary.ObjectCount) * KeySize)
	}
	if !input.isComplete() || summary.PackSize < int64(pack.HeaderSize+summary.Format.Size()) {
		return nil, fmt.Errorf("%w: malformed summary of %d bytes", blockcache.ErrDamaged, len(encoded))
	}
	return summary, nil
}
