// Package packtest builds packs for tests, including malformed ones.
package packtest

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// Builder collects the entries of a pack. The zero value builds a SHA-1 pack.
type Builder struct {
	Format     object.Format
	entries    []byte
	entryCount uint32
}

// AddEntry appends an entry with any header, and returns its offset.
func (b *Builder) AddEntry(header pack.EntryHeader, payload []byte) int64 {
	offset := b.GetOffset()
	b.entries = pack.Deflate(pack.AppendEntryHeader(b.entries, header), payload)
	b.entryCount++
	return offset
}

// GetOffset returns the offset of the next entry.
func (b *Builder) GetOffset() int64 { return int64(pack.HeaderSize + len(b.entries)) }

// AddObject appends a whole object, and returns its offset.
func (b *Builder) AddObject(objectType object.Type, content []byte) int64 {
	return b.AddEntry(pack.EntryHeader{Type: objectType, Size: int64(len(content))}, content)
}

// AddOffsetDelta appends delta against the entry at baseOffset, and returns its offset.
func (b *Builder) AddOffsetDelta(baseOffset int64, delta []byte) int64 {
	return b.AddEntry(pack.EntryHeader{Type: pack.TypeOffsetDelta, Size: int64(len(delta)), BaseDistance: b.GetOffset() - baseOffset}, delta)
}

// AddRefDelta appends delta against the object baseID, and returns its offset.
func (b *Builder) AddRefDelta(baseID object.ID, delta []byte) int64 {
	return b.AddEntry(pack.EntryHeader{Type: pack.TypeRefDelta, Size: int64(len(delta)), BaseID: baseID}, delta)
}

// BuildPack returns the pack, with its header and checksum.
func (b *Builder) BuildPack() []byte {
	data := append(pack.AppendHeader(nil, b.entryCount), b.entries...)
	hash := b.Format.NewHash()
	hash.Write(data)
	return hash.Sum(data)
}

// CreateDelta returns a delta, of any size, from base to the non-empty target.
func CreateDelta(base, target []byte) []byte {
	return pack.CreateDelta(nil, base, target, 2*len(target)+64)
}
