package odb

import (
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// packSearch returns the location of an object in the pack at ordinal, or noLocation.
type packSearch func(access *blockcache.Access, ordinal int) (location, error)

// locate returns the lowest location of id and sets row to its row, or returns noLocation.
func (v *view) locate(access *blockcache.Access, id *object.ID, row *storedpack.Row) (location, error) {
	return v.searchPacks(access, storedpack.GetKey(id), func(access *blockcache.Access, ordinal int) (location, error) {
		return v.locateInPack(access, ordinal, id, row)
	})
}

func (v *view) locateInPack(access *blockcache.Access, ordinal int, id *object.ID, row *storedpack.Row) (location, error) {
	stored, err := v.openPack(ordinal)
	if err != nil {
		return noLocation, err
	}
	position, isFound, err := stored.FindObject(access, id, row)
	return v.packs.joinLocation(ordinal, position, isFound), err
}

// locateKeyInPack returns the lowest location in the pack at ordinal of an ID that starts with key, or noLocation. It reads no row.
func (v *view) locateKeyInPack(access *blockcache.Access, ordinal int, key uint32) (location, error) {
	stored, err := v.openPack(ordinal)
	if err != nil {
		return noLocation, err
	}
	position, isFound, err := stored.FindKey(access, key)
	return v.packs.joinLocation(ordinal, position, isFound), err
}

// searchPacks returns the first result of search in the packs that may have key.
func (v *view) searchPacks(access *blockcache.Access, key uint32, search packSearch) (at location, err error) {
	at, lastOrdinal := noLocation, 0
	v.packs.visitCandidates(key, func(ordinal int, _ bool) bool {
		lastOrdinal = ordinal
		at, err = search(access, ordinal)
		return at == noLocation && err == nil
	})
	if err != nil && errors.Is(err, blockcache.ErrDeferred) && !v.isAwaitingPrefix() {
		v.requestLaterCandidates(access, key, lastOrdinal, search)
	}
	return at, err
}

// requestLaterCandidates makes the packs after deferredOrdinal that may have key
// load in the same round. A key in several small packs is skipped: it is a
// popular base that completed thin packs, so an earlier pack has it too.
func (v *view) requestLaterCandidates(access *blockcache.Access, key uint32, deferredOrdinal int, search packSearch) {
	var matches []int
	v.packs.visitCandidates(key, func(ordinal int, isFilterMatch bool) bool {
		if isFilterMatch {
			matches = append(matches, ordinal)
		} else if ordinal > deferredOrdinal {
			at, _ := search(access, ordinal)
			return at == noLocation
		}
		return len(matches) < 2
	})
	if len(matches) == 1 {
		_, _ = search(access, matches[0])
	}
}

// requireLocation is locate with ErrNotFound for an absent object.
func (v *view) requireLocation(access *blockcache.Access, id object.ID, row *storedpack.Row) (location, error) {
	at, err := v.locate(access, &id, row)
	if err == nil && at == noLocation {
		return at, newNotFoundError(id)
	}
	return at, err
}

func newNotFoundError(id object.ID) error { return fmt.Errorf("%w: %s", ErrNotFound, id) }
