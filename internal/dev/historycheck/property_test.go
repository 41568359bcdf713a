package historycheck

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// serverState is a repository of which only the group "g/" can be protected. It shares no code with the checker.
type serverState struct {
	refs      refs
	protected bool
}

// applyWrite returns the state after a push or a change of protection, and whether the server accepts it.
func (s serverState) applyWrite(write *Operation) (serverState, bool) {
	if write.Kind == KindProtect {
		return serverState{s.refs, write.Protected}, true
	}
	if !isAccepted(write, s.refs, s.protected && getGroup(write.Updates[0].Ref) == "g/") {
		return s, false
	}
	s.refs = maps.Clone(s.refs)
	applyUpdates(s.refs, write.Updates)
	return s, true
}

func isAccepted(push *Operation, values refs, protected bool) bool {
	return (!protected || !push.Forced) && !slices.ContainsFunc(push.Updates, func(update Update) bool { return values[update.Ref] != update.Old })
}

func applyUpdates(values refs, updates []Update) {
	for _, update := range updates {
		if values[update.Ref] = update.New; update.New == Absent {
			delete(values, update.Ref)
		}
	}
}

// isLinearizable is porcupine's search with no reduction. All refs must be in the group "g/".
func isLinearizable(operations []*Operation) bool {
	var calls []porcupine.Operation
	for _, operation := range operations {
		call := porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)}
		if operation.Outcome == OutcomeUnknown {
			call.Return = math.MaxInt64
		}
		if operation.Kind != KindFetch && operation.Outcome != OutcomeExcused {
			calls = append(calls, call)
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return serverState{refs: refs{}} },
		Equal: func(a, b any) bool {
			first, second := a.(serverState), b.(serverState)
			return first.protected == second.protected && maps.Equal(first.refs, second.refs)
		},
		Step: func(current, input, _ any) (bool, any) {
			state, operation := current.(serverState), input.(*Operation)
			if operation.Kind == KindList {
				return maps.Equal(state.refs, operation.Refs), state
			}
			next, isApplied := state.applyWrite(operation)
			return operation.Outcome == OutcomeUnknown || isApplied == (operation.Outcome == OutcomeOK), next
		},
	}, calls)
}

const (
	maxSmallHistoryLength = 16
	maxSmallValue         = 2 * maxSmallHistoryLength
)

// smallHistory executes random operations in sequence, one per time unit, and widens their intervals.
// The result is linearizable, and has many equal timestamps.
type smallHistory struct {
	*rapid.T
	refNames []string
	// These vary between histories, so that some consist of one kind of race.
	maxWidening, valueCount                                   int
	listPercent, protectPercent, forcePercent, unknownPercent int
	state                                                     serverState
	lastValue                                                 Value
}

// drawInt is uniform, whereas rapid.IntRange prefers small values.
func drawInt(t *rapid.T, limit int, label string) int {
	return int(rapid.Uint64().Draw(t, label) * 0x9e3779b97f4a7c15 >> 32 % uint64(limit))
}

func drawFrom[T any](t *rapid.T, label string, choices ...T) T {
	return choices[drawInt(t, len(choices), label)]
}

func (h *smallHistory) isDrawn(percent int, label string) bool {
	return drawInt(h.T, 100, label) < percent
}

// drawHistory returns a linearizable history that ends with a listing and a fetch of all values.
func drawHistory(t *rapid.T, refNames []string) []*Operation {
	h := &smallHistory{
		T: t, refNames: refNames, state: serverState{refs: refs{}},
		maxWidening: drawFrom(t, "maxWidening", 1, 2, 4, 8), valueCount: drawFrom(t, "valueCount", 1, 2, maxSmallValue),
		listPercent: drawFrom(t, "listPercent", 0, 20, 40, 70), protectPercent: drawFrom(t, "protectPercent", 0, 25, 50),
		forcePercent: drawFrom(t, "forcePercent", 30, 100), unknownPercent: drawFrom(t, "unknownPercent", 0, 20, 50),
	}
	var operations []*Operation
	for index := range 1 + drawInt(t, maxSmallHistoryLength, "length") {
		operation := h.executeOperation()
		operation.Call = time.Duration(10 + index - drawInt(t, h.maxWidening+1, "early"))
		operation.Return = time.Duration(10 + index + drawInt(t, h.maxWidening+1, "late"))
		if operation.Outcome == OutcomeUnknown {
			operation.Return = operation.Call
		}
		operations = append(operations, operation)
	}
	fetch := &Operation{Kind: KindFetch, Outcome: OutcomeOK}
	for value := range Value(maxSmallValue) {
		fetch.Wants = append(fetch.Wants, value+1)
	}
	return append(operations, newListing(100, 101, h.state.refs), fetch)
}

