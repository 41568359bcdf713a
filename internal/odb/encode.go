package odb

import (
	"bytes"
	"cmp"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// maxDeltaObjectBytes is the largest object for which a request computes a delta.
const maxDeltaObjectBytes = 64 << 20

// encodedEntry is a pack entry that is not stored.
type encodedEntry struct {
	header     pack.EntryHeader
	compressed []byte
}

// candidateBases holds the bases to try for a new delta. A zero ID is none.
type candidateBases [candidateCount]object.ID

const candidateCount = 3

// encodeEntry compresses an object: as the smallest delta against one of
// baseIDs if that is small, and otherwise whole.
func (v *view) encodeEntry(access *blockcache.Access, at location, baseIDs candidateBases) (encodedEntry, error) {
	key := v.newDerivedKey(at, derivedEntry)
	key.bases = baseIDs
	if entry, isFound := getDerived[encodedEntry](v, key); isFound {
		return entry, nil
	}
	var row storedpack.Row
	if err := v.readRow(access, at, &row); err != nil {
		return encodedEntry{}, err
	}
	target, bases, err := v.readTargetAndBases(access, at, baseIDs)
	if err != nil {
		return encodedEntry{}, err
	}
	entry, payload := encodedEntry{header: pack.EntryHeader{Type: row.Type}}, target
	maxSize := len(target)/2 - v.packs.format.Size()
	for index, base := range bases {
		if base == nil || maxSize <= 0 {
			continue
		}
		if delta := pack.CreateDelta(nil, base, target, maxSize); delta != nil {
			payload, maxSize, entry.header = delta, len(delta)-1, pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: baseIDs[index]}
		}
	}
	entry.header.Size, entry.compressed = int64(len(payload)), bytes.Clone(pack.Deflate(nil, payload))
	v.setDerived(key, entry, len(entry.compressed)+(candidateCount+3)*idBytes)
	return entry, nil
}

// readTargetAndBases returns nil for a base that is zero or absent. It requests
// every chain before it inflates any, so that they share one round.
func (v *view) readTargetAndBases(access *blockcache.Access, at location, baseIDs candidateBases) (target []byte, bases [candidateCount][]byte, err error) {
	_, err = v.loadChain(access, at)
	var locations [candidateCount]location
	for index := range baseIDs {
		if locations[index] = noLocation; baseIDs[index].IsZero() {
			continue
		}
		var row storedpack.Row
		var baseErr error
		if locations[index], baseErr = v.locate(access, &baseIDs[index], &row); locations[index] != noLocation {
			_, baseErr = v.loadChain(access, locations[index])
		}
		err = cmp.Or(err, baseErr)
	}
	for index, base := range locations {
		if err == nil && base != noLocation {
			bases[index], err = v.readContent(access, base)
		}
	}
	if err == nil {
		target, err = v.readContent(access, at)
	}
	return target, bases, err
}
