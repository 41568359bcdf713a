package odb

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// OpenPack returns the git pack inside a stored pack, for mostly sequential
// reads. They fail with ErrPackMissing if the pack has been deleted.
func (s *Snapshot) OpenPack(ctx context.Context, listed *repostate.Pack) (*io.SectionReader, error) {
	stored, err := openStoredPack(s.current.Load().reader, listed)
	if err != nil {
		return nil, err
	}
	return blockcache.NewSectionReader(ctx, stored.GetPackSpan()), nil
}

// ReadEntries returns the entries of a pack in offset order, or ErrPackMissing.
func (s *Snapshot) ReadEntries(ctx context.Context, listed *repostate.Pack) ([]pack.Entry, error) {
	set := s.openSinglePack(listed).NewSet()
	if _, err := set.view.openPack(0); err != nil {
		return nil, err
	}
	set.members.AddRange(0, uint64(listed.ObjectCount))
	entries := make([]pack.Entry, 0, listed.ObjectCount)
	bases := make([]uint32, 0, listed.ObjectCount)
	err := set.visitRows(ctx, func(_ location, row *storedpack.Row) error {
		entries = append(entries, pack.Entry{ID: row.GetID(), Type: row.Type, Size: row.Size, Offset: row.Offset, Length: row.Length})
		bases = append(bases, row.Base)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for position, base := range bases {
		if base != storedpack.NoBase {
			entries[position].BaseOffset = entries[base].Offset
		}
	}
	return entries, nil
}

func (s *Snapshot) openSinglePack(listed *repostate.Pack) *Snapshot {
	return s.cache.newSnapshot(s.cache.newView(newPackList(s.GetFormat(), []*repostate.Pack{listed})), nil)
}
