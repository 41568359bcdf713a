package odb

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

var errIndexMismatch = errors.New("the entry contradicts the index")

// ReadObject returns an object's content, which callers must not modify, or ErrNotFound.
func (s *Snapshot) ReadObject(ctx context.Context, id object.ID) (objectType object.Type, content []byte, err error) {
	err = s.runOne(ctx, func(v *view, access *blockcache.Access) error {
		var row storedpack.Row
		at, err := v.locatePrefetched(access, id, &row)
		if err != nil {
			return err
		}
		objectType = row.Type
		content, err = v.readContent(access, at)
		return err
	})
	return objectType, content, err
}

// Prefetch loads the entries of ids and of their delta bases in parallel, so
// that reading them next waits for nothing. It skips absent and huge objects.
func (s *Snapshot) Prefetch(ctx context.Context, ids []object.ID) error {
	return s.retry(ctx, func(v *view) error {
		locations := make(map[object.ID]location, len(ids))
		defer v.prefetched.Store(&locations)
		return v.visitLocations(ctx, ids, func(access *blockcache.Access, index int, at location, row *storedpack.Row) (err error) {
			if locations[ids[index]] = at; row.Length <= maxBufferedEntryBytes {
				_, err = v.loadChain(access, at)
			}
			return err
		})
	})
}

// locatePrefetched is requireLocation. It searches no lookup table for an ID of the last Prefetch.
func (v *view) locatePrefetched(access *blockcache.Access, id object.ID, row *storedpack.Row) (location, error) {
	if locations := v.prefetched.Load(); locations != nil {
		if at, isFound := (*locations)[id]; isFound {
			return at, v.readRow(access, at, row)
		}
	}
	return v.requireLocation(access, id, row)
}

// PrefetchTrees is Snapshot.Prefetch for the trees among the members. It needs no lookup.
func (s *ObjectSet) PrefetchTrees(ctx context.Context) error {
	var trees []location
	err := s.visitRows(ctx, func(at location, row *storedpack.Row) error {
		if row.Type == object.TypeTree && row.Length <= maxBufferedEntryBytes {
			trees = append(trees, at)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.view.reader.RunBatch(ctx, len(trees), func(access *blockcache.Access, index int) error {
		_, err := s.view.loadChain(access, trees[index])
		return err
	})
}

// deltaChain is the entries that an object is computed from.
type deltaChain struct {
	stored *storedpack.Pack
	// links starts with the object itself, and each next one is a delta base.
	links []chainLink
	// base is the cached content that the last link applies to, or nil if that
	// link is a whole object. Without links it is the object's own content.
	base []byte
}

type chainLink struct {
	at  location
	row storedpack.Row
}

// loadChain follows the delta bases in the index, and then loads all their entries at once.
func (v *view) loadChain(access *blockcache.Access, at location) (chain deltaChain, err error) {
	var position uint32
	if chain.stored, position, err = v.openLocation(at); err != nil {
		return chain, err
	}
	var spans []blockcache.Span
	for packStart := at - position; position != storedpack.NoBase; {
		link := chainLink{at: packStart + position}
		if chain.base = v.contents.getContent(link.at); chain.base != nil {
			break
		}
		if err := chain.stored.ReadRow(access, position, &link.row); err != nil {
			return chain, err
		}
		if len(chain.links) >= int(chain.stored.ObjectCount) {
			return chain, chain.stored.NewDamageError("delta cycle at position %d", position)
		}
		if span := chain.stored.GetEntrySpan(&link.row); !span.IsLoaded() {
			spans = append(spans, span)
		}
		chain.links, position = append(chain.links, link), link.row.Base
	}
	return chain, access.Require(spans...)
}

// readContent returns an object's content, which callers must not modify.
func (v *view) readContent(access *blockcache.Access, at location) ([]byte, error) {
	chain, err := v.loadChain(access, at)
	if err != nil {
		return nil, err
	}
	content := chain.base
	for index := len(chain.links) - 1; index >= 0; index-- {
		link := &chain.links[index]
		entry, err := access.Read(chain.stored.GetEntrySpan(&link.row))
		if err != nil {
			return nil, err
		}
		if content, err = decodeEntry(chain.stored.Format, entry, &link.row, content); err != nil {
			return nil, chain.stored.NewDamageError("object %s: %w", link.row.GetID(), err)
		}
		if link.row.Type == object.TypeTree || index > 0 || link.row.Base != storedpack.NoBase {
			v.contents.setContent(link.at, content)
		}
	}
	return content, nil
}

// decodeEntry returns the object in entry, which is a delta against base if row says so.
func decodeEntry(format object.Format, entry []byte, row *storedpack.Row, base []byte) ([]byte, error) {
	header, headerLength, err := pack.ParseEntryHeader(format, entry)
	if err != nil {
		return nil, err
	}
	if header.IsDelta() != (row.Base != storedpack.NoBase) {
		return nil, errIndexMismatch
	}
	content, _, err := pack.Inflate([]byte{}, entry[headerLength:], header.Size)
	if err == nil && header.IsDelta() {
		if _, size, _, _ := pack.ParseDeltaSizes(content); size != row.Size {
			return nil, errIndexMismatch
		}
		content, err = pack.ApplyDelta([]byte{}, base, content)
	}
	if err == nil && int64(len(content)) != row.Size {
		return nil, errIndexMismatch
	}
	return content, err
}

func (v *view) readTypedContent(access *blockcache.Access, at location, expected object.Type) ([]byte, error) {
	var row storedpack.Row
	if err := v.readRow(access, at, &row); err != nil {
		return nil, err
	}
	if row.Type != expected {
		return nil, fmt.Errorf("object %s is a %s, not a %s", row.GetID(), row.Type, expected)
	}
	return v.readContent(access, at)
}
