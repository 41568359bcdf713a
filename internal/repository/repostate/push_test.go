package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestPushVerdicts(t *testing.T) {
	withAncestry := func(update RefUpdate, ancestry Ancestry) RefUpdate {
		update.Ancestry = ancestry
		return update
	}
	for name, testCase := range map[string]struct {
		updates  []RefUpdate
		expected VerdictCode
	}{
		"update":                       {[]RefUpdate{newUpdate("main", 1, 2)}, Accepted},
		"wrong old value":              {[]RefUpdate{newUpdate("main", 2, 3)}, Stale},
		"zero is not a wildcard":       {[]RefUpdate{newUpdate("main", 0, 1)}, Stale},
		"update of an absent ref":      {[]RefUpdate{newUpdate("absent", 1, 2)}, Stale},
		"all or nothing":               {[]RefUpdate{newUpdate("new", 0, 1), newUpdate("main", 2, 3)}, Stale},
		"two updates of one ref":       {[]RefUpdate{newUpdate("main", 1, 2), newUpdate("main", 1, 3)}, Invalid},
		"bad name":                     {[]RefUpdate{newUpdate("a..b", 0, 1)}, Invalid},
		"below a ref":                  {[]RefUpdate{newUpdate("main/x/y", 0, 1)}, NameConflict},
		"above a ref":                  {[]RefUpdate{newUpdate("team", 0, 1)}, NameConflict},
		"conflict inside the push":     {[]RefUpdate{newUpdate("a", 0, 1), newUpdate("a/b", 0, 1)}, NameConflict},
		"conflict that the push ends":  {[]RefUpdate{newUpdate("team", 0, 1), newUpdate("team/one", 1, 0)}, Accepted},
		"shared prefix is no conflict": {[]RefUpdate{newUpdate("main-2", 0, 1), newUpdate("tea", 0, 1)}, Accepted},
		"delete the default branch":    {[]RefUpdate{newUpdate("main", 1, 0)}, Protected},
		"delete a protected ref":       {[]RefUpdate{newUpdate("release/1", 1, 0)}, Protected},
		"force a protected ref":        {[]RefUpdate{withAncestry(newUpdate("release/1", 1, 2), Forced)}, Protected},
		"advance a protected ref":      {[]RefUpdate{withAncestry(newUpdate("release/1", 1, 2), FastForward)}, Accepted},
		"protected after validation":   {[]RefUpdate{newUpdate("release/1", 1, 2)}, Revalidate},
	} {
		t.Run(name, func(t *testing.T) {
			machine := newMachine(t)
			machine.push(newUpdate("main", 0, 1), newUpdate("team/one", 0, 1), newUpdate("release/1", 0, 1))
			machine.accept(Operation{Configure: &Configure{Protect: []string{"refs/heads/release/*"}}}, "")
			before := machine.state
			require.Equal(t, testCase.expected, machine.push(testCase.updates...))
			if testCase.expected != Accepted {
				assert.Equal(t, before.Refs, machine.state.Refs)
				return
			}
			for _, update := range testCase.updates {
				ref, _ := machine.state.MustViewRefs().Get(update.Name)
				assert.Equal(t, update.New, ref.ID)
			}
		})
	}
}

func TestPushInAnotherObjectFormatIsInvalid(t *testing.T) {
	machine := newMachine(t)
	machine.accept(Operation{Create: &Create{Settings: Settings{Format: object.SHA256}}}, "")
	assert.Equal(t, Invalid, machine.push(newUpdate("main", 0, 1)))
}

func TestHeadFollowsTheFirstBranch(t *testing.T) {
	machine := newMachine(t)
	machine.push(newUpdate("dev", 0, 1))
	machine.push(newUpdate("alpha", 0, 1), newUpdate("master", 0, 1))
	assert.Equal(t, "refs/heads/dev", machine.state.Head)
	machine.push(newUpdate("dev", 1, 0))
	assert.Equal(t, "refs/heads/master", machine.state.Head)
}

func TestSlotEvaluatesEachProposalOnTheResultOfTheEarlierOnes(t *testing.T) {
	machine := newMachine(t)
	machine.accept(newPush(newUpdate("a", 0, 1)), "")
	var proposals []Proposal
	for index, update := range []RefUpdate{newUpdate("main", 0, 1), newUpdate("main", 0, 1), newUpdate("a/b", 0, 1), newUpdate("a", 1, 0), newUpdate("a/b", 0, 1)} {
		operation := newPush(update)
		operation.ValidatedAt = machine.state.Slot
		proposals = append(proposals, Proposal{UploadWindow: newWindow(machine.state, index), Operation: &operation})
	}
	var codes []VerdictCode
	for _, decision := range machine.commit(proposals...).Decisions {
		codes = append(codes, decision.Verdict.Code)
	}
	assert.Equal(t, []VerdictCode{Accepted, Stale, NameConflict, Accepted, Accepted}, codes)
}

func TestUploadIsDecidedAtMostOnceAndOnlyInItsWindow(t *testing.T) {
	machine := newMachine(t)
	decided := Proposal{UploadWindow: newWindow(machine.state, 0), Operation: new(newPush(newUpdate("main", 0, 1)))}
	future := Proposal{UploadWindow: UploadWindow{ID: UploadID{1}, Base: 20, Expiry: 30}, Operation: decided.Operation}
	assert.Len(t, machine.commit(decided, decided, future).Decisions, 1)
	for range 10 {
		machine.state = (&State{}).ApplyCheckpoint(machine.state.NewCheckpoint(0))
		assert.Empty(t, machine.commit(decided, future).Decisions)
	}
	assert.Empty(t, machine.state.NewCheckpoint(0).Decided)
}
