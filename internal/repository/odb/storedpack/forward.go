package storedpack

import (
	"encoding/binary"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

// ForwardRecordSize is the length of a record of the forward table: position, base and entry length.
const ForwardRecordSize = 12

// ForwardDelta is a delta of an object against the previous version of its path. The pack
// itself holds the newest version whole, which a client that is a few commits behind does not need.
type ForwardDelta struct {
	Position, Base uint32
	// Offset and Length locate a pack entry, whose header does not identify Base. Length
	// is 0 if the object's own entry is that delta. Builder ignores Offset.
	Offset, Length int64
}

func encodeForwardTable(deltas []ForwardDelta) (encoded []byte) {
	for _, delta := range deltas {
		encoded = binary.BigEndian.AppendUint32(appendPair(encoded, delta.Position, delta.Base), uint32(delta.Length))
	}
	return encoded
}

// VisitForwardDeltas calls visit for each forward delta, those of a commit after those of its parents.
func (p *Pack) VisitForwardDeltas(access *blockcache.Access, visit func(ForwardDelta)) error {
	table, err := access.Read(p.getSpan(p.sections.forwardTable))
	if err != nil {
		return err
	}
	offset := p.sections.forwardEntries.offset
	for record := range slices.Chunk(table, ForwardRecordSize) {
		delta := ForwardDelta{
			Position: binary.BigEndian.Uint32(record), Base: binary.BigEndian.Uint32(record[4:]),
			Offset: offset, Length: int64(binary.BigEndian.Uint32(record[8:])),
		}
		offset += delta.Length
		if max(delta.Position, delta.Base) >= p.ObjectCount || offset > p.sections.forwardEntries.getEnd() {
			return p.NewDamageError("malformed forward delta of position %d", delta.Position)
		}
		visit(delta)
	}
	return nil
}

// GetNewestForwardSpan returns the table of the forward deltas, and up to entryBytes of the newest ones.
func (p *Pack) GetNewestForwardSpan(entryBytes int64) blockcache.Span {
	entryBytes = min(entryBytes, p.sections.forwardEntries.length)
	return p.File.GetSpan(p.sections.forwardTable.offset-entryBytes, entryBytes+p.sections.forwardTable.length)
}
