package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxStepCount bounds the sum of outcome.stepCount over a search, to about 10 s of CPU time.
var maxStepCount = 1_000_000

// search is a local search for an order of the candidates that nothing in the bucket contradicts.
type search struct {
	*tail
	best              outcome
	stepCount         int
	initialPlacements []placement
	// random has a fixed seed, so that a dry run predicts the repair.
	random *rand.Rand
}

// runSearch searches by the current rules. If no order satisfies them, release 0.4.0 may have accepted
// a confirmed candidate, so it searches again without the conditions that this release ignores.
func runSearch(ctx context.Context, t *tail) (*search, error) {
	s := newSearch(t)
	if err := s.removeContradictions(ctx); err != nil || s.best.contradictionCount == 0 {
		return s, err
	}
	isRelaxed := false
	for _, c := range t.candidates {
		if relaxed := c.Operation.DropNewerConditions(); c.isConfirmed() && relaxed != c.Operation {
			c.Operation, isRelaxed = relaxed, true
		}
	}
	if !isRelaxed {
		return s, nil
	}
	s = newSearch(t)
	return s, s.removeContradictions(ctx)
}

// newSearch starts from the order that the evidence suggests, which is usually the result.
func newSearch(t *tail) *search {
	pinRanks := t.computePinRanks()
	placements := make([]placement, len(t.candidates))
	for index, c := range t.candidates {
		placements[index] = placement{candidate: c, firstSlot: c.firstSlot}
		if c.isForeign {
			placements[index].firstSlot = t.head + 1
		}
	}
	slices.SortStableFunc(placements, func(left, right placement) int {
		return cmp.Or(cmp.Compare(pinRanks[left.candidate], pinRanks[right.candidate]), cmp.Compare(getKindRank(left.candidate), getKindRank(right.candidate)))
	})
	pinSlot := uint64(0)
	for index, placed := range placements { // What follows a pin cannot have an earlier slot.
		if c := placed.candidate; pinRanks[c]%2 == 1 {
			pinSlot = c.firstSlot
		} else if pinSlot <= c.lastSlot {
			placements[index].firstSlot = max(placed.firstSlot, pinSlot)
		}
	}
	return &search{tail: t, best: t.replay(placements, math.MaxInt), initialPlacements: placements, random: rand.New(rand.NewPCG(0, 0))}
}

// computePinRanks orders each fork's pin after the packs that it copied, and before the other packs
// and the pushes without a pack that change a value which it copied.
func (t *tail) computePinRanks() map[*candidate]int {
	ranks, packs := map[*candidate]int{}, newPackEvidence(t)
	for index, holder := range t.forks {
		origins := packs.listOrigins(holder.copiedPacks)
		for _, c := range t.candidates {
			if identity := getPackIdentity(c.Operation); holder.isPlacedBy(c.Operation) {
				ranks[c] = 2*index + 1
			} else if c.Operation.Delete != nil || identity != "" && holder.copiedPacks != nil && !origins[identity] || identity == "" && holder.hasOldValueOf(c.Operation) {
				ranks[c] = 2*index + 2
			}
		}
	}
	return ranks
}

// getKindRank orders an operation after those that it could make a slot reject.
func getKindRank(c *candidate) int {
	switch operation := c.Operation; {
	case operation.Create != nil:
		return -1
	case operation.Push != nil && !c.changesUserData():
		return 0
	case operation.Delete != nil, operation.Freeze != nil:
		return 4
	case operation.Fence != nil, operation.Condemn != nil, operation.Configure != nil:
		return 3
	case c.isConfirmed():
		return 1
	default:
		return 2
	}
}

// removeContradictions searches from the current order, and after each local minimum from a shuffled one.
func (s *search) removeContradictions(ctx context.Context) error {
	const maxRestartCount = 20
	s.findLocalMinimum(ctx)
	for restartCount := 0; restartCount < maxRestartCount && !s.isFinished(ctx); restartCount++ {
		placements := slices.Clone(s.initialPlacements)
		s.random.Shuffle(len(placements), reflect.Swapper(placements))
		s.best = s.replay(placements, math.MaxInt)
		s.stepCount += s.best.stepCount
		s.findLocalMinimum(ctx)
	}
	return ctx.Err()
}

