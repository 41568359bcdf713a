package odb

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// Info is what the indexes know about an object.
type Info struct {
	// Size is the inflated size in bytes.
	Size int64
	// Type is 0 if no live pack has the object.
	Type object.Type
	// Condemned reports that only condemned packs have the object.
	Condemned bool
}

// IsAbsent reports whether no live pack has the object.
func (i Info) IsAbsent() bool { return i.Type == 0 }

// Lookup returns one Info for each of ids. The whole batch costs the round
// trips of a single lookup.
func (s *Snapshot) Lookup(ctx context.Context, ids []object.ID) ([]Info, error) {
	return retryWithResult(ctx, s, func(v *view) ([]Info, error) {
		infos := make([]Info, len(ids))
		var row storedpack.Row
		return infos, v.reader.RunBatch(ctx, len(ids), func(access *blockcache.Access, index int) error {
			at, err := v.locate(access, &ids[index], &row)
			if at != noLocation {
				infos[index] = v.newInfo(at, &row)
			}
			return err
		})
	})
}

func (v *view) newInfo(at location, row *storedpack.Row) Info {
	return Info{Size: row.Size, Type: row.Type, Condemned: at >= v.packs.starts[v.packs.groups[1].first]}
}

// locate returns the lowest location of id and sets row to its row, or returns noLocation.
func (v *view) locate(access *blockcache.Access, id *object.ID, row *storedpack.Row) (at location, err error) {
	at, lastOrdinal := noLocation, 0
	v.packs.visitCandidates(storedpack.GetKey(id), func(ordinal int, _ bool) bool {
		lastOrdinal = ordinal
		at, err = v.locateInPack(access, ordinal, id, row)
		return at == noLocation && err == nil
	})
	if errors.Is(err, blockcache.ErrDeferred) {
		v.requestLaterCandidates(access, id, lastOrdinal)
	}
	return at, err
}

func (v *view) locateInPack(access *blockcache.Access, ordinal int, id *object.ID, row *storedpack.Row) (location, error) {
	stored, err := v.openPack(ordinal)
	if err != nil {
		return noLocation, err
	}
	position, isFound, err := stored.FindObject(access, id, row)
	if !isFound {
		return noLocation, err
	}
	return v.packs.starts[ordinal] + position, nil
}

// requestLaterCandidates makes the packs after deferredOrdinal that may have id
// load in the same round. An ID in several small packs is skipped: it is a
// popular base that completed thin packs, so an earlier pack has it too.
func (v *view) requestLaterCandidates(access *blockcache.Access, id *object.ID, deferredOrdinal int) {
	var row storedpack.Row
	var matches []int
	v.packs.visitCandidates(storedpack.GetKey(id), func(ordinal int, isFilterMatch bool) bool {
		if isFilterMatch {
			matches = append(matches, ordinal)
		} else if ordinal > deferredOrdinal {
			at, _ := v.locateInPack(access, ordinal, id, &row)
			return at == noLocation
		}
		return len(matches) < 2
	})
	if len(matches) == 1 {
		_, _ = v.locateInPack(access, matches[0], id, &row)
	}
}

// locateAll returns the location of each of ids, or noLocation for an absent one.
func (v *view) locateAll(ctx context.Context, ids []object.ID) ([]location, error) {
	locations := make([]location, len(ids))
	var row storedpack.Row
	return locations, v.reader.RunBatch(ctx, len(ids), func(access *blockcache.Access, index int) (err error) {
		locations[index], err = v.locate(access, &ids[index], &row)
		return err
	})
}

// requireAll is locateAll with ErrNotFound for an absent object.
func (v *view) requireAll(ctx context.Context, ids []object.ID) ([]location, error) {
	locations, err := v.locateAll(ctx, ids)
	if err != nil {
		return nil, err
	}
	for index, at := range locations {
		if at == noLocation {
			return nil, newNotFoundError(ids[index])
		}
	}
	return locations, nil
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
