package historycheck

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Rule names a guarantee.
type Rule string

// The rules that Check enforces.
const (
	RuleValidAnswer      Rule = "every answer is well-formed, atomic and complete"
	RuleOnlyAccepted     Rule = "a rejected push never appears"
	RuleAppliedOnce      Rule = "a replaced value never returns by itself"
	RuleNoRefusal        Rule = "a push without a conflict is never refused"
	RuleCleanRejection   Rule = "a conflicting push gets ng, unless its actor has just applied equal updates"
	RuleFetchable        Rule = "every advertised commit is fetched whole"
	RuleLinearizable     Rule = "pushes and listings are linearizable"
	RuleSingleOrder      Rule = "listings are snapshots of one order of all pushes"
	RuleCompleteEvidence Rule = "the record suffices for a verdict"
)

// Violation is a broken Rule.
type Violation struct {
	Rule       Rule   `json:"rule"`
	Repository string `json:"repository"`
	Detail     string `json:"detail"`
}

// Check returns the violations in operations. Each repository must start empty,
// and its record must end with a listing of all refs.
func Check(operations []*Operation) []Violation {
	byRepository := make(map[string][]*Operation)
	for _, operation := range operations {
		byRepository[operation.Repository] = append(byRepository[operation.Repository], operation)
	}
	names := slices.Sorted(maps.Keys(byRepository))
	violations := make([][]Violation, len(names))
	runInParallel(len(names), func(index int) { violations[index] = newRecord(names[index], byRepository[names[index]]).check() })
	return slices.Concat(violations...)
}

func (r *record) report(rule Rule, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, Violation{Rule: rule, Repository: r.repository, Detail: fmt.Sprintf(format, arguments...)})
}

func (r *record) check() []Violation {
	r.checkAnswers()
	if !r.hasFinalListing() {
		r.report(RuleCompleteEvidence, "no listing of all refs follows the last push")
		return r.violations
	}
	r.checkVersions()
	r.checkRefusals()
	r.checkFetches()
	r.checkSingleOrder()
	groups := slices.Collect(maps.Keys(r.pushesByGroup))
	runInParallel(len(groups), func(index int) { r.checkLinearizable(groups[index]) })
	slices.SortFunc(r.violations, func(a, b Violation) int { return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Detail, b.Detail)) })
	return r.violations
}

// runInParallel calls run with each index below count, on as many goroutines as there are cores.
func runInParallel(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	_ = group.Wait()
}

func (r *record) checkAnswers() {
	for _, operation := range r.operations {
		if operation.Outcome == OutcomeInvalid {
			r.report(RuleValidAnswer, "%s", operation)
		}
		if operation.Kind == KindProtect && operation.Outcome == OutcomeExcused && !r.hasConcurrentOpposite(operation) {
			r.report(RuleValidAnswer, "no concurrent request contradicts %s", operation)
		}
	}
}

// hasConcurrentOpposite reports whether the opposite setting may have been applied during protection.
func (r *record) hasConcurrentOpposite(protection *Operation) bool {
	return slices.ContainsFunc(r.protectionsByGroup[protection.Prefix], func(other *Operation) bool {
		return other.Protected != protection.Protected && other.Call <= protection.Return && (other.Outcome == OutcomeUnknown || other.Return >= protection.Call)
	})
}

func (r *record) hasFinalListing() bool {
	if r.finalListing == nil {
		return len(r.pushesByGroup) == 0
	}
	return r.finalListing.Prefix == "" && !slices.ContainsFunc(r.operations, func(operation *Operation) bool {
		return operation.Kind == KindPush && operation.Return >= r.finalListing.Call
	})
}

// checkVersions requires a push that was not refused behind every listed value,
// and that a value with one such push does not return after it was replaced.
func (r *record) checkVersions() {
	for key, history := range r.versions {
		if history.firstListing == nil {
			continue
		}
		if len(history.writers) == 0 {
			r.report(RuleOnlyAccepted, "%s has value %d in the listing %s; refused pushes of that value: %v",
				key.ref, key.value, history.firstListing.describe(key), history.refusedWriters)
		}
		if len(history.writers) != 1 {
			continue
		}
		for _, successor := range history.successors {
			if successor.Outcome == OutcomeOK && successor.Return < history.lastListing.Call {
				r.report(RuleAppliedOnce, "%s wrote %v, %s replaced it, and %s has it again: a push was applied twice or lost, or the listing is stale",
					history.writers[0], key, successor, history.lastListing.describe(key))
			}
		}
	}
}

// checkRefusals covers the plain case with a plain message: a fast-forward is
// rejected although no other push ever competed for its old values.
func (r *record) checkRefusals() {
	for _, push := range r.operations {
		if push.Kind == KindPush && push.Outcome == OutcomeRejected && !push.Forced && !slices.ContainsFunc(push.Updates, func(update Update) bool {
			return !r.isCurrentSince(version{update.Ref, update.Old}, push)
		}) {
			r.report(RuleNoRefusal, "%s", push)
		}
	}
}

// checkFetches requires a conclusive fetch of every value that a listing had.
func (r *record) checkFetches() {
	fetched := make(map[Value]bool)
	for _, operation := range r.operations {
		if operation.Outcome != OutcomeUnknown {
			for _, value := range operation.Wants {
				fetched[value] = true
			}
		}
	}
	for key, history := range r.versions {
		if history.firstListing != nil && !fetched[key.value] {
			r.report(RuleFetchable, "no fetch succeeded for %s", history.firstListing.describe(key))
		}
	}
}
