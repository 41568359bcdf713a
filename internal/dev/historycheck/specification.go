package historycheck

import "fmt"

// groupState is the state of the sequential model: the refs of one group and their protection.
type groupState struct {
	values    [MaxGroupSize]Value
	protected bool
}

// refValue is a value of the ref at refIndex in groupState.values.
type refValue struct {
	refIndex int
	value    Value
}

type actionKind uint8

const (
	actionList actionKind = iota
	actionReject
	actionPush
	actionProtect
)

// action is what an Operation observes and changes in one group.
type action struct {
	kind actionKind
	// expected holds the listed or the old values, and assigned the new values, of the refs that are set in uses.
	uses               [MaxGroupSize]bool
	expected, assigned [MaxGroupSize]Value
	forced, protected  bool
}

// isWrite reports whether the action can change the state.
func (a *action) isWrite() bool { return a.kind == actionPush || a.kind == actionProtect }

// requires reports whether the action is legal only while a ref has the value of key.
func (a *action) requires(key refValue) bool {
	return a.kind != actionReject && a.uses[key.refIndex] && a.expected[key.refIndex] == key.value
}

func (a *action) assigns(key refValue) bool {
	return a.kind == actionPush && a.uses[key.refIndex] && a.assigned[key.refIndex] == key.value
}

// applyTo is the specification of a git server. It reports whether the action is legal in state.
func (a *action) applyTo(state groupState) (next groupState, isLegal bool) {
	next, matches := state, true
	for index, used := range a.uses {
		if used {
			matches = matches && state.values[index] == a.expected[index]
			next.values[index] = a.assigned[index]
		}
	}
	isAccepted := matches && (!state.protected || !a.forced)
	switch a.kind {
	case actionList:
		return state, matches
	case actionReject:
		return state, !isAccepted
	case actionProtect:
		return groupState{state.values, a.protected}, true
	default:
		return next, isAccepted
	}
}

// isNoOpIn reports whether the action is legal in state and leaves it unchanged.
func (a *action) isNoOpIn(state groupState) bool {
	next, isLegal := a.applyTo(state)
	return isLegal && next == state
}

func (s groupState) describe(refCount int) string {
	if s.protected {
		return fmt.Sprint(s.values[:refCount], " protected")
	}
	return fmt.Sprint(s.values[:refCount])
}
