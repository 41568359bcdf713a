package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// searchTimeout limits the search of one group. The problem is NP-complete, and a timeout counts as a violation.
const searchTimeout = time.Minute

func (r *record) checkLinearizable(group string) {
	refs := r.listGroupRefs(group)
	if len(refs) > MaxGroupSize {
		r.report(RuleCompleteEvidence, "the pushes to %s name more than %d refs", group, MaxGroupSize)
		return
	}
	if detail, found := r.findUnbalancedVersion(group); found {
		r.report(RuleLinearizable, "%v have no valid order: %s", refs, detail)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), searchTimeout)
	defer cancel()
	groupSearch := newSearch(r.buildSteps(group, refs))
	required := groupSearch.listRequiredSteps()
	failed := slices.IndexFunc(required, func(index int) bool { return !groupSearch.advanceTo(ctx, index) })
	switch {
	case failed < 0:
	case ctx.Err() != nil:
		r.report(RuleLinearizable, "%v have no valid order within %s of search:%s", refs, searchTimeout, groupSearch.describeFailure(required, failed, len(refs)))
	default:
		r.report(RuleLinearizable, "%v have no valid order:%s", refs, groupSearch.describeFailure(required, failed, len(refs)))
	}
}

// findUnbalancedVersion tests a necessary condition: up to the final listing, a ref gets each value as often as it loses
// it, apart from its first and last value. A server that acknowledges hundreds of conflicting pushes fails here,
// where the search would try every combination of one winner per ref.
func (r *record) findUnbalancedVersion(group string) (detail string, found bool) {
	const maxPrintedCount = 4
	finalValues := r.finalListing.Refs
	for _, push := range r.pushesByGroup[group] {
		for _, update := range push.Updates {
			for _, key := range []version{{update.Ref, update.Old}, {update.Ref, update.New}} {
				history := r.versions[key]
				surplus := countTrue(key.value == finalValues[key.ref]) - countTrue(key.value == Absent)
				if history.acknowledgedSuccessorCount+surplus > len(history.writers) || history.acknowledgedWriterCount-surplus > len(history.successors) {
					return fmt.Sprintf("%s ends with value %d, but value %d has %d acknowledged of %d possible writers, and %d of %d successors; first writers: %v; first successors: %v",
						key.ref, finalValues[key.ref], key.value, history.acknowledgedWriterCount, len(history.writers), history.acknowledgedSuccessorCount, len(history.successors),
						history.writers[:min(len(history.writers), maxPrintedCount)], history.successors[:min(len(history.successors), maxPrintedCount)]), true
				}
			}
		}
	}
	return "", false
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// describeFailure prints the step required[failed], marked, among its neighbors, and the candidates' states before it.
func (s *search) describeFailure(required []int, failed, refCount int) string {
	const neighborCount, maxStateCount = 12, 8
	var text strings.Builder
	for _, index := range required[max(failed-neighborCount, 0):min(failed+neighborCount/2, len(required))] {
		neighbor, marker := &s.steps[index], " "
		if index == required[failed] {
			marker = ">"
		}
		if neighbor.kind == actionList {
			fmt.Fprintf(&text, "\n%s %s", marker, neighbor.operation.describe(neighbor.expected[:refCount]))
		} else {
			fmt.Fprintf(&text, "\n%s %s", marker, neighbor.operation)
		}
	}
	var states []string
	for _, current := range s.candidates {
		states = append(states, current.state.describe(refCount))
	}
	slices.Sort(states)
	states = slices.Compact(states)
	fmt.Fprintf(&text, "\nstates before the marked operation (%d): %s", len(states), strings.Join(states[:min(len(states), maxStateCount)], ", "))
	return text.String()
}
