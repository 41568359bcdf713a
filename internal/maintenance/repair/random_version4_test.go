package repair_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// generateVersion4Operation returns one of the operations that format version 4 has added or changed, or any other.
func (r *randomLog) generateVersion4Operation() repostate.Operation {
	state := r.states[max(1, len(r.states)-1-r.random.IntN(5)/4)]
	branch, oid := []string{"a", "b"}[r.random.IntN(2)], fmt.Sprintf("%064x", r.random.IntN(2))
	operation := repostate.Operation{ValidatedAt: state.Slot}
	switch r.random.IntN(24) {
	case 0, 1:
		operation.Promote = &repostate.Promote{Commit: state.GetHeadID()}
		if r.random.IntN(4) > 0 {
			operation.Pack = &repostate.Pack{ObjectCount: 1}
		}
	case 2, 3:
		return r.newDeduplication(state)
	case 4, 5:
		operation.AddLFSObjects = &repostate.AddLFSObjects{Objects: []repostate.LFSObject{state.NewLFSObject(project, oid, int64(len(r.uploadKeys)))}}
	case 6, 7:
		if len(state.CondemnedLFSObjects) > 0 && r.random.IntN(4) > 0 {
			return r.newLFSRetirement(state.LFSFloor)
		}
		operation.CondemnLFSObjects = &repostate.CondemnLFSObjects{OIDs: []string{oid}}
	case 8:
		operation.SupersedeMerges = &repostate.SupersedeMerges{}
	case 9, 10:
		operation = r.newCommit(state, "main")
		operation.Merges = &repostate.MergeBatch{Outcomes: []repostate.MergeOutcome{{RequestID: repostate.MergeRequestID{byte(r.commitCount)}}}}
	case 11, 12: // Its deletion records the request ID as a ref lookup.
		operation = r.newCommit(state, branch)
		operation.RequestID = repostate.RequestID(r.commitCount)
	case 13, 14:
		return newUpdate(state, branch, object.ID{})
	default:
		return r.generateOperation()
	}
	return operation
}

// newDeduplication replaces the oldest unpromoted pack, with or without an output. Without a promoted segment, it is a push.
func (r *randomLog) newDeduplication(state *repostate.State) repostate.Operation {
	holderIndex := slices.IndexFunc(state.Packs, func(pack *repostate.Pack) bool { return pack.IsPromoted })
	inputIndex := slices.IndexFunc(state.Packs, func(pack *repostate.Pack) bool { return !pack.IsPromoted })
	if min(holderIndex, inputIndex) < 0 {
		return r.newCommit(state, "main")
	}
	operation := repostate.Operation{ValidatedAt: state.Slot, Replace: repostate.NewReplace(state.Packs[inputIndex:][:1])}
	if operation.Replace.Holders = []string{state.Packs[holderIndex].Key}; r.random.IntN(2) == 0 {
		operation.Pack = &repostate.Pack{ObjectCount: 1}
	}
	return operation
}

// newLFSRetirement continues one of the purges that have condemned an object in slot.
func (r *randomLog) newLFSRetirement(slot uint64) repostate.Operation {
	decisions := slices.DeleteFunc(slices.Clone(r.records[slot-1].Decisions), func(decision repostate.Decision) bool {
		return decision.Operation.CondemnLFSObjects == nil || !decision.Verdict.IsAccepted()
	})
	oids := decisions[r.random.IntN(len(decisions))].Operation.CondemnLFSObjects.OIDs
	return repostate.Operation{ValidatedAt: slot, RetireLFSObjects: &repostate.RetireLFSObjects{OIDs: oids}}
}

func repairRandomVersion4Log(t *testing.T, seed uint64, hasDigests bool) (result string) {
	r := newRandomLog(t, rand.NewPCG(seed, 0))
	r.hasDigests = hasDigests
	r.commitToBranches("main")
	r.states, r.generate = append(r.states, r.state), (*randomLog).generateVersion4Operation
	return r.loseAndRepairSlots()
}

func TestRepairOfRandomVersion4LogsAgreesWithTheOriginalSlots(t *testing.T) {
	repairRandomLogs(t, 2_000, func(t *testing.T, seed uint64) string { return repairRandomVersion4Log(t, seed, seed%2 == 0) })
}

// Each seed has yielded other Git LFS objects than the original slots, and no ambiguity.
func TestRepairOrdersTheStepsOfLFSRemovals(t *testing.T) {
	for seed, hasDigests := range map[uint64]bool{188: true, 2238: true, 3093: true, 3919: true, 5930: true, 669: false, 3791: false, 7700: false} {
		synctest.Test(t, func(t *testing.T) {
			assert.NotEqual(t, "refused", repairRandomVersion4Log(t, seed, hasDigests), "seed %d", seed)
		})
	}
}

func TestMergeThatMayHaveBeenSupersededIsAmbiguous(t *testing.T) {
	for description, newCause := range map[string]func(*repostate.State) repostate.Operation{
		"withdrawn source": func(state *repostate.State) repostate.Operation {
			return repostate.Operation{ValidatedAt: state.Slot, SupersedeMerges: &repostate.SupersedeMerges{}}
		},
		"merge without a change": func(state *repostate.State) repostate.Operation {
			operation := newUpdate(state, "other", object.ID{})
			operation.Merges = &repostate.MergeBatch{}
			return operation
		},
	} {
		t.Run(description, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newGeneratedLog(t)
				g.commitToBranches("main")
				merge := g.newCommit(g.state, "main")
				merge.Merges = &repostate.MergeBatch{}
				proposal := g.storeUpload(merge)
				g.commitToBranches("a")
				g.writeSlot(g.storeUpload(newCause(g.state)), proposal)
				g.commitToBranches("b")
				g.loseSlotRange(2, 3)

				g.requireAmbiguous()
			})
		})
	}
}
