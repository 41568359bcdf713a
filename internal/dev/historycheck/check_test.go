package historycheck

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

type refs = map[string]Value

func newPush(call, reply time.Duration, outcome Outcome, updates ...Update) *Operation {
	return &Operation{Kind: KindPush, Call: call, Return: reply, Outcome: outcome, Updates: updates}
}

func newListing(call, reply time.Duration, values refs) *Operation {
	return &Operation{Kind: KindList, Call: call, Return: reply, Outcome: OutcomeOK, Refs: values}
}

func newGroupListing(call, reply time.Duration, values refs) *Operation {
	return &Operation{Kind: KindList, Call: call, Return: reply, Outcome: OutcomeOK, Prefix: "g/", Refs: values}
}

func newForcedPush(call, reply time.Duration, outcome Outcome, update Update) *Operation {
	return &Operation{Kind: KindPush, Call: call, Return: reply, Outcome: outcome, Updates: []Update{update}, Forced: true}
}

func newProtection(call, reply time.Duration, outcome Outcome, protected bool) *Operation {
	return &Operation{Kind: KindProtect, Call: call, Return: reply, Outcome: outcome, Prefix: "g/", Protected: protected}
}

func getBrokenRules(operations []*Operation) []Rule {
	var rules []Rule
	for _, violation := range Check(operations) {
		rules = append(rules, violation.Rule)
	}
	return slices.Compact(rules)
}

