package packgen

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

// maxDeltaObjectBytes is the largest object for which a request computes a delta.
const maxDeltaObjectBytes = 64 << 20

// maxComparedEntryBytes is the largest stored entry that replaces a longer new encoding.
const maxComparedEntryBytes = 64 << 10

// encodedEntry is a pack entry that is not stored.
type encodedEntry struct {
	header     pack.EntryHeader
	compressed []byte
}

// candidateBase is a base to try for a new delta. A zero id is none.
type candidateBase struct {
	id object.ID
	// isNamedByOffset means that the entry's header will not hold id.
	isNamedByOffset bool
}

type candidateBases [candidateCount]candidateBase

const candidateCount = 3

// entryEncoder encodes objects for one goroutine.
type entryEncoder struct {
	reader *packreader.Reader
	// permits is odb.Resources.EncodePermits.
	permits           chan struct{}
	index             pack.DeltaIndex
	compressionBuffer []byte
}

// encodeEntry compresses an object: as the smallest delta against one of its
// candidate bases if that is small, and otherwise whole.
func (e *entryEncoder) encodeEntry(ctx context.Context, access *blockcache.Access, encoding *encodingPlan) (encodedEntry, error) {
	key := packreader.NewDerivedKey(e.reader.Packs, encoding.at, encoding.bases)
	if entry, isFound := packreader.GetDerived[encodedEntry](e.reader.Derived, key); isFound {
		return entry, nil
	}
	if err := e.loadChains(access, encoding); err != nil {
		return encodedEntry{}, err
	}
	select {
	case e.permits <- struct{}{}:
		defer func() { <-e.permits }()
	case <-ctx.Done():
		return encodedEntry{}, context.Cause(ctx)
	}
	header, payload, err := e.choosePayload(access, encoding)
	if err != nil {
		return encodedEntry{}, err
	}
	header.Size, e.compressionBuffer = int64(len(payload)), pack.Deflate(e.compressionBuffer[:0], payload)
	entry := encodedEntry{header, bytes.Clone(e.compressionBuffer)}
	if encoding.storedLength > 0 && encoding.storedLength <= int64(len(entry.compressed)) {
		if entry, err = e.readStoredEntry(access, encoding); err != nil {
			return encodedEntry{}, err
		}
	}
	e.reader.Derived.Set(key, entry, len(entry.compressed)+(candidateCount+3)*packreader.IDBytes)
	return entry, nil
}

// readStoredEntry requires that encoding has a storedLength.
func (e *entryEncoder) readStoredEntry(access *blockcache.Access, encoding *encodingPlan) (encodedEntry, error) {
	entry, err := e.reader.FindEntryAt(access, encoding.at)
	if err != nil {
		return encodedEntry{}, err
	}
	data, err := access.Read(entry)
	if err != nil {
		return encodedEntry{}, err
	}
	header, headerLength, err := pack.ParseEntryHeader(e.reader.Packs.Format, data)
	if err != nil {
		return encodedEntry{}, fmt.Errorf("%w: %s at offset %d: %w", odb.ErrDamaged, entry.File.GetKey(), entry.Offset, err)
	}
	return encodedEntry{header, bytes.Clone(data[headerLength:])}, nil
}

// loadChains requests the delta chains of the object and of its bases in one round.
func (e *entryEncoder) loadChains(access *blockcache.Access, encoding *encodingPlan) error {
	err := e.reader.Contents.Load(access, encoding.at)
	for index, candidate := range encoding.bases {
		if !candidate.id.IsZero() {
			baseErr := e.reader.Contents.Load(access, encoding.baseLocations[index])
			err = cmp.Or(err, baseErr)
		}
	}
	return err
}

// choosePayload returns the object's content or a delta, and a header without the size.
func (e *entryEncoder) choosePayload(access *blockcache.Access, encoding *encodingPlan) (pack.EntryHeader, []byte, error) {
	target, err := e.reader.Contents.Read(access, encoding.at)
	if err != nil {
		return pack.EntryHeader{}, nil, err
	}
	header, payload := pack.EntryHeader{Type: encoding.objectType}, target
	maxSize := len(target) / 2 // It includes the base's ID.
	for index, candidate := range encoding.bases {
		idSize := e.reader.Packs.Format.Size()
		if candidate.isNamedByOffset {
			idSize = 0
		}
		if candidate.id.IsZero() || maxSize <= idSize {
			continue
		}
		base, err := e.reader.Contents.Read(access, encoding.baseLocations[index])
		if err != nil {
			return header, nil, err
		}
		e.index.Reset(base)
		if delta := e.index.CreateDelta(nil, target, maxSize-idSize); delta != nil {
			payload, maxSize = delta, len(delta)+idSize-1
			header = pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: candidate.id}
		}
	}
	return header, payload, nil
}
