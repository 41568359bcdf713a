package storedpack

import (
	"encoding/binary"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

// Reference names an object from inside a commit graph. A value below the
// pack's object count is a position. The values above it index the IDs of
// objects that are in other packs.
type Reference = uint32

// Commit is a record of the commit graph.
type Commit struct {
	Tree    Reference
	Parents []Reference
	// Time is the committer's time in Unix seconds.
	Time int64
	// Generation is 1 for a root commit and otherwise exceeds that of every
	// parent. It is 0 if an ancestor's generation was unknown.
	Generation uint32
	// Changes, in ascending order, covers the objects of Tree that no parent's
	// tree has. It is meaningful only with HasChanges.
	Changes    []Reference
	HasChanges bool
}

// Graph is the content of the sections that only a compacted pack has.
type Graph struct {
	// IsMerge marks a pack whose entries were copied, without a delta search or a prefix.
	IsMerge bool
	// IsSegment marks an optimized pack whose inputs had a bounded size. Releases before 0.4.0 wrote none.
	IsSegment bool
	Role      Role
	// PrefixCount is GraphSummary.PrefixCount.
	PrefixCount uint32
	// Head is the commit that the prefix holds with its whole tree, or the zero ID.
	Head object.ID
	// Commits is keyed by position.
	Commits   map[uint32]*Commit
	Externals []object.ID
	// Bitmaps has, for some commits and trees, the references of the objects that are reachable
	// from them. That of a commit omits what only its external commits reach. That of a tree has no external member.
	Bitmaps       map[uint32]*roaring.Bitmap
	ForwardDeltas []ForwardDelta
	// ForwardEntries is the concatenated entries of ForwardDeltas.
	ForwardEntries []byte
	// PathIndex is a result of pathindex.Build.
	PathIndex []byte
	// Attachments covers the pointer entries, which only a merged pack may have.
	Attachments Attachments
}

func (c *Commit) encode() []byte {
	encoded := binary.AppendUvarint(nil, uint64(c.Tree))
	encoded = binary.AppendVarint(encoded, c.Time)
	encoded = binary.AppendUvarint(encoded, uint64(c.Generation))
	encoded = binary.AppendUvarint(encoded, uint64(len(c.Parents)))
	for _, parent := range c.Parents {
		encoded = binary.AppendUvarint(encoded, uint64(parent))
	}
	if !c.HasChanges {
		return encoded
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(c.Changes)))
	var previous Reference
	for _, change := range c.Changes {
		encoded = binary.AppendUvarint(encoded, uint64(change-previous))
		previous = change
	}
	return encoded
}

// decode reuses the slices of c, and reports whether encoded is well formed.
func (c *Commit) decode(encoded []byte) bool {
	input := decoder{data: encoded}
	c.Tree = Reference(input.readInteger(math.MaxUint32))
	c.Time = input.readSignedInteger()
	c.Generation = uint32(input.readInteger(math.MaxUint32))
	c.Parents, c.Changes = c.Parents[:0], c.Changes[:0]
	for range input.readInteger(int64(len(encoded))) {
		c.Parents = append(c.Parents, Reference(input.readInteger(math.MaxUint32)))
	}
	if c.HasChanges = len(input.data) > 0; c.HasChanges {
		var change Reference
		for range input.readInteger(int64(len(encoded))) {
			change += Reference(input.readInteger(math.MaxUint32))
			c.Changes = append(c.Changes, change)
		}
	}
	return input.isComplete()
}

// ReadCommit sets commit, whose slices it reuses, to the record of position.
func (p *Pack) ReadCommit(access *blockcache.Access, position uint32, commit *Commit) (isFound bool, err error) {
	encoded, err := p.commits.readRecord(access, position)
	if encoded == nil || err != nil {
		return false, err
	}
	if !commit.decode(encoded) {
		return false, p.NewDamageError("malformed commit record at position %d", position)
	}
	return true, nil
}

// ReadReference returns the ID that reference names.
func (p *Pack) ReadReference(access *blockcache.Access, reference Reference) (object.ID, error) {
	if reference < p.ObjectCount {
		var row Row
		err := p.ReadRow(access, reference, &row)
		return row.GetID(), err
	}
	idSize := int64(p.Format.Size())
	span := p.getSpan(p.sections.externals).Slice(int64(reference-p.ObjectCount)*idSize, idSize)
	if span.Length != idSize {
		return object.ID{}, p.NewDamageError("reference %d is out of range", reference)
	}
	raw, err := access.Read(span)
	return object.NewID(raw), err
}

// ReadBitmap returns nil if position has no bitmap.
func (p *Pack) ReadBitmap(access *blockcache.Access, position uint32) (*roaring.Bitmap, error) {
	encoded, err := p.bitmaps.readRecord(access, position)
	if encoded == nil || err != nil {
		return nil, err
	}
	bitmap := roaring.New()
	if bitmap.UnmarshalBinary(encoded) != nil || bitmap.Validate() != nil ||
		!bitmap.Contains(position) || int64(bitmap.Maximum()) >= int64(p.ObjectCount)+p.Graph.ExternalCount {
		return nil, p.NewDamageError("malformed bitmap at position %d", position)
	}
	return bitmap, nil
}
