package packgen

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The values come from the measurements in journal/fetch-deltas.md.
const (
	// maxRebaseDistance limits the stored deltas that the search for one base follows.
	maxRebaseDistance = 64
	// A stored delta is large if it has minLargeDeltaBytes and 1/largeDeltaRatio of its object's size.
	minLargeDeltaBytes = 512
	largeDeltaRatio    = 64
	// A stored delta below 1/smallGainRatio of its object's size gets only that share of DeltaHints.MaxEncodedBytes.
	smallGainRatio = 8
)

// mayEncodeAgain reports whether a smaller delta is worth its CPU time for an object whose stored entry can be sent.
func (p *packPlanner) mayEncodeAgain(row *storedpack.Row) bool {
	limit := p.hints.MaxEncodedBytes
	// A new incompressible version rarely resembles the old one. If it did, its pusher or a forward delta would have used that.
	mayBeSimilar := p.isInLaterSegment || isCompressible(row)
	if row.Base == storedpack.NoBase && mayBeSimilar && (p.isNameMatch || !p.hints.ClientVersions[row.GetID()].IsZero()) {
		limit = math.MaxInt64
	}
	if row.Base != storedpack.NoBase && row.Length < row.Size/smallGainRatio {
		limit /= smallGainRatio
	}
	return row.Size <= p.maxEncodedSize && (p.hints.MaxEncodedBytes == 0 || p.encodedBytes < limit)
}

// getOfferedBase returns a hinted base for an object that is stored whole or,
// in a thin pack, as a large delta, and otherwise the zero ID.
func (p *packPlanner) getOfferedBase(row *storedpack.Row) object.ID {
	switch {
	case !p.mayEncodeAgain(row):
	case row.Base == storedpack.NoBase:
		return cmp.Or(p.hints.ClientVersions[row.GetID()], p.similarVersion)
	case isLargeDelta(row):
		return p.hints.ClientVersions[row.GetID()]
	}
	return object.ID{}
}

func isLargeDelta(row *storedpack.Row) bool {
	return row.Length >= max(minLargeDeltaBytes, row.Size/largeDeltaRatio)
}

// planEncoding returns the bases to try for an object: the client's version of
// its path, a version that is sent, and a relative in the stored delta tree.
// Each is at the client or is sent earlier.
func (p *packPlanner) planEncoding(at packlist.Location, row *storedpack.Row) (encodingPlan, error) {
	encoding := encodingPlan{at: at, objectType: row.Type, size: row.Size}
	if row.Size > p.maxEncodedSize {
		return encoding, nil
	}
	if row.Base == storedpack.NoBase && row.Length <= maxComparedEntryBytes {
		encoding.storedLength = row.Length
	}
	relative, err := p.findRelatedBase(at, row)
	if err != nil {
		return encoding, err
	}
	ids := [candidateCount]object.ID{p.hints.ClientVersions[row.GetID()], p.similarVersion, relative}
	for index, id := range ids {
		if id.IsZero() || slices.Contains(ids[:index], id) {
			continue
		}
		var baseRow storedpack.Row
		base, err := p.locateObject(id, &baseRow)
		if err != nil {
			return encoding, err
		}
		isSent := p.members.Contains(base)
		if base == packlist.NoLocation || isSent && base >= at || baseRow.Type != row.Type || baseRow.Size > p.maxEncodedSize || !p.depths.tryAddDelta(at, base) {
			continue
		}
		encoding.bases[index] = candidateBase{id: id, isNamedByOffset: isSent && p.offsetDeltas}
		encoding.baseLocations[index], p.largestEncodingInput = base, max(p.largestEncodingInput, baseRow.Size)
		if encoding.bases[index].isNamedByOffset {
			encoding.positions[index] = p.findOutputPosition(base, &baseRow)
		}
		if !p.mayEncodeAgain(row) { // One base is enough.
			break
		}
	}
	return encoding, nil
}

// findRelatedBase returns a new base for an object that is stored as a
// delta, or the zero ID. Objects that are near each other in the stored
// delta tree are similar, so it takes the nearest ancestor that the client has
// by then, or an object sent earlier that descends from the same ancestor.
//
// The search leaves a pack only at its first step, for the original of a base
// that completed a thin pack: every further pack could cost a round trip.
func (p *packPlanner) findRelatedBase(at packlist.Location, row *storedpack.Row) (object.ID, error) {
	id, ancestor, ancestorRow := row.GetID(), at, *row
	for distance := 0; distance < maxRebaseDistance && ancestorRow.Base != storedpack.NoBase; distance++ {
		ordinal, _ := p.source.Packs.SplitLocation(ancestor)
		ancestor = p.source.Packs.GetStart(ordinal) + ancestorRow.Base
		err := p.reader.ReadRow(p.access, ancestor, &ancestorRow)
		if err == nil && distance == 0 && ordinal > 0 {
			ancestor, err = p.locateOriginal(&ancestorRow)
		}
		if err != nil {
			return object.ID{}, err
		}
		if isSent := p.members.Contains(ancestor); isSent && ancestor < at || !isSent && p.clientObjects.Contains(ancestor) {
			return p.addKnownObject(ancestor, &ancestorRow), nil
		}
		if relative, isFound := p.descendants[ancestor]; isFound && relative != id {
			return relative, nil
		}
		if p.descendants[ancestor] = id; distance == 0 {
			p.addKnownObject(at, row)
		}
	}
	return object.ID{}, nil
}