// findLocalMinimum moves one candidate at a time, while that lowers the number of contradictions.
// The confirmed ones with a pack, which are nearly all of a burst, are moved only if the others do not suffice.
func (s *search) findLocalMinimum(ctx context.Context) {
	for previousCount := -1; s.best.contradictionCount != previousCount; {
		previousCount = s.best.contradictionCount
		s.moveCandidates(ctx, false)
		if s.best.contradictionCount == previousCount {
			s.addCollectedOperations(ctx)
		}
		if s.best.contradictionCount == previousCount {
			s.moveCandidates(ctx, true)
			s.removeCollectedOperations(ctx)
		}
		if s.best.contradictionCount == previousCount {
			s.moveRandomly(ctx)
		}
	}
}

// moveRandomly leaves a local minimum through orders that are equally good.
func (s *search) moveRandomly(ctx context.Context) {
	const movesPerCandidate = 200
	for range movesPerCandidate * len(s.candidates) {
		if s.isFinished(ctx) {
			return
		}
		result := s.replay(s.drawNeighbor(), s.best.contradictionCount+1)
		s.stepCount += result.stepCount
		if cmp.Or(result.contradictionCount-s.best.contradictionCount, len(s.best.acceptedSlots)-len(result.acceptedSlots)) <= 0 {
			s.best = result
		}
	}
}

// drawNeighbor returns the best order with one candidate moved. In the second half of the
// search it may exchange two instead, which keeps the ID of a pin between them.
func (s *search) drawNeighbor() []placement {
	placements := slices.Clone(s.best.placements)
	index := s.random.IntN(len(placements))
	c := placements[index].candidate
	if s.stepCount <= maxStepCount/2 || s.random.IntN(2) == 0 {
		moved := placement{candidate: c, firstSlot: max(c.firstSlot, c.slots[s.random.IntN(len(c.slots))])}
		others := slices.Delete(placements, index, index+1)
		return slices.Insert(others, s.random.IntN(len(others)+1), moved)
	}
	otherIndex := s.random.IntN(len(placements))
	other := placements[otherIndex].candidate
	placements[index], placements[otherIndex] = placement{candidate: other, firstSlot: max(other.firstSlot, placements[index].firstSlot)},
		placement{candidate: c, firstSlot: max(c.firstSlot, placements[otherIndex].firstSlot)}
	return placements
}

func (s *search) isFinished(ctx context.Context) bool {
	return s.best.contradictionCount == 0 || s.stepCount > maxStepCount || ctx.Err() != nil
}

// moveCandidates follows the current order, so that a restart does not repeat the moves that led to the last local minimum.
func (s *search) moveCandidates(ctx context.Context, hasConfirmedPack bool) {
	for _, placed := range s.best.placements {
		c := placed.candidate
		if c.isExcluded() || (c.isConfirmed() && c.Operation.Pack != nil) != hasConfirmedPack || s.isFinished(ctx) {
			continue
		}
		s.tryEarlier(ctx, c)
		s.tryLaterSlots(ctx, c, func(other *candidate) bool { return other == c })
		// Another candidate may be accepted in place of a postponed one.
		isRival := func(other *candidate) bool {
			return !other.isExcluded() && (other.effect == c.effect || haveConflict(c.Proposal, other.Proposal))
		}
		if slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other != c && isRival(other) }) {
			s.tryLaterSlots(ctx, c, isRival)
			s.tryLaterSlots(ctx, c, func(other *candidate) bool { return other != c && isRival(other) })
		}
	}
}

// tryLaterSlots moves the candidates that match to the end of each slot of c, and past the head, which omits them.
func (s *search) tryLaterSlots(ctx context.Context, c *candidate, matches func(*candidate) bool) {
	for _, slot := range slices.Concat(c.slots, []uint64{s.head + 1}) {
		placements := slices.DeleteFunc(slices.Clone(s.best.placements), func(other placement) bool { return matches(other.candidate) })
		for _, moved := range s.best.placements {
			if matches(moved.candidate) {
				placements = append(placements, placement{candidate: moved.candidate, firstSlot: max(moved.candidate.firstSlot, slot)})
			}
		}
		s.keepIfBetter(ctx, placements)
	}
}

