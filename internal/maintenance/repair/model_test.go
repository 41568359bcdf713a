package repair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// This is an exhaustive model of a repair beside running instances. Any actor may pause for any time between two steps.
//
// Slot 1 added the pack "base". The store has lost slot 2 and its uploads: it added "lost", replaced both with
// "merged" and raised the floor. Slot 3 is empty. The repaired history has an empty slot 2, so it revives "base".

type modelRule string

const (
	ruleFillGap         modelRule = "a placeholder fills the gap before the reset"
	ruleStop            modelRule = "readers stop at a placeholder"
	ruleCatchUp         modelRule = "the reset holds the slots that were written meanwhile"
	ruleCopy            modelRule = "revived packs are copied"
	ruleCopyAgain       modelRule = "a copy below a new floor is repeated"
	ruleFloor           modelRule = "the reset raises the floor"
	ruleValidationFloor modelRule = "the reset raises the validation floor"
)

// Each pack is one bit of a packSet. The copy of packBase with base n is packCopy << n.
type packSet uint16

const (
	packBase packSet = 1 << iota
	packMerged
	// packEarly was uploaded with base 1, and not decided. packDependent needs the objects of "lost".
	packEarly
	packIndependent
	packDependent
	packCopy
)

type modelState struct {
	slot, floor, validationFloor uint8
	live                         packSet
}

type modelSlot struct {
	isStored, isPlaceholder, isReset bool
	state                            modelState
}

type modelActor struct {
	phase uint8
	state modelState
	// pack is that of a pusher, or the copy of the repair.
	pack              packSet
	base, validatedAt uint8
}

const finishedPhase = 255

type modelWorld struct {
	slots                    [12]modelSlot
	stored, acknowledged     packSet
	pushers                  [3]modelActor
	collectors               [2]modelActor
	repair                   modelActor
	hasServedUnrepairedState bool
}

type model struct{ disabledRule modelRule }

func (m model) hasRule(rule modelRule) bool { return m.disabledRule != rule }

// readNextSlot advances state, unless a placeholder blocks it. It returns false if the next slot is absent.
func (m model) readNextSlot(w *modelWorld, state *modelState) bool {
	switch next := w.slots[state.slot+1]; {
	case !next.isStored:
		return false
	case !next.isPlaceholder:
		*state = next.state
	case !m.hasRule(ruleStop):
		w.hasServedUnrepairedState = true // Slot 3 may have a format without a hash of its predecessor.
	default:
		for _, slot := range w.slots {
			if slot.isReset {
				*state = slot.state
			}
		}
	}
	return true
}

func (w *modelWorld) appendSlot(state *modelState, isReset bool) {
	state.slot++
	w.slots[state.slot] = modelSlot{isStored: true, isReset: isReset, state: *state}
}

func (m model) stepPusher(w *modelWorld, pusher *modelActor) {
	if m.readNextSlot(w, &pusher.state) {
		return
	}
	// A write into the gap before the repair has ended is other damage, for which the repair makes another plan.
	isInUnrepairedGap := pusher.state.slot == 1 && w.repair.phase != finishedPhase
	if pusher.phase = finishedPhase; !isInUnrepairedGap && pusher.base >= pusher.state.floor && pusher.validatedAt >= pusher.state.validationFloor {
		pusher.state.live |= pusher.pack
		w.acknowledged |= pusher.pack
		w.appendSlot(&pusher.state, false)
	}
}

func (m model) stepCollector(w *modelWorld, collector *modelActor) {
	if collector.phase == 1 {
		belowFloor := packBase | packMerged | packEarly | (packCopy<<collector.state.floor - packCopy)
		if collector.state.floor > 3 {
			belowFloor |= packIndependent
		}
		w.stored &^= belowFloor &^ collector.state.live
		collector.phase = finishedPhase
	} else if !m.readNextSlot(w, &collector.state) {
		collector.state.floor, collector.phase = collector.state.slot+1, 1
		w.appendSlot(&collector.state, false)
	}
}

