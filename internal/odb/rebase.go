package odb

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// maxRebaseDistance limits the stored deltas that the search for one base follows.
const maxRebaseDistance = 64

// findRelatedBase returns a new base for a delta whose stored base the client
// will not have, or the zero ID. Objects that are near each other in the stored
// delta tree are similar, so it takes the nearest ancestor that the client has
// by then, or an object sent earlier that descends from the same ancestor.
//
// The search leaves a pack only at its first step, for the original of a base
// that completed a thin pack: every further pack could cost a round trip.
func (p *packPlanner) findRelatedBase(at location, row *storedpack.Row) (object.ID, error) {
	if p.descendants == nil {
		p.descendants = map[location]object.ID{}
	}
	id, ancestor, ancestorRow := row.GetID(), at, *row
	for distance := 0; distance < maxRebaseDistance && ancestorRow.Base != storedpack.NoBase; distance++ {
		ordinal, _ := p.packs.splitLocation(ancestor)
		ancestor = p.packs.starts[ordinal] + ancestorRow.Base
		err := p.view.readRow(p.access, ancestor, &ancestorRow)
		if err == nil && distance == 0 && ordinal > 0 {
			ancestor, err = p.view.requireLocation(p.access, ancestorRow.GetID(), &ancestorRow)
		}
		if err != nil {
			return object.ID{}, err
		}
		if isSent := p.members.Contains(ancestor); isSent && ancestor < at || !isSent && p.clientObjects.Contains(ancestor) {
			return ancestorRow.GetID(), nil
		}
		if relative, isFound := p.descendants[ancestor]; isFound && relative != id {
			return relative, nil
		}
		p.descendants[ancestor] = id
	}
	return object.ID{}, nil
}
