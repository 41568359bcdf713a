package repair

import (
	"math/big"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUnknownCount leaves 32 of the 128 bits of a digest to show that an accepted upload is not among the candidates.
const maxUnknownCount = 96

// gap is a run of unknown slots whose neighbors state which uploads it accepted.
type gap struct {
	firstSlot, lastSlot uint64
	digest              repostate.UploadDigest
}

func (g gap) containsSlot(slot uint64) bool { return g.firstSlot <= slot && slot <= g.lastSlot }

// findGaps sets gaps. It omits those without a digest: slots of earlier format versions have none, and a Reset starts a new one.
func (t *tail) findGaps() {
	for start, end := 0, 0; start < len(t.unknownSlots); start = end {
		for end++; end < len(t.unknownSlots) && t.unknownSlots[end] == t.unknownSlots[end-1]+1; {
			end++
		}
		g := gap{firstSlot: t.unknownSlots[start], lastSlot: t.unknownSlots[end-1]}
		before, isKnown := t.digests[g.firstSlot-1]
		after, isNextKnown := t.digests[g.lastSlot+1]
		if next := t.records[g.lastSlot+1]; isKnown && isNextKnown && next.LastResetSlot < g.firstSlot {
			after = after.Xor(next.Decisions.ComputeDigest())
			mayBeLegacy := after == repostate.UploadDigest{} || slices.ContainsFunc(t.listCandidatesOf(g), func(c *candidate) bool { return c.isLegacy })
			if g.digest = before.Xor(after); !mayBeLegacy {
				t.gaps = append(t.gaps, g)
			}
		}
	}
}

// listCandidatesOf returns the candidates that may be in the digest of g.
func (t *tail) listCandidatesOf(g gap) []*candidate {
	return slices.DeleteFunc(slices.Clone(t.candidates), func(c *candidate) bool {
		return !c.Operation.IsInDigest() || !slices.ContainsFunc(c.slots, g.containsSlot)
	})
}

// applyDigests confirms the candidates that each gap accepted and excludes the others, where few enough are in doubt.
func (t *tail) applyDigests() {
	if len(t.replacements) > 0 { // The rebuilt slots hold two histories, and a digest describes one.
		return
	}
	for _, g := range t.gaps {
		unknown, digest := t.listCandidatesOf(g), g.digest
		if len(unknown) > maxUnknownCount {
			unknown = slices.DeleteFunc(unknown, func(c *candidate) bool {
				isAccepted := len(c.confirmedGroup) == 1 && g.containsSlot(c.firstSlot) && g.containsSlot(c.lastSlot)
				if isAccepted {
					digest = digest.Xor(repostate.UploadDigest(c.UploadWindow.ID))
				}
				return isAccepted || c.isExcluded()
			})
		}
		if subset, isFound := findSubset(unknown, digest); isFound {
			for index, c := range unknown {
				c.setVerdictOfGap(g, subset.Bit(index) == 1)
			}
		}
	}
}

func (c *candidate) setVerdictOfGap(g gap, isAccepted bool) {
	switch {
	case isAccepted:
		c.restrictSlots(g.firstSlot, g.lastSlot)
		c.confirmedGroup, c.isForeign = []*candidate{c}, false
	case c.firstSlot >= g.firstSlot:
		c.restrictSlots(g.lastSlot+1, c.lastSlot)
	case c.lastSlot <= g.lastSlot:
		c.restrictSlots(c.firstSlot, g.firstSlot-1)
	}
}

// findSubset returns, as a bit mask, the candidates whose IDs have digest. It is Gaussian elimination over GF(2).
func findSubset(candidates []*candidate, digest repostate.UploadDigest) (subset *big.Int, isFound bool) {
	if len(candidates) > maxUnknownCount {
		return nil, false
	}
	// A row is a digest followed by the mask of its subset. basis holds the rows by their bit length.
	basis := map[int]*big.Int{}
	reduceRow := func(value []byte) *big.Int {
		row := new(big.Int).Lsh(new(big.Int).SetBytes(value), maxUnknownCount)
		for basis[row.BitLen()] != nil {
			row.Xor(row, basis[row.BitLen()])
		}
		return row
	}
	for index, c := range candidates {
		row := reduceRow(c.UploadWindow.ID[:])
		if row.BitLen() <= maxUnknownCount { // The IDs are linearly dependent, so a solution would not be unique.
			return nil, false
		}
		basis[row.BitLen()] = row.SetBit(row, index, 1)
	}
	subset = reduceRow(digest[:])
	return subset, subset.BitLen() <= maxUnknownCount
}

// compareDigests reports, for each slot of a gap, whether result accepts in that gap the same uploads as the lost slots did.
func (t *tail) compareDigests(result outcome) map[uint64]bool {
	isEqual := map[uint64]bool{}
	for _, g := range t.gaps {
		// An upload of a replacement may or may not have been in the lost slot too.
		var optional []*candidate
		for c, slot := range result.acceptedSlots {
			if g.containsSlot(slot) && c.isFromReplacement {
				optional = append(optional, c)
			} else if g.containsSlot(slot) && c.Operation.IsInDigest() {
				g.digest = g.digest.Xor(repostate.UploadDigest(c.UploadWindow.ID))
			}
		}
		_, isFound := findSubset(optional, g.digest)
		for slot := g.firstSlot; slot <= g.lastSlot; slot++ {
			isEqual[slot] = isFound
		}
	}
	return isEqual
}
