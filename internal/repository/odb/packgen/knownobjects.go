package packgen

import (
	"bytes"
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// knownObject is the lowest location of an object, and its row there.
type knownObject struct {
	at  packlist.Location
	row storedpack.Row
}

// locateBases finds in one batch the objects that the planner would otherwise
// look up one by one: the hinted bases, and the originals of the bases that completed thin packs.
func (p *packPlanner) locateBases(ctx context.Context) error {
	bases := roaring.New()
	err := p.reader.VisitRows(ctx, p.source.Packs.RemoveFirstPack(p.members), func(at packlist.Location, row *storedpack.Row) error {
		if row.Base != storedpack.NoBase {
			_, position := p.source.Packs.SplitLocation(at)
			if base := at - position + row.Base; !p.members.Contains(base) {
				bases.Add(base)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var ids []object.ID
	err = p.reader.VisitRows(ctx, bases, func(at packlist.Location, row *storedpack.Row) error {
		if p.hasUnrelatedOriginal(row) {
			p.addKnownObject(at, row)
		} else {
			ids = append(ids, row.GetID())
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, id := range p.hints.ClientVersions {
		if !id.IsZero() {
			ids = append(ids, id)
		}
	}
	return p.reader.Locator.VisitLocations(ctx, ids, func(_ *blockcache.Access, _ int, at packlist.Location, row *storedpack.Row) error {
		p.addKnownObject(at, row)
		return nil
	})
}

// hasUnrelatedOriginal reports whether the first upload that holds the delta base with row has no object of the
// client or of the pack. The copy in row then stands for that original, whose lookup would cost a read of the upload.
func (p *packPlanner) hasUnrelatedOriginal(row *storedpack.Row) bool {
	packs := p.source.Packs
	if !packs.HasIndex() || !p.clientObjects.IsEmpty() {
		return false
	}
	matches := packs.ListFilterMatches(storedpack.GetKey(new(row.GetID())))
	return len(matches) > 0 && packs.IsIndexedUpload(matches[0]) &&
		!p.members.IntersectsWithInterval(uint64(packs.GetStart(matches[0])), uint64(packs.GetStart(matches[0]+1)))
}

// addKnownObject returns the ID of the object, whose lowest location is at.
func (p *packPlanner) addKnownObject(at packlist.Location, row *storedpack.Row) object.ID {
	id, known := row.GetID(), knownObject{at, *row}
	known.row.RawID = bytes.Clone(row.RawID) // The original would keep its block in memory.
	p.knownObjects[id] = known
	return id
}

// locateObject is reader.Locator.Locate. It reads nothing for a known object.
func (p *packPlanner) locateObject(id object.ID, row *storedpack.Row) (packlist.Location, error) {
	if known, isFound := p.knownObjects[id]; isFound {
		*row = known.row
		return known.at, nil
	}
	return p.reader.Locator.Locate(p.access, &id, row)
}

// locateOriginal sets row, which describes a copy of an object, to the row at its lowest location.
func (p *packPlanner) locateOriginal(row *storedpack.Row) (packlist.Location, error) {
	id := row.GetID()
	at, err := p.locateObject(id, row)
	if err == nil && at == packlist.NoLocation {
		err = packreader.NewNotFoundError(id)
	}
	return at, err
}
