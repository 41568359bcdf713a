package history

import (
	"math"
	"slices"
	"strings"
	"time"
)

// The search for a linearization is exponential in the number of overlapping
// steps. The reductions in this file shrink it without changing its verdict;
// a property test compares them with the plain search.

func (r *record) listGroupRefs(group string) []string {
	var refs []string
	for _, push := range r.pushesByGroup[group] {
		for _, update := range push.Updates {
			if !slices.Contains(refs, update.Ref) {
				refs = append(refs, update.Ref)
			}
		}
	}
	slices.Sort(refs)
	return refs
}

func (r *record) buildSteps(group string, refs []string) []*step {
	end := time.Duration(0)
	for _, operation := range r.operations {
		end = max(end, operation.Return+1)
	}
	listings := r.buildListingSteps(group, refs)
	steps := append(slices.Clone(listings), &step{kind: stepEnd, call: end, reply: end})
	for _, change := range r.protectionsByGroup[group] {
		if change.Outcome == OutcomeOK {
			steps = append(steps, &step{operation: change, kind: stepProtect, call: change.Call, reply: change.Return})
		} else {
			steps = append(steps, &step{operation: change, kind: stepMayProtect, call: change.Call, reply: end + 1})
		}
	}
	for _, push := range r.pushesByGroup[group] {
		if push.Outcome == OutcomeExcused {
			continue
		}
		pushStep := newPushStep(push, refs, end)
		if pushStep.kind == stepReject && !isRejectionJustified(pushStep, listings) || pushStep.kind != stepReject && r.narrowPush(pushStep) {
			steps = append(steps, pushStep)
		}
	}
	for index := range refs {
		delayPushesPastListings(steps, index)
	}
	return steps
}

// isRejectionJustified reports whether rejection encloses a listing that differs
// from its old values. It is then legal at the instant of that listing, in every order.
func isRejectionJustified(rejection *step, listings []*step) bool {
	return slices.ContainsFunc(listings, func(listing *step) bool {
		if listing.call < rejection.call || listing.reply > rejection.reply {
			return false
		}
		isLegal, _ := rejection.applyTo(groupState{values: listing.expected})
		return isLegal
	})
}

// delayPushesPastListings covers the old values that may recur, such as Absent,
// of the ref at refIndex. A listing of a push's old value precedes the push if
// nothing can have written that value again before the listing ended.
func delayPushesPastListings(steps []*step, refIndex int) {
	listings, writers, replacers := map[Value][]*step{}, map[Value][]*step{}, map[Value][]*step{}
	for _, current := range steps {
		switch expected, assigned := current.expected[refIndex], current.assigned[refIndex]; {
		case !current.uses[refIndex] || current.kind == stepReject:
		case current.kind == stepList:
			listings[expected] = append(listings[expected], current)
		default:
			writers[assigned], replacers[expected] = append(writers[assigned], current), append(replacers[expected], current)
		}
	}
	for value, pushes := range replacers {
		for _, push := range pushes {
			earliestRewrite := time.Duration(math.MaxInt64)
			for _, writer := range writers[value] {
				if writer.reply >= push.call {
					earliestRewrite = min(earliestRewrite, writer.call)
				}
			}
			for _, listing := range listings[value] {
				if listing.reply < earliestRewrite {
					push.call = min(push.reply, max(push.call, listing.call))
				}
			}
		}
	}
}

// buildListingSteps omits a listing that encloses another with the same
// answer, because it can take effect at the same instant.
func (r *record) buildListingSteps(group string, refs []string) []*step {
	var steps []*step
	earliestReply := make(map[[MaxGroupSize]Value]time.Duration)
	for _, listing := range slices.Backward(r.listings) {
		if !strings.HasPrefix(group, listing.Prefix) {
			continue
		}
		listingStep := &step{operation: listing, kind: stepList, call: listing.Call, reply: listing.Return}
		for index, ref := range refs {
			listingStep.uses[index], listingStep.expected[index] = true, listing.Refs[ref]
		}
		if reply, found := earliestReply[listingStep.expected]; !found || listing.Return < reply {
			earliestReply[listingStep.expected] = listing.Return
			steps = append(steps, listingStep)
		}
	}
	return steps
}

func newPushStep(push *Operation, refs []string, end time.Duration) *step {
	pushStep := &step{operation: push, kind: stepApply, call: push.Call, reply: push.Return}
	if push.Outcome == OutcomeRejected {
		pushStep.kind = stepReject
	} else if push.Outcome != OutcomeOK {
		pushStep.kind, pushStep.reply = stepMayApply, end+1
	}
	for _, update := range push.Updates {
		index := slices.Index(refs, update.Ref)
		pushStep.uses[index], pushStep.expected[index], pushStep.assigned[index] = true, update.Old, update.New
	}
	return pushStep
}

// narrowPush shortens the interval of a push that may have applied, using the
// values that have one writer. It returns false if the push cannot have applied.
func (r *record) narrowPush(push *step) bool {
	for _, update := range push.operation.Updates {
		switch written := r.findUnique(version{update.Ref, update.New}); {
		case written == nil:
		case written.firstListing != nil: // The push applied, before the first listing of its value ended.
			push.kind, push.reply = stepApply, max(push.call, min(push.reply, written.firstListing.Return))
		case push.operation.Outcome != OutcomeOK && len(written.successors) == 0: // The final listing would have had its value.
			return false
		}
	}
	for _, update := range push.operation.Updates {
		// The push applied after the last listing of its old value began.
		if replaced := r.findUnique(version{update.Ref, update.Old}); replaced != nil && replaced.lastListing != nil {
			if push.kind == stepMayApply && slices.ContainsFunc(replaced.successors, isAcknowledged) {
				return false // Another push replaced the value.
			}
			push.call = min(push.reply, max(push.call, replaced.lastListing.Call))
		}
	}
	return true
}

func isAcknowledged(push *Operation) bool { return push.Outcome == OutcomeOK }