func (h *smallHistory) executeOperation() *Operation {
	if h.isDrawn(h.listPercent, "isListing") {
		return h.drawListing()
	}
	operation := h.drawWrite()
	next, isApplied := h.state.applyWrite(operation)
	if !isApplied {
		operation.Outcome = OutcomeRejected
	}
	if h.isDrawn(h.unknownPercent, "isUnknown") {
		if operation.Outcome = OutcomeUnknown; h.isDrawn(50, "isLost") {
			return operation
		}
	}
	h.state = next
	return operation
}

func (h *smallHistory) drawListing() *Operation {
	listing := newListing(0, 0, maps.Clone(h.state.refs))
	listing.Prefix = drawFrom(h.T, "prefix", "", "", "", "g", "g/")
	maps.DeleteFunc(listing.Refs, func(ref string, _ Value) bool { return !strings.HasPrefix(ref, listing.Prefix) })
	return listing
}

func (h *smallHistory) drawWrite() *Operation {
	if h.isDrawn(h.protectPercent, "isProtection") {
		return newProtection(0, 0, OutcomeOK, h.isDrawn(50, "protected"))
	}
	push := &Operation{Kind: KindPush, Outcome: OutcomeOK, Forced: h.isDrawn(h.forcePercent, "forced")}
	first := drawInt(h.T, len(h.refNames), "ref")
	for _, ref := range h.refNames[first:min(first+drawFrom(h.T, "refCount", 1, 1, 2), len(h.refNames))] {
		if getGroup(ref) == getGroup(h.refNames[first]) {
			h.lastValue = h.lastValue%Value(h.valueCount) + 1
			current, earlier := h.state.refs[ref], Value(drawInt(h.T, int(h.lastValue)+1, "earlier"))
			push.Updates = append(push.Updates, Update{
				ref, drawFrom(h.T, "old", current, current, current, earlier), drawFrom(h.T, "new", h.lastValue, h.lastValue, earlier, Absent),
			})
		}
	}
	return push
}

// corruptOperation changes the interval, the outcome or the content of one operation before the final listing.
func corruptOperation(t *rapid.T, operations []*Operation) {
	corrupted := drawFrom(t, "corrupted", operations[:len(operations)-2]...)
	switch choice := drawInt(t, 4, "corruption"); {
	case choice == 0:
		corrupted.Call = time.Duration(8 + drawInt(t, len(operations), "call"))
		corrupted.Return = corrupted.Call + time.Duration(drawInt(t, 3, "duration"))
	case choice == 1:
		corrupted.Call = drawFrom(t, "instant", corrupted.Call, corrupted.Return)
		corrupted.Return = corrupted.Call
	case corrupted.Kind == KindList:
		corrupted.Refs = drawFrom(t, "answer", operations...).Refs
	case corrupted.Kind == KindProtect:
		corrupted.Protected = !corrupted.Protected
	case choice == 2:
		corrupted.Outcome = drawFrom(t, "outcome", OutcomeOK, OutcomeRejected, OutcomeExcused, OutcomeUnknown)
	default:
		corrupted.Forced = !corrupted.Forced
	}
}

// checkProperty runs property ten times as often as -rapid.checks says.
func checkProperty(t *testing.T, property func(*rapid.T)) {
	for run := 0; run < 10 && !t.Failed(); run++ {
		rapid.Check(t, property)
	}
}

func TestLinearizableHistoriesPass(t *testing.T) {
	checkProperty(t, func(t *rapid.T) {
		require.Empty(t, Check(drawHistory(t, []string{"g/a", "g/b", "h/a", "i/a"})))
	})
}

func TestVerdictEqualsPorcupine(t *testing.T) {
	t.Parallel()
	checkProperty(t, func(t *rapid.T) {
		refNames := []string{"g/a", "g/b", "g/c", "g/d"}[:drawFrom(t, "refCount", 1, 1, 2, MaxGroupSize)]
		operations := drawHistory(t, refNames)
		for range 5 { // The first round has no corruption, and each further round has one more.
			expected := isLinearizable(operations)
			require.Equal(t, expected, len(Check(operations)) == 0, "Check of %v", operations)
			// Another rule could hide a violation that the search misses.
			isLinearized, _ := runSearch(t.Context(), operations, "g/", refNames)
			require.Equal(t, expected, isLinearized, "search of %v", operations)
			corruptOperation(t, operations)
		}
	})
}
