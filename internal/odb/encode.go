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

// encodeEntry compresses an object: as a delta against baseID if that is not
// zero and the delta is small, and otherwise whole.
func (v *view) encodeEntry(access *blockcache.Access, at location, baseID object.ID) (encodedEntry, error) {
	key := v.newDerivedKey(at, derivedEntry)
	key.base = baseID
	if entry, isFound := getDerived[encodedEntry](v, key); isFound {
		return entry, nil
	}
	var row storedpack.Row
	if err := v.readRow(access, at, &row); err != nil {
		return encodedEntry{}, err
	}
	payload, base, err := v.readTargetAndBase(access, at, baseID)
	if err != nil {
		return encodedEntry{}, err
	}
	entry := encodedEntry{header: pack.EntryHeader{Type: row.Type}}
	if maxSize := len(payload)/2 - v.packs.format.Size(); base != nil && maxSize > 0 {
		if delta := pack.CreateDelta(nil, base, payload, maxSize); delta != nil {
			payload, entry.header = delta, pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: baseID}
		}
	}
	entry.header.Size, entry.compressed = int64(len(payload)), bytes.Clone(pack.Deflate(nil, payload))
	v.setDerived(key, entry, len(entry.compressed)+4*idBytes)
	return entry, nil
}

// readTargetAndBase returns a nil base if baseID is zero or absent.
func (v *view) readTargetAndBase(access *blockcache.Access, at location, baseID object.ID) (target, base []byte, err error) {
	if !baseID.IsZero() {
		var row storedpack.Row
		baseLocation, err := v.locate(access, &baseID, &row)
		if baseLocation != noLocation {
			// Both chains are requested before either is inflated, to share one round.
			_, targetErr := v.loadChain(access, at)
			if _, err = v.loadChain(access, baseLocation); err == nil && targetErr == nil {
				base, err = v.readContent(access, baseLocation)
			}
			err = cmp.Or(err, targetErr)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	target, err = v.readContent(access, at)
	return target, base, err
}
