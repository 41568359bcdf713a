package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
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
		return infos, v.visitLocations(ctx, ids, func(_ *blockcache.Access, index int, at location, row *storedpack.Row) error {
			infos[index] = v.newInfo(at, row)
			return nil
		})
	})
}

func (v *view) newInfo(at location, row *storedpack.Row) Info {
	return Info{Size: row.Size, Type: row.Type, Condemned: at >= v.packs.starts[v.packs.groups[1].first]}
}
