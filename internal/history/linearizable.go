package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = time.Minute
	// maxParallelSearches bounds memory, which is quadratic in a group's steps.
	maxParallelSearches = 8
)

// groupState is the state of the sequential model: the refs of one group.
type groupState struct {
	values    [MaxGroupSize]Value
	protected bool
	// ended is set after the last operation of the record.
	ended bool
}

type stepKind int

const (
	stepList stepKind = iota
	stepApply
	stepReject
	// stepMayApply is a push with an unknown outcome. It applies, or waits past the end.
	stepMayApply
	stepProtect
	stepMayProtect
	stepEnd
)

// step is an Operation restricted to one group.
type step struct {
	operation   *Operation
	kind        stepKind
	call, reply time.Duration
	// expected holds the listed or the old values of the refs that are set in uses.
	uses               [MaxGroupSize]bool
	expected, assigned [MaxGroupSize]Value
	// isReached is set once the search has found any position for the step.
	isReached atomic.Bool
}

// applyTo is the specification of a git server. It reports whether the step is legal in state.
func (s *step) applyTo(state groupState) (bool, groupState) {
	matches, next := true, state
	for index, used := range s.uses {
		if used {
			matches = matches && state.values[index] == s.expected[index]
			next.values[index] = s.assigned[index]
		}
	}
	switch {
	case s.kind == stepEnd:
		return true, groupState{ended: true}
	case state.ended:
		return true, state // Only steps with an unknown outcome last this long.
	case s.kind == stepList:
		return matches, state
	case s.kind == stepProtect, s.kind == stepMayProtect:
		// A setting that changes nothing may as well wait past the end.
		next.protected = s.operation.Protected
		return s.kind == stepProtect || next != state, next
	}
	isAccepted := matches && (!state.protected || !s.operation.Forced)
	if s.kind == stepReject {
		return !isAccepted, state
	}
	return isAccepted, next
}

var groupModel = porcupine.Model{
	Init: func() any { return groupState{} },
	Step: func(state, input, _ any) (bool, any) {
		candidate := input.(*step)
		legal, next := candidate.applyTo(state.(groupState))
		if legal {
			candidate.isReached.Store(true)
		}
		return legal, next
	},
}

func (r *record) checkLinearizable(group string) {
	refs := r.listGroupRefs(group)
	if len(refs) > MaxGroupSize {
		r.report(RuleCompleteEvidence, "the pushes to %s name more than %d refs", group, MaxGroupSize)
		return
	}
	steps := r.buildSteps(group, refs)
	operations := make([]porcupine.Operation, len(steps))
	for index, step := range steps {
		// The search tries steps in the order of their calls. Doubling the times
		// puts a listing before a push that was delayed to the same instant.
		operations[index] = porcupine.Operation{Input: step, Call: 2*int64(step.call) + 1, Return: 2*int64(step.reply) + 1}
		if step.kind == stepList {
			operations[index].Call--
		}
	}
	switch porcupine.CheckOperationsTimeout(groupModel, operations, searchTimeout) {
	case porcupine.Illegal:
		r.report(RuleLinearizable, "%v have no valid order:%s", refs, describeFrontier(steps, len(refs)))
	case porcupine.Unknown:
		r.report(RuleLinearizable, "%v have no valid order within %s of search:%s", refs, searchTimeout, describeFrontier(steps, len(refs)))
	}
}

// describeFrontier prints the first step that the search never passed, marked, among its neighbors.
func describeFrontier(steps []*step, refCount int) string {
	const neighborCount = 12
	slices.SortStableFunc(steps, func(a, b *step) int { return cmp.Compare(a.reply, b.reply) })
	frontier := max(slices.IndexFunc(steps, func(step *step) bool { return !step.isReached.Load() }), 0)
	var text strings.Builder
	for _, step := range steps[max(frontier-neighborCount, 0):min(frontier+neighborCount/2, len(steps))] {
		marker := " "
		if step == steps[frontier] {
			marker = ">"
		}
		switch step.kind {
		case stepEnd:
		case stepList:
			fmt.Fprintf(&text, "\n%s %s", marker, step.operation.describe(step.expected[:refCount]))
		default:
			fmt.Fprintf(&text, "\n%s %s", marker, step.operation)
		}
	}
	return text.String()
}
