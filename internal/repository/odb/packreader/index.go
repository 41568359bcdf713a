package packreader

import (
	"fmt"
	"sync"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Index opens the packs of a list, and reads their rows by location.
type Index struct {
	Packs  *packlist.List
	Blocks *blockcache.Reader
	opened openedPacks
	// attachmentFiles maps an attachmentFileKey to a *blockcache.File.
	attachmentFiles sync.Map
}

func (x *Index) OpenPack(ordinal int) (*storedpack.Pack, error) {
	if stored := x.opened.getPack(ordinal); stored != nil {
		return stored, nil
	}
	stored, err := OpenStoredPack(x.Blocks, x.Packs.GetPack(ordinal))
	if err != nil {
		return nil, err
	}
	stored.File.Tag = ordinal
	return x.opened.addPack(ordinal, stored), nil
}

// OpenStoredPack opens a pack that need not be in any list. It does no I/O.
func OpenStoredPack(reader *blockcache.Reader, listed *repostate.Pack) (*storedpack.Pack, error) {
	if listed.IsCohort() {
		return nil, &packlist.DetachedError{Packs: []*repostate.Pack{listed}}
	}
	summary, err := storedpack.ParseSummary(listed.Summary)
	if err != nil {
		return nil, fmt.Errorf("open pack %s: %w", listed.Key, err)
	}
	if summary.ObjectCount != listed.ObjectCount || summary.Checksums.GetFileSize() > listed.Size {
		return nil, fmt.Errorf("%w: %s: the summary contradicts the size %d or the object count %d",
			blockcache.ErrDamaged, listed.Key, listed.Size, listed.ObjectCount)
	}
	return storedpack.Open(summary, reader.OpenFile(listed.Key, summary.Checksums)), nil
}

func (x *Index) OpenLocation(at packlist.Location) (stored *storedpack.Pack, position uint32, err error) {
	ordinal, position := x.Packs.SplitLocation(at)
	stored, err = x.OpenPack(ordinal)
	return stored, position, err
}

// ReadRow sets row to the row at a location.
func (x *Index) ReadRow(access *blockcache.Access, at packlist.Location, row *storedpack.Row) error {
	stored, position, err := x.OpenLocation(at)
	if err != nil {
		return err
	}
	return stored.ReadRow(access, position, row)
}

// requireRowAndEntry loads the entry at a location in a layer without waiting for its row.
func (x *Index) requireRowAndEntry(access *blockcache.Access, at packlist.Location) error {
	stored, position, err := x.OpenLocation(at)
	if err != nil {
		return err
	}
	sections, row := x.Packs.GetPack(stored.File.Tag).Sections, stored.GetRowsSpan(position, 1)
	if sections == nil {
		return nil
	}
	var loaded storedpack.Row
	if stored.ReadRow(access.NewProbe(), position, &loaded) == nil {
		return access.Require(stored.GetEntrySpan(&loaded))
	}
	start, end := sections.FindEntryRange(position)
	return access.Require(row, stored.GetPackSpan().Slice(start, end-start))
}