// tryEarlier moves c to the start, and to just before the first push that conflicts with it, which keeps the IDs of pins.
func (s *search) tryEarlier(ctx context.Context, c *candidate) {
	others := slices.DeleteFunc(slices.Clone(s.best.placements), func(other placement) bool { return other.candidate == c })
	conflictIndex := slices.IndexFunc(others, func(other placement) bool { return haveConflict(c.Proposal, other.candidate.Proposal) })
	for _, index := range slices.Compact([]int{0, max(0, conflictIndex)}) {
		s.keepIfBetter(ctx, slices.Insert(slices.Clone(others), index, placement{candidate: c, firstSlot: c.firstSlot}))
	}
}

// addCollectedOperations tries an Unpin or a Fence in each unknown slot. Collection deletes the uploads
// of its own operations at once, and yet they count towards the IDs of later pins.
func (s *search) addCollectedOperations(ctx context.Context) {
	for _, slot := range slices.Backward(s.unknownSlots) {
		window := repostate.UploadWindow{Base: slot - 1, Expiry: slot}
		binary.BigEndian.PutUint64(window.ID[:], uint64(len(s.best.placements)))
		operations := s.listUnpinsAfter(slot)
		for _, floor := range slices.Compact([]uint64{s.getFloorAfter(slot), 0}) {
			operations = append(operations, &repostate.Operation{Actor: repairActor, Fence: &repostate.Fence{Floor: floor}})
		}
		for _, operation := range operations {
			added := newCandidate(repostate.Proposal{UploadWindow: window, Operation: operation}, []uint64{slot})
			if s.keepIfBetter(ctx, slices.Insert(slices.Clone(s.best.placements), 0, placement{candidate: added, firstSlot: slot})) {
				break
			}
		}
	}
}

// removeCollectedOperations drops the results of addCollectedOperations that only compensated for a misplaced candidate.
func (s *search) removeCollectedOperations(ctx context.Context) {
	for _, added := range s.best.placements {
		if !slices.Contains(s.candidates, added.candidate) {
			s.keepIfBetter(ctx, slices.DeleteFunc(slices.Clone(s.best.placements), func(other placement) bool { return other == added }))
		}
	}
}

// listUnpinsAfter returns an Unpin for each checkpoint from slot on that lacks pins which the best order keeps.
func (s *search) listUnpinsAfter(slot uint64) (operations []*repostate.Operation) {
	for _, checkpointSlot := range slices.Sorted(maps.Keys(s.checkpoints)) {
		state, unpin := s.checkpoints[checkpointSlot].state, &repostate.Unpin{}
		for _, pin := range s.best.state.Pins {
			if pin.ID <= state.Sequence && !slices.ContainsFunc(state.Pins, func(kept repostate.Pin) bool { return kept.ID == pin.ID }) {
				unpin.PinIDs = append(unpin.PinIDs, pin.ID)
			}
		}
		if checkpointSlot >= slot && len(unpin.PinIDs) > 0 {
			operations = append(operations, &repostate.Operation{Actor: repairActor, Unpin: unpin})
		}
	}
	return operations
}

// repairActor is the Operation.Actor of the operations that a search adds.
const repairActor = "repair"

// getFloorAfter returns the highest floor of a later checkpoint that a Fence in slot can have set.
func (s *search) getFloorAfter(slot uint64) (floor uint64) {
	for _, checkpoint := range s.checkpoints {
		if checkpoint.state.Slot >= slot && checkpoint.state.Floor <= slot {
			floor = max(floor, checkpoint.state.Floor)
		}
	}
	return floor
}

func (s *search) keepIfBetter(ctx context.Context, placements []placement) (isBetter bool) {
	if s.isFinished(ctx) {
		return false
	}
	result := s.replay(placements, s.best.contradictionCount)
	s.stepCount += result.stepCount
	if isBetter = result.contradictionCount < s.best.contradictionCount; isBetter {
		s.best = result
	}
	return isBetter
}

// haveConflict reports whether two pushes expect the same old value of a ref.
func haveConflict(left, right repostate.Proposal) bool {
	oldIDs := map[string]object.ID{}
	for _, update := range listUpdates(left.Operation) {
		oldIDs[update.Name] = update.Old
	}
	return slices.ContainsFunc(listUpdates(right.Operation), func(update repostate.RefUpdate) bool {
		oldID, found := oldIDs[update.Name]
		return found && oldID == update.Old
	})
}
