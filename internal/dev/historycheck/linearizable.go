package historycheck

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
	if key, found := r.findUnbalancedVersion(group); found {
		r.report(RuleLinearizable, "%v have no valid order: %s ends with value %d, but value %d has %s",
			refs, key.ref, r.finalListing.Refs[key.ref], key.value, r.versions[key].describePushes())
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

// describeFailure prints the step required[failed], marked, among its neighbors, and the candidates' states before it.
func (s *search) describeFailure(required []int, failed, refCount int) string {
	const neighborCount, maxStateCount = 12, 8
	var text strings.Builder
	for _, index := range required[max(failed-neighborCount, 0):min(failed+neighborCount/2, len(required))] {
		neighbor, marker := &s.steps[index], " "
		if index == required[failed] {
			marker = ">"
		}
		fmt.Fprintf(&text, "\n%s %s", marker, neighbor.describe(refCount))
	}
	if s.blockedStep != nil {
		fmt.Fprintf(&text, "\na write was excluded because it replaces a value that this operation requires: %s", s.blockedStep.describe(refCount))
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