func TestCheck(t *testing.T) {
	const a, b, other = "g/a", "g/b", "h/a"
	for name, test := range map[string]struct {
		operations []*Operation
		expected   []Rule
	}{
		"one winner of a race": {[]*Operation{
			newPush(1, 4, OutcomeRejected, Update{a, 0, 1}), newPush(2, 5, OutcomeOK, Update{a, 0, 2}), newListing(6, 7, refs{a: 2}),
		}, nil},
		"lost reply takes effect much later": {[]*Operation{
			newPush(1, 2, OutcomeUnknown, Update{a, 0, 1}), newListing(3, 4, nil),
			newPush(5, 6, OutcomeRejected, Update{a, 0, 2}), newListing(7, 8, refs{a: 1}),
		}, nil},
		"lost reply never takes effect": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newPush(3, 4, OutcomeUnknown, Update{a, 1, 0}), newListing(5, 6, refs{a: 1}),
		}, nil},
		"two winners of a race": {[]*Operation{
			newPush(1, 4, OutcomeOK, Update{a, 0, 1}), newPush(2, 5, OutcomeOK, Update{a, 0, 2}), newListing(6, 7, refs{a: 2}),
		}, []Rule{RuleLinearizable}},
		"stale listing": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newListing(3, 4, nil), newListing(5, 6, refs{a: 1}),
		}, []Rule{RuleLinearizable}},
		"half of a push": {[]*Operation{
			newPush(1, 4, OutcomeOK, Update{a, 0, 1}, Update{b, 0, 2}), newListing(2, 3, refs{a: 1}), newListing(5, 6, refs{a: 1, b: 2}),
		}, []Rule{RuleLinearizable}},
		"rejected push appears": {[]*Operation{
			newPush(1, 2, OutcomeRejected, Update{a, 9, 1}), newListing(3, 4, refs{a: 1}),
		}, []Rule{RuleOnlyAccepted, RuleLinearizable}},
		"push applied twice": {[]*Operation{
			newPush(1, 2, OutcomeUnknown, Update{a, 0, 1}), newPush(3, 4, OutcomeOK, Update{a, 1, 0}), newListing(5, 6, refs{a: 1}),
		}, []Rule{RuleAppliedOnce, RuleLinearizable}},
		"refusal without a conflict": {[]*Operation{
			newPush(1, 2, OutcomeRejected, Update{a, 0, 1}), newListing(3, 4, nil),
		}, []Rule{RuleNoRefusal, RuleLinearizable}},
		"listings disagree on the order": {[]*Operation{
			newPush(1, 6, OutcomeOK, Update{a, 0, 1}), newPush(1, 6, OutcomeOK, Update{other, 0, 2}),
			newListing(2, 5, refs{a: 1}), newListing(2, 5, refs{other: 2}), newListing(7, 8, refs{a: 1, other: 2}),
		}, []Rule{RuleSingleOrder}},
		"listing mixes two instants": {[]*Operation{
			newPush(2, 3, OutcomeOK, Update{a, 0, 1}), newPush(4, 5, OutcomeOK, Update{other, 0, 2}),
			newListing(1, 6, refs{other: 2}), newListing(7, 8, refs{a: 1, other: 2}),
		}, []Rule{RuleSingleOrder}},
		"listing omits a push that an earlier listing had": {[]*Operation{
			newPush(2, 3, OutcomeUnknown, Update{a, 0, 1}), newGroupListing(4, 5, refs{a: 1}), newPush(6, 7, OutcomeOK, Update{other, 0, 2}),
			newListing(1, 8, refs{other: 2}), newListing(9, 10, refs{a: 1, other: 2}),
		}, []Rule{RuleSingleOrder}},
		"listing omits an acknowledged push after a lost reply": {[]*Operation{
			newPush(2, 3, OutcomeUnknown, Update{a, 0, 1}), newPush(4, 5, OutcomeOK, Update{a, 1, 2}), newPush(6, 7, OutcomeOK, Update{other, 0, 2}),
			newListing(1, 8, refs{other: 2}), newListing(9, 10, refs{a: 2, other: 2}),
		}, []Rule{RuleSingleOrder}},
		"listing includes a push that a later listing lacked": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newPush(3, 10, OutcomeOK, Update{a, 1, 2}), newPush(4, 5, OutcomeOK, Update{other, 0, 2}),
			newGroupListing(6, 7, refs{a: 1}), newListing(3, 9, refs{a: 2}), newListing(11, 12, refs{a: 2, other: 2}),
		}, []Rule{RuleSingleOrder}},
		"stale listing of a recurring value": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newListing(3, 4, nil), newPush(5, 6, OutcomeOK, Update{a, 1, 0}), newListing(7, 8, nil),
		}, []Rule{RuleLinearizable}},
		"lost reply and acknowledged push both replace a value": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newListing(3, 4, refs{a: 1}), newPush(5, 6, OutcomeUnknown, Update{a, 1, 0}),
			newListing(7, 8, nil), newPush(5, 9, OutcomeOK, Update{a, 1, 2}), newListing(10, 11, refs{a: 2}),
		}, []Rule{RuleLinearizable}},
		"protection with a lost reply refuses a forced push": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newProtection(3, 4, OutcomeUnknown, true), newProtection(5, 6, OutcomeOK, false),
			newForcedPush(7, 8, OutcomeRejected, Update{a, 1, 0}), newPush(9, 10, OutcomeOK, Update{a, 1, 2}), newListing(11, 12, refs{a: 2}),
		}, nil},
		"forced push passes a protection": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newProtection(3, 4, OutcomeOK, true),
			newForcedPush(5, 6, OutcomeOK, Update{a, 1, 2}), newListing(7, 8, refs{a: 2}),
		}, []Rule{RuleLinearizable}},
		"removed protection still refuses": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newProtection(3, 4, OutcomeOK, true), newProtection(5, 6, OutcomeOK, false),
			newForcedPush(7, 8, OutcomeRejected, Update{a, 1, 2}), newListing(9, 10, refs{a: 1}),
		}, []Rule{RuleLinearizable}},
		"stale listing between two periods of its value": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 1}), newListing(3, 4, refs{a: 1}), newPush(5, 6, OutcomeOK, Update{a, 1, 2}),
			newListing(7, 8, refs{a: 1}), newPush(9, 10, OutcomeOK, Update{a, 2, 1}), newListing(11, 12, refs{a: 1}),
		}, []Rule{RuleLinearizable}},
		"stale listing between the start and a deletion": {[]*Operation{
			newListing(1, 2, nil), newPush(3, 4, OutcomeOK, Update{a, 0, 1}), newListing(5, 6, nil),
			newPush(7, 8, OutcomeOK, Update{a, 1, 0}), newListing(9, 10, nil),
		}, []Rule{RuleLinearizable}},
		"listing ends before the call of its push": {[]*Operation{
			newListing(1, 9, refs{a: 1}), newListing(2, 3, refs{a: 1}), newPush(5, 6, OutcomeOK, Update{a, 0, 1}), newListing(10, 11, refs{a: 1}),
		}, []Rule{RuleLinearizable}},
		"forced push precedes the same update without force": {[]*Operation{
			newPush(1, 20, OutcomeOK, Update{a, 0, 1}), newForcedPush(1, 21, OutcomeOK, Update{a, 0, 1}), newPush(2, 3, OutcomeOK, Update{a, 1, 0}),
			newProtection(4, 5, OutcomeOK, true), newListing(6, 7, nil), newListing(22, 23, refs{a: 1}),
		}, nil},
		"protection superseded by a concurrent one": {[]*Operation{newProtection(1, 4, OutcomeOK, false), newProtection(3, 5, OutcomeExcused, true)}, nil},
		"protection superseded without a cause": {[]*Operation{
			newProtection(1, 2, OutcomeOK, false), newProtection(3, 5, OutcomeOK, true), newProtection(3, 5, OutcomeExcused, true),
		}, []Rule{RuleValidAnswer}},
		"commit never fetched": {[]*Operation{
			newPush(1, 2, OutcomeOK, Update{a, 0, 3}), newListing(3, 4, refs{a: 3}), {Kind: KindFetch, Outcome: OutcomeUnknown, Wants: []Value{3}},
		}, []Rule{RuleFetchable}},
		"incomplete pack":  {[]*Operation{{Kind: KindFetch, Outcome: OutcomeInvalid}}, []Rule{RuleValidAnswer}},
		"no final listing": {[]*Operation{newListing(1, 2, nil), newPush(3, 4, OutcomeOK, Update{a, 0, 1})}, []Rule{RuleCompleteEvidence}},
	} {
		t.Run(name, func(t *testing.T) {
			fetch := &Operation{Kind: KindFetch, Outcome: OutcomeOK, Wants: []Value{1, 2}}
			assert.ElementsMatch(t, test.expected, getBrokenRules(append(test.operations, fetch)))
		})
	}
}

// A backtracking search that applies the winner first tries every subset of the losers.
func TestRaceOfManyCreationsIsDecided(t *testing.T) {
	operations := []*Operation{
		newPush(1, 100, OutcomeOK, Update{"g/a", Absent, 1}), newListing(50, 60, nil), newListing(200, 201, refs{"g/a": 1}),
		{Kind: KindFetch, Outcome: OutcomeOK, Wants: []Value{1}},
	}
	for loser := range Value(40) {
		operations = append(operations, newPush(2, 100, OutcomeRejected, Update{"g/a", Absent, 2 + loser}))
	}
	assert.Empty(t, Check(operations))
}