func (m model) stepRepair(w *modelWorld, repair *modelActor) {
	switch state, next := &repair.state, w.slots[repair.state.slot+1]; {
	case m.hasRule(ruleFillGap) && !w.slots[2].isStored:
		w.slots[2] = modelSlot{isStored: true, isPlaceholder: true}
	case next.isStored && next.state.live&packDependent != 0: // That push was broken by the loss, whatever the repair does.
		repair.phase = finishedPhase
	case next.isStored:
		if state.slot++; next.state.floor == state.slot {
			state.floor = state.slot
		}
		if m.hasRule(ruleCatchUp) {
			state.live |= next.state.live &^ packMerged
		}
	case m.hasRule(ruleCopy) && (repair.pack == 0 || m.hasRule(ruleCopyAgain) && repair.base < state.floor):
		repair.pack, repair.base = packCopy<<state.slot, state.slot
		w.stored |= repair.pack
	default:
		m.appendReset(w, repair)
	}
}

func (m model) appendReset(w *modelWorld, repair *modelActor) {
	state := &repair.state
	if repair.phase = finishedPhase; repair.pack != 0 {
		state.live = state.live&^packBase | repair.pack
	}
	if m.hasRule(ruleFloor) {
		state.floor = state.slot + 1
	}
	if m.hasRule(ruleValidationFloor) {
		state.validationFloor = state.slot + 1
	}
	w.appendSlot(state, true)
}

// findViolation checks the newest state of a log that has a reset.
func (w *modelWorld) findViolation() string {
	var head modelState
	var hasReset bool
	for _, slot := range w.slots {
		if hasReset = hasReset || slot.isReset; slot.isStored {
			head = slot.state
		}
	}
	switch {
	case w.hasServedUnrepairedState:
		return "a state of neither history is served"
	case !hasReset:
		return ""
	case w.acknowledged&^head.live != 0:
		return "an acknowledged push is lost"
	case head.live&^w.stored != 0:
		return "a live pack is deleted"
	case head.live&packDependent != 0:
		return "a push relies on a lost object"
	}
	return ""
}

func newModelWorld() modelWorld {
	first, lostHead := modelState{slot: 1, live: packBase}, modelState{slot: 3, floor: 2, live: packMerged}
	return modelWorld{
		slots:  [12]modelSlot{1: {isStored: true, state: first}, 3: {isStored: true, state: lostHead}},
		stored: packCopy - 1,
		pushers: [3]modelActor{
			{state: first, pack: packEarly, base: 1, validatedAt: 255}, // It relies on no earlier object.
			{state: lostHead, pack: packIndependent, base: 3, validatedAt: 3},
			{state: lostHead, pack: packDependent, base: 255, validatedAt: 3}, // It is uploaded after every fence.
		},
		collectors: [2]modelActor{{state: lostHead, phase: 1}, {state: lostHead}},
		repair:     modelActor{state: modelState{slot: 3, live: packBase}},
	}
}

// exploreWorlds returns the first violation in breadth-first order, or "".
func (m model) exploreWorlds() (violation string, worldCount int) {
	isSeen := map[modelWorld]bool{}
	for queue := []modelWorld{newModelWorld()}; len(queue) > 0 && violation == ""; queue = queue[1:] {
		var next modelWorld
		tryStep := func(step func(*modelWorld, *modelActor), actor *modelActor) {
			if next = queue[0]; actor.phase != finishedPhase {
				if step(&next, actor); !isSeen[next] {
					isSeen[next], queue = true, append(queue, next)
				}
			}
		}
		for index := range next.pushers {
			tryStep(m.stepPusher, &next.pushers[index])
		}
		for index := range next.collectors {
			tryStep(m.stepCollector, &next.collectors[index])
		}
		tryStep(m.stepRepair, &next.repair)
		violation = queue[0].findViolation()
	}
	return violation, len(isSeen)
}

func TestModelOfARepairIsSafeAndNeedsEveryRule(t *testing.T) {
	for disabledRule, expected := range map[modelRule]string{
		"":                  "",
		ruleFillGap:         "an acknowledged push is lost",
		ruleStop:            "a state of neither history is served",
		ruleCatchUp:         "an acknowledged push is lost",
		ruleCopy:            "a live pack is deleted",
		ruleCopyAgain:       "a live pack is deleted",
		ruleFloor:           "a live pack is deleted",
		ruleValidationFloor: "a push relies on a lost object",
	} {
		violation, worldCount := model{disabledRule}.exploreWorlds()
		assert.Equal(t, expected, violation, "without the rule %q", disabledRule)
		t.Logf("%d states without the rule %q", worldCount, disabledRule)
	}
}
