package repair

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The steps of a Git LFS removal are accepted in several orders, with different results, so neither the verdicts nor the digests order them.

// lfsFloorProof states that slot, an unknown one, has raised the Git LFS floor by accepting one of candidates.
type lfsFloorProof struct {
	slot       uint64
	candidates []*candidate
}

// applyLFSFloorProofs sets lfsFloorProofs. A RetireLFSObjects is validated at the slot of its
// CondemnLFSObjects, and the key of an object names the slot of the last of either before its upload.
func (t *tail) applyLFSFloorProofs() {
	t.lfsFloorProofs = nil
	for _, operation := range t.listOperations() {
		if retire := operation.RetireLFSObjects; retire != nil {
			t.addLFSFloorProof(operation.ValidatedAt, func(other *repostate.Operation) bool { return condemnsAll(other, retire.OIDs) })
		} else if added := operation.AddLFSObjects; added != nil && len(added.Objects) > 0 {
			if key, _ := keys.ParseLFSObjectKey(added.Objects[0].GetStoreKey()); key.Base > key.CreatedSlot {
				t.addLFSFloorProof(key.Base, raisesLFSFloor)
			}
		}
	}
}

// addLFSFloorProof adds nothing if slot is known, or if the upload of the matching operation is lost.
func (t *tail) addLFSFloorProof(slot uint64, matches func(*repostate.Operation) bool) {
	candidates := t.listCandidatesAt(slot, matches)
	if len(candidates) == 1 {
		candidates[0].restrictSlots(slot, slot)
	}
	if len(candidates) > 0 {
		t.lfsFloorProofs = append(t.lfsFloorProofs, lfsFloorProof{slot, candidates})
	}
}

// listCandidatesAt returns the candidates that match, and that slot may have accepted.
func (t *tail) listCandidatesAt(slot uint64, matches func(*repostate.Operation) bool) (candidates []*candidate) {
	for _, c := range t.candidates {
		if matches(c.Operation) && !c.isForeign && c.firstSlot <= slot && slot <= c.lastSlot && slices.Contains(c.slots, slot) {
			candidates = append(candidates, c)
		}
	}
	return candidates
}

func (p lfsFloorProof) isViolatedBy(result outcome) bool {
	return !slices.ContainsFunc(p.candidates, func(c *candidate) bool { return result.acceptedSlots[c] == p.slot })
}

// listUnorderedCondemnations returns the CondemnLFSObjects that may share the slot which an accepted RetireLFSObjects
// follows, unless they are equal. The last one decides which objects are removed, and only a later checkpoint shows which that was.
func (t *tail) listUnorderedCondemnations(result outcome) (uploadIDs []repostate.UploadID) {
	for _, retire := range slices.Concat(t.candidates, t.recorded) {
		slot := retire.Operation.ValidatedAt
		if retire.Operation.RetireLFSObjects == nil || !retire.isRecorded() && !result.isAccepted(retire) || t.hasCheckpointFrom(retire.lastSlot) {
			continue
		}
		rivals := t.listCandidatesAt(slot, func(other *repostate.Operation) bool { return other.CondemnLFSObjects != nil })
		if slices.ContainsFunc(rivals, func(c *candidate) bool { return !condemnsAll(c.Operation, retire.Operation.RetireLFSObjects.OIDs) }) {
			for _, c := range rivals {
				uploadIDs = append(uploadIDs, c.UploadWindow.ID)
			}
		}
	}
	return uploadIDs
}

func raisesLFSFloor(operation *repostate.Operation) bool {
	return operation.CondemnLFSObjects != nil || operation.RetireLFSObjects != nil
}

func condemnsAll(operation *repostate.Operation, oids []string) bool {
	if operation.CondemnLFSObjects == nil {
		return false
	}
	condemned := slices.Sorted(slices.Values(operation.CondemnLFSObjects.OIDs))
	return !slices.ContainsFunc(oids, func(oid string) bool {
		_, isCondemned := slices.BinarySearch(condemned, oid)
		return !isCondemned
	})
}
