package history

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawHistory executes random operations in sequence and then widens their
// intervals, so that the result is linearizable.
func drawHistory(t *rapid.T, refNames []string) []*Operation {
	state, lastValue := refs{}, Value(0)
	var operations []*Operation
	count := rapid.IntRange(1, 12).Draw(t, "count")
	for index := range count {
		instant := time.Duration(10 * (index + 5))
		call, reply := instant-time.Duration(rapid.IntRange(0, 35).Draw(t, "early")), instant+time.Duration(rapid.IntRange(0, 35).Draw(t, "late"))
		if rapid.Bool().Draw(t, "isListing") {
			operations = append(operations, newListing(call, reply, maps.Clone(state)))
			continue
		}
		push := newPush(call, reply, OutcomeOK)
		first := rapid.IntRange(0, len(refNames)-1).Draw(t, "ref")
		for _, ref := range refNames[first:min(first+rapid.IntRange(1, 2).Draw(t, "refCount"), len(refNames))] {
			if getGroup(ref) != getGroup(refNames[first]) {
				continue
			}
			lastValue++
			earlier := Value(rapid.IntRange(0, int(lastValue-1)).Draw(t, "earlier"))
			update := Update{ref, rapid.SampledFrom([]Value{state[ref], state[ref], earlier}).Draw(t, "old"), rapid.SampledFrom([]Value{lastValue, lastValue, earlier, Absent}).Draw(t, "new")}
			if update.Old == update.New {
				update.New = lastValue
			}
			if push.Updates = append(push.Updates, update); update.Old != state[ref] {
				push.Outcome = OutcomeRejected
			}
		}
		applies := push.Outcome == OutcomeOK
		if rapid.IntRange(0, 3).Draw(t, "lostReply") == 0 {
			push.Outcome, push.Return, applies = OutcomeUnknown, call, applies && rapid.Bool().Draw(t, "applies")
		}
		if applies {
			applyUpdates(state, push.Updates)
		}
		operations = append(operations, push)
	}
	fetch := &Operation{Kind: KindFetch, Outcome: OutcomeOK}
	for value := range lastValue {
		fetch.Wants = append(fetch.Wants, value+1)
	}
	return append(operations, newListing(1000, 1001, state), fetch)
}

func applyUpdates(state refs, updates []Update) {
	for _, update := range updates {
		if state[update.Ref] = update.New; update.New == Absent {
			delete(state, update.Ref)
		}
	}
}

// isLinearizable is the plain search over a whole repository, with no reduction.
func isLinearizable(operations []*Operation) bool {
	var calls []porcupine.Operation
	for _, operation := range operations {
		call := porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)}
		if operation.Outcome == OutcomeUnknown {
			call.Return = math.MaxInt64
		}
		if operation.Kind != KindFetch {
			calls = append(calls, call)
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init:  func() any { return refs{} },
		Equal: func(a, b any) bool { return maps.Equal(a.(refs), b.(refs)) },
		Step: func(current, input, _ any) (bool, any) {
			state, operation := maps.Clone(current.(refs)), input.(*Operation)
			if operation.Kind == KindList {
				return maps.Equal(state, operation.Refs), state
			}
			if slices.ContainsFunc(operation.Updates, func(update Update) bool { return state[update.Ref] != update.Old }) {
				return operation.Outcome != OutcomeOK, state
			}
			applyUpdates(state, operation.Updates)
			return operation.Outcome != OutcomeRejected, state
		},
	}, calls)
}

func TestLinearizableHistoriesPass(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		require.Empty(t, Check(drawHistory(t, []string{"g/a", "g/b", "h/a", "i/a"})))
	})
}

func TestVerdictEqualsThePlainSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		operations := drawHistory(t, []string{"g/a", "g/b"})
		victim := rapid.SampledFrom(operations[:len(operations)-2]).Draw(t, "victim")
		if rapid.Bool().Draw(t, "changeOutcome") && victim.Kind == KindPush {
			victim.Outcome = rapid.SampledFrom([]Outcome{OutcomeOK, OutcomeRejected}).Draw(t, "outcome")
		} else {
			victim.Call = time.Duration(rapid.IntRange(0, 200).Draw(t, "call"))
			victim.Return = victim.Call + 5
		}
		require.Equal(t, isLinearizable(operations), len(Check(operations)) == 0, "%v", operations)
	})
}
