package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func newRefLimitedPush(updates ...RefUpdate) Operation {
	operation := newPush(updates...)
	operation.IsRefLimited = true
	return operation
}

func TestRefLimitedPushDoesNotChooseTheDefaultBranch(t *testing.T) {
	machine := newMachine(t)
	machine.accept(newRefLimitedPush(newUpdate("agent/work", 0, 1)), "pack")
	assert.Equal(t, DefaultHead, machine.state.Head)
	machine.accept(newPush(newUpdate("wip", 0, 1), newUpdate("trunk", 0, 1)), "")
	assert.Equal(t, "refs/heads/trunk", machine.state.Head)
	machine.accept(newPush(newUpdate("trunk", 1, 0)), "")
	assert.Equal(t, DefaultHead, machine.state.Head)
}

func TestRefLimitedTokenDoesNotTakeADeletedName(t *testing.T) {
	machine := newMachine(t)
	machine.accept(newPush(newUpdate("main", 0, 1)), "")
	machine.accept(Operation{Delete: &Delete{}}, "")
	assert.Equal(t, NotFound, machine.runFresh(newRefLimitedPush(newUpdate("agent/work", 0, 1)), "pack"))
	assert.Equal(t, NotFound, machine.runFresh(Operation{IsRefLimited: true, Create: &Create{}}, ""))
}
