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

// candidateBase is a base to try for a new delta. A zero id is none.
type candidateBase struct {
	id object.ID
	// isNamedByOffset means that the entry's header will not hold id.
	isNamedByOffset bool
}

type candidateBases [candidateCount]candidateBase

const candidateCount = 3

// encodeEntry compresses an object: as the smallest delta against one of
// candidates if that is small, and otherwise whole.
func (v *view) encodeEntry(access *blockcache.Access, at location, candidates candidateBases) (encodedEntry, error) {
	key := v.newDerivedKey(at, derivedEntry)
	key.bases = candidates
	if entry, isFound := getDerived[encodedEntry](v, key); isFound {
		return entry, nil
	}
	var row storedpack.Row
	if err := v.readRow(access, at, &row); err != nil {
		return encodedEntry{}, err
	}
	target, bases, err := v.readTargetAndBases(access, at, candidates)
	if err != nil {
		return encodedEntry{}, err
	}
	entry, payload := encodedEntry{header: pack.EntryHeader{Type: row.Type}}, target
	maxSize := len(target) / 2 // It includes the base's ID.
	for index, base := range bases {
		idSize := v.packs.format.Size()
		if candidates[index].isNamedByOffset {
			idSize = 0
		}
		if base == nil || maxSize <= idSize {
			continue
		}
		if delta := pack.CreateDelta(nil, base, target, maxSize-idSize); delta != nil {
			payload, maxSize = delta, len(delta)+idSize-1
			entry.header = pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: candidates[index].id}
		}
	}
	entry.header.Size, entry.compressed = int64(len(payload)), bytes.Clone(pack.Deflate(nil, payload))
	v.setDerived(key, entry, len(entry.compressed)+(candidateCount+3)*idBytes)
	return entry, nil
}

// readTargetAndBases returns nil for a base that is zero or absent. It requests
// every chain before it inflates any, so that they share one round.
func (v *view) readTargetAndBases(access *blockcache.Access, at location, candidates candidateBases) (target []byte, bases [candidateCount][]byte, err error) {
	_, err = v.loadChain(access, at)
	var locations [candidateCount]location
	for index := range candidates {
		if locations[index] = noLocation; candidates[index].id.IsZero() {
			continue
		}
		var row storedpack.Row
		var baseErr error
		if locations[index], baseErr = v.locate(access, &candidates[index].id, &row); locations[index] != noLocation {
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
