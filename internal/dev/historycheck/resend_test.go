package historycheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPossibleResendNeedsAnAppliedEqualPushOfItsActor(t *testing.T) {
	const ref = "g/a"
	deletion, replacement := Update{ref, 1, 0}, Update{ref, 1, 2}
	newResend := func(call time.Duration, actor int) *Operation {
		resend := newPush(call, call+2, OutcomeRejected, deletion)
		resend.Actor, resend.IsPossibleResend = actor, true
		return resend
	}
	unexplained := []Rule{RuleCleanRejection}
	for name, test := range map[string]struct {
		pushes    []*Operation
		finalRefs refs
		expected  []Rule
	}{
		"acknowledged":                  {[]*Operation{newPush(3, 4, OutcomeOK, deletion), newResend(5, 0)}, nil, nil},
		"acknowledged after the report": {[]*Operation{newPush(6, 9, OutcomeOK, deletion), newResend(5, 0)}, nil, nil},
		"applied without a reply":       {[]*Operation{newPush(3, 4, OutcomeUnknown, deletion), newResend(5, 0), newResend(8, 0)}, nil, nil},
		"at maxResendAge":               {[]*Operation{newPush(3, 4, OutcomeOK, deletion), newResend(4+maxResendAge, 0)}, nil, nil},
		"past maxResendAge":             {[]*Operation{newPush(3, 4, OutcomeOK, deletion), newResend(5+maxResendAge, 0)}, nil, unexplained},
		"another actor":                 {[]*Operation{newPush(3, 4, OutcomeOK, deletion), newResend(5, 1)}, nil, unexplained},
		"other updates":                 {[]*Operation{newPush(3, 4, OutcomeOK, replacement), newResend(5, 0)}, refs{ref: 2}, unexplained},
		"rejected after the report": {
			[]*Operation{newPush(3, 4, OutcomeOK, replacement), newPush(3, 9, OutcomeRejected, deletion), newResend(5, 0)}, refs{ref: 2}, unexplained},
		"failed without a change": {
			[]*Operation{newPush(3, 4, OutcomeOK, replacement), newPush(3, 4, OutcomeExcused, deletion), newResend(5, 0)}, refs{ref: 2}, unexplained},
		"sent after the report": {
			[]*Operation{newPush(3, 4, OutcomeOK, replacement), newResend(5, 0), newPush(8, 9, OutcomeUnknown, deletion)}, refs{ref: 2}, unexplained},
		"never applied, without a reply": {
			[]*Operation{newPush(3, 4, OutcomeOK, replacement), newPush(3, 4, OutcomeUnknown, deletion), newResend(5, 0)}, refs{ref: 2}, []Rule{RuleLinearizable}},
		"the reported push was applied": {[]*Operation{newResend(5, 0)}, nil, []Rule{RuleCleanRejection, RuleLinearizable}},
	} {
		t.Run(name, func(t *testing.T) {
			operations := append([]*Operation{
				newPush(1, 2, OutcomeOK, Update{ref, 0, 1}), newListing(time.Hour, time.Hour+1, test.finalRefs),
				{Kind: KindFetch, Outcome: OutcomeOK, Wants: []Value{2}},
			}, test.pushes...)
			assert.Equal(t, test.expected, getBrokenRules(operations))
		})
	}
}
