package historycheck

import (
	"fmt"
	"slices"
	"time"
)

// maxResendAge is how long an applied push can explain Operation.IsPossibleResend.
const maxResendAge = 10 * time.Minute

// resolvePossibleResends requires an applied, equal push of the same actor behind each report of a possible
// resend. If only a push with OutcomeUnknown can be that one, the report acknowledges it: a copy
// with OutcomeOK replaces it in r.operations, so that the other rules require its effect.
func (r *record) resolvePossibleResends() {
	getKey := func(push *Operation) string { return fmt.Sprint(push.Actor, push.Updates) }
	indexesByKey := make(map[string][]int)
	for index, operation := range r.operations {
		if operation.Kind == KindPush {
			key := getKey(operation)
			indexesByKey[key] = append(indexesByKey[key], index)
		}
	}
	for _, resend := range r.operations {
		if !resend.IsPossibleResend {
			continue
		}
		candidateIndexes := slices.DeleteFunc(slices.Clone(indexesByKey[getKey(resend)]), func(index int) bool { return !r.operations[index].mayExplainResend(resend) })
		if len(candidateIndexes) == 0 {
			r.report(RuleCleanRejection, "%s", resend)
		}
		if len(candidateIndexes) == 1 && r.operations[candidateIndexes[0]].Outcome == OutcomeUnknown {
			acknowledged := *r.operations[candidateIndexes[0]]
			acknowledged.Outcome, acknowledged.Return = OutcomeOK, resend.Return
			r.operations[candidateIndexes[0]] = &acknowledged
		}
	}
}

// mayExplainResend reports whether o can have been applied at most maxResendAge before the call of resend, and before its return.
func (o *Operation) mayExplainResend(resend *Operation) bool {
	return o.Call <= resend.Return && (o.Outcome == OutcomeUnknown || o.Outcome == OutcomeOK && resend.Call-o.Return <= maxResendAge)
}
