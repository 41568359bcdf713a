package repostate

import (
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// A table has blocks of minBlockRefCount refs, or larger ones if its index would exceed maxBlockCount.
const (
	minBlockRefCount = 256
	maxBlockCount    = 1024
)

// RefTable is the sorted refs of a checkpoint, in blocks that can be loaded separately.
type RefTable struct {
	Blocks []*RefBlock `cbor:"1,keyasint,omitempty"`
	// Data is the concatenated blocks. It is empty if the table is detached: see Checkpoint.DetachRefs.
	Data []byte `cbor:"2,keyasint,omitempty"`
	// Excerpt is set if the table is detached. It holds the likely bases, encoded as a block.
	Excerpt []byte `cbor:"3,keyasint,omitempty"`
	// BlockExpiries is set if the table was stored detached and refs may expire. It holds the earliest State.GetExpiry of each block, or 0.
	BlockExpiries []Timestamp `cbor:"4,keyasint,omitempty"`

	// slot is that of the table's checkpoint.
	slot uint64
	// getExcerpt returns the result of selectLikelyBases for the table's refs.
	getExcerpt func() []Ref
}

// RefBlock is one block of a RefTable. Once loaded it stays loaded, for all states that share it.
type RefBlock struct {
	_         struct{} `cbor:",toarray"`
	FirstName string
	RefCount  uint32
	Size      uint32
	Checksum  uint32
	// TableSlot is the slot of the block's checkpoint, and Offset its position in RefTable.Data.
	TableSlot uint64 `cbor:"-"`
	Offset    int64  `cbor:"-"`
	// FileKey is set in a block of a RefFile, instead of TableSlot.
	FileKey string `cbor:"-"`

	refs    atomic.Pointer[packedRefs]
	version RunVersion
}

// copyIndex returns b without its content.
func (b *RefBlock) copyIndex() *RefBlock {
	return &RefBlock{FirstName: b.FirstName, RefCount: b.RefCount, Size: b.Size, Checksum: b.Checksum, TableSlot: b.TableSlot, Offset: b.Offset, FileKey: b.FileKey}
}

// GetEnd returns the offset after the block.
func (b *RefBlock) GetEnd() int64 { return b.Offset + int64(b.Size) }

// IsLoaded reports whether LoadBlocks has retained the content of the block.
func (b *RefBlock) IsLoaded() bool { return b.refs.Load() != nil }

// LoadBlocks checks and retains the content of blocks. data is the part of their table that starts at offset.
func LoadBlocks(blocks []*RefBlock, data []byte, offset int64) error {
	for _, block := range blocks {
		start, end := block.Offset-offset, block.GetEnd()-offset
		if end > int64(len(data)) || crc32.Checksum(data[start:end], checksumTable) != block.Checksum {
			return fmt.Errorf("%w: checksum mismatch in the refs at offset %d", ErrDamaged, block.Offset)
		}
		refs, err := parseRefs(data[start:end])
		if err != nil || block.RefCount == 0 || len(refs.offsets) != int(block.RefCount) || refs.getRef(0).Name != block.FirstName {
			return fmt.Errorf("%w: the refs at offset %d are malformed or differ from their index", ErrDamaged, block.Offset)
		}
		block.refs.CompareAndSwap(nil, refs)
	}
	return nil
}

// newRefTable returns the table of about refCount sorted refs for the checkpoint of slot.
func newRefTable(slot uint64, refs iter.Seq[Ref], refCount int) RefTable {
	var table RefTable
	var encodedBlocks [][]byte
	appendBlock := func(refs []Ref) {
		data := encodeRefs(refs)
		block := &RefBlock{FirstName: refs[0].Name, RefCount: uint32(len(refs)), Size: uint32(len(data)), Checksum: crc32.Checksum(data, checksumTable)}
		table.Blocks, encodedBlocks = append(table.Blocks, block), append(encodedBlocks, data)
	}
	blockRefCount := max(minBlockRefCount, refCount/maxBlockCount+1)
	pending := make([]Ref, 0, min(refCount, blockRefCount))
	for ref := range refs {
		pending = append(pending, ref)
		if len(pending) == blockRefCount {
			appendBlock(pending)
			pending = pending[:0]
		}
	}
	if len(pending) > 0 {
		appendBlock(pending)
	}
	table.Data = slices.Concat(encodedBlocks...)
	_ = table.openBlocks(slot) // It parses what appendBlock has just encoded.
	return table
}

// openBlocks sets the fields that are not stored, and loads the blocks unless the table is detached.
func (t *RefTable) openBlocks(slot uint64) error {
	if len(t.BlockExpiries) > 0 && len(t.BlockExpiries) != len(t.Blocks) {
		return errMalformedField
	}
	t.slot = slot
	offset := int64(0)
	for index, block := range t.Blocks {
		if block == nil || index > 0 && block.FirstName <= t.Blocks[index-1].FirstName {
			return errMalformedField
		}
		block.TableSlot, block.Offset = slot, offset
		offset = block.GetEnd()
	}
	if !t.IsDetached() {
		refs := t.iterateRefs()
		t.getExcerpt = sync.OnceValue(func() []Ref { return selectLikelyBases(refs) })
		return LoadBlocks(t.Blocks, t.Data, 0)
	}
	excerpt, err := parseRefs(t.Excerpt)
	t.getExcerpt = sync.OnceValue(func() []Ref { return slices.Collect(RefRun{stored: excerpt, Names: NewPrefixRange("")}.All()) })
	return err
}

// IsDetached reports whether Data is stored apart from the checkpoint.
func (t *RefTable) IsDetached() bool { return len(t.Blocks) > 0 && len(t.Data) == 0 }

// Len returns the ref count.
func (t *RefTable) Len() (refCount int) {
	for _, block := range t.Blocks {
		refCount += int(block.RefCount)
	}
	return refCount
}

// iterateRefs yields the refs of a table whose blocks are loaded.
func (t *RefTable) iterateRefs() iter.Seq[Ref] {
	refs := newRefMap(t)
	return refs.iterateRange(NewPrefixRange(""))
}
