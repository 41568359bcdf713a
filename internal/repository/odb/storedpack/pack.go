package storedpack

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

// Pack reads a stored pack in place. It is safe for concurrent use.
type Pack struct {
	*Summary
	File *blockcache.File
	// PrefersPrefix makes searches start with the prefix's lookup table. It needs HasPrefixLookup.
	PrefersPrefix atomic.Bool

	sections             layout
	rowSize              int64
	lookup, prefixLookup table
	commits              recordSet
	bitmaps              recordSet
}

// Open returns the pack in file, which summary describes. It does no I/O.
func Open(summary *Summary, file *blockcache.File) *Pack {
	p := &Pack{Summary: summary, File: file, sections: summary.getLayout(), rowSize: GetRowSize(summary.Format)}
	p.lookup = table{p.GetLookupSpan(), int64(summary.ObjectCount)}
	if graph := summary.Graph; graph != nil {
		p.commits = recordSet{table{p.getSpan(p.sections.commitTable), graph.CommitCount}, p.getSpan(p.sections.commits)}
		p.bitmaps = recordSet{table{p.getSpan(p.sections.bitmapTable), graph.BitmapCount}, p.getSpan(p.sections.bitmaps)}
		p.prefixLookup = table{p.GetPrefixLookupSpan(), p.sections.prefixLookup.length / pairSize}
	}
	return p
}

// ReadRow sets row to the row at position.
func (p *Pack) ReadRow(access *blockcache.Access, position uint32, row *Row) error {
	if position >= p.ObjectCount {
		return p.NewDamageError("position %d is out of range", position)
	}
	encoded, err := access.Read(p.GetRowsSpan(position, 1))
	if err != nil {
		return err
	}
	return p.decodeRow(encoded, position, row)
}

// VisitRows calls visit for count rows from position first on, after it has set row to each.
func (p *Pack) VisitRows(access *blockcache.Access, first, count uint32, row *Row, visit func(position uint32) error) error {
	for position, end := first, first+count; position < end; {
		// Read the rows that lie in one block, or one row that spans two.
		blockRemainder := blockcache.BlockSize - p.GetRowsSpan(position, 0).Offset%blockcache.BlockSize
		rowCount := min(uint32(max((blockRemainder-offsetSize)/p.rowSize, 1)), end-position)
		encoded, err := access.Read(p.GetRowsSpan(position, rowCount))
		for ; err == nil && len(encoded) > offsetSize; encoded, position = encoded[p.rowSize:], position+1 {
			if err = p.decodeRow(encoded[:p.rowSize+offsetSize], position, row); err == nil {
				err = visit(position)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MeasureVerbatimEntries returns the length of count entries from position first on, if each
// is whole or an offset delta against a position from minBase on. Otherwise it returns 0.
func (p *Pack) MeasureVerbatimEntries(access *blockcache.Access, first, count, minBase uint32) (int64, error) {
	encoded, err := access.Read(p.GetRowsSpan(first, count))
	if err != nil {
		return 0, err
	}
	const baseOffset = offsetSize + attributeSize
	offset := decodeUint40(encoded)
	for ; len(encoded) > offsetSize; encoded = encoded[p.rowSize:] {
		if encoded[baseOffset-1]&refDeltaFlag != 0 || binary.BigEndian.Uint32(encoded[baseOffset:]) < minBase {
			return 0, nil
		}
	}
	return max(decodeUint40(encoded)-offset, 0), nil
}

func (p *Pack) decodeRow(encoded []byte, position uint32, row *Row) error {
	row.decode(encoded)
	if row.Offset < pack.HeaderSize || row.Length <= 0 || row.Offset+row.Length > p.PackSize ||
		row.Type < object.TypeCommit || row.Type > object.TypeTag || row.Base != NoBase && row.Base >= p.ObjectCount {
		return p.NewDamageError("malformed row at position %d", position)
	}
	return nil
}

// NewDamageError returns an error that wraps blockcache.ErrDamaged and names the pack.
func (p *Pack) NewDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: %w", blockcache.ErrDamaged, p.File.GetKey(), fmt.Errorf(format, arguments...))
}

// GetFileSpan returns the git pack and the trailer.
func (p *Pack) GetFileSpan() blockcache.Span { return p.File.GetSpan(0, p.Checksums.GetFileSize()) }

// GetPackSpan returns the git pack.
func (p *Pack) GetPackSpan() blockcache.Span { return p.File.GetSpan(0, p.PackSize) }

// GetTrailerSpan returns the indexes: the rows and what follows them.
func (p *Pack) GetTrailerSpan() blockcache.Span {
	return p.GetFileSpan().Slice(p.sections.rows.offset, maxFileSize)
}

// GetEntrySpan returns the entry that row describes, which may be a pointer.
func (p *Pack) GetEntrySpan(row *Row) blockcache.Span { return p.File.GetSpan(row.Offset, row.Length) }

// GetRowsSpan returns the bytes that count rows from position first are read from.
func (p *Pack) GetRowsSpan(first, count uint32) blockcache.Span {
	return p.File.GetSpan(p.sections.rows.offset+int64(first)*p.rowSize, int64(count)*p.rowSize+offsetSize)
}

// GetGraphSpan returns the commit graph and the bitmaps.
func (p *Pack) GetGraphSpan() blockcache.Span {
	return p.File.GetSpan(p.sections.rows.getEnd(), p.sections.lookup.offset-p.sections.rows.getEnd())
}

// GetGraphAndLookupSpan returns the sections that follow the rows, up to the checksum table.
func (p *Pack) GetGraphAndLookupSpan() blockcache.Span {
	return p.File.GetSpan(p.sections.rows.getEnd(), p.sections.lookup.getEnd()-p.sections.rows.getEnd())
}

// ListDefaultCommitSpans returns what a depth-1 clone of the default branch
// reads of the graph: the first commits' records, and the bitmaps.
func (p *Pack) ListDefaultCommitSpans() []blockcache.Span {
	return []blockcache.Span{
		p.getSpan(p.sections.commitTable).Slice(0, (p.Graph.PrefixCount+1)*pairSize), p.getSpan(p.sections.commits).Slice(0, blockcache.BlockSize),
		p.getSpan(p.sections.bitmapTable), p.getSpan(p.sections.bitmaps),
	}
}

// GetPathIndexSpan returns the changed-path index, which may be empty.
func (p *Pack) GetPathIndexSpan() blockcache.Span { return p.getSpan(p.sections.pathIndex) }

// GetExternalsSpan returns the IDs that the commit graph names and the pack lacks.
func (p *Pack) GetExternalsSpan() blockcache.Span { return p.getSpan(p.sections.externals) }

// GetLookupSpan returns the table from ID prefix to position.
func (p *Pack) GetLookupSpan() blockcache.Span { return p.getSpan(p.sections.lookup) }

// GetPrefixLookupSpan returns the lookup table of the prefix, which may be empty.
func (p *Pack) GetPrefixLookupSpan() blockcache.Span { return p.getSpan(p.sections.prefixLookup) }

func (p *Pack) getSpan(part section) blockcache.Span { return p.File.GetSpan(part.offset, part.length) }
