package odb

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// The values come from the measurements in journal/fetch-deltas.md.
const (
	// maxRebaseDistance limits the stored deltas that the search for one base follows.
	maxRebaseDistance = 64
	// A stored delta is large if it has minLargeDeltaBytes and 1/largeDeltaRatio of its object's size.
	minLargeDeltaBytes = 512
	largeDeltaRatio    = 64
)

// getOfferedBase returns the caller's base for an object that is stored whole
// or, in a thin pack, as a large delta, and otherwise the zero ID.
func (p *packPlanner) getOfferedBase(row *storedpack.Row) object.ID {
	isSmall := row.Length < max(minLargeDeltaBytes, row.Size/largeDeltaRatio)
	if row.Base != storedpack.NoBase && (isSmall || p.clientObjects.IsEmpty()) || row.Size > maxDeltaObjectBytes {
		return object.ID{}
	}
	return p.deltaBases[row.GetID()]
}

// findCandidateBases returns the bases to try for an object: the caller's, and
// a relative in the stored delta tree. Each is at the client or is sent earlier.
func (p *packPlanner) findCandidateBases(at location, row *storedpack.Row) (bases candidateBases, err error) {
	if row.Size > maxDeltaObjectBytes {
		return bases, nil
	}
	bases[0] = p.deltaBases[row.GetID()]
	if bases[1], err = p.findRelatedBase(at, row); err != nil {
		return bases, err
	}
	if bases[1] == bases[0] {
		bases[1] = object.ID{}
	}
	for index := range bases {
		if bases[index].IsZero() {
			continue
		}
		var baseRow storedpack.Row
		base, err := p.view.locate(p.access, &bases[index], &baseRow)
		if err != nil {
			return bases, err
		}
		isAvailable := base != noLocation && (base < at || !p.members.Contains(base))
		if !isAvailable || baseRow.Type != row.Type || baseRow.Size > maxDeltaObjectBytes {
			bases[index] = object.ID{}
		}
	}
	return bases, nil
}

// findRelatedBase returns a new base for an object that is stored as a
// delta, or the zero ID. Objects that are near each other in the stored
// delta tree are similar, so it takes the nearest ancestor that the client has
// by then, or an object sent earlier that descends from the same ancestor.
//
// The search leaves a pack only at its first step, for the original of a base
// that completed a thin pack: every further pack could cost a round trip.
func (p *packPlanner) findRelatedBase(at location, row *storedpack.Row) (object.ID, error) {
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
