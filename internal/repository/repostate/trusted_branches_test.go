package repostate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

// The model is the chain of the default branch's values. A rewind truncates it, and may then add a commit.
func TestTrustedCommitHoldsOnlyWhileTheDefaultBranchReachesIt(t *testing.T) {
	for seed := range uint64(100) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMachine(t)
		require.Equal(t, Accepted, m.push(newUpdate("main", 0, 1)))
		history, omitsKeptHead := []object.ID{newID(1)}, seed%4 == 0
		var checks []*TrustedBranches
		for number := byte(2); number < 40; number++ {
			trusted := m.state.NewTrustedBranches()
			trusted.Commit = history[random.IntN(len(history))]
			checks = append(checks, trusted)

			operation := newPush(RefUpdate{Name: DefaultHead, Old: history[len(history)-1], Ancestry: FastForward})
			isRewind := len(history) > 1 && random.IntN(3) == 0
			if isRewind {
				history, operation.Push.Updates[0].Ancestry = history[:1+random.IntN(len(history)-1)], Forced
				if !omitsKeptHead {
					operation.Push.KeptHead = history[len(history)-1]
				}
			}
			if !isRewind || random.IntN(2) == 0 {
				history = append(history, newID(number))
			}
			operation.Push.Updates[0].New = history[len(history)-1]
			m.accept(operation, "pack")

			for _, trusted := range checks {
				isAccepted, isReached := m.state.CheckTrustedBranches(trusted, nil).IsAccepted(), slices.Contains(history, trusted.Commit)
				require.True(t, isAccepted == isReached || omitsKeptHead && !isAccepted, "seed %d, commit %d", seed, number)
			}
		}
	}
}

func TestOnlyARelevantSettingRevokesTrustedBranches(t *testing.T) {
	for name, test := range map[string]struct {
		configure             Configure
		usesProtectedBranches bool
		expected              VerdictCode
	}{
		"other ref is protected":  {Configure{Protect: []string{"refs/heads/other"}}, false, Accepted},
		"pushed ref is protected": {Configure{Protect: []string{"refs/heads/ta*"}}, false, Revalidate},
		"source is unprotected":   {Configure{Unprotect: []string{"refs/heads/release"}}, true, Revalidate},
		"other default branch":    {Configure{Head: "refs/heads/release"}, false, Revalidate},
	} {
		m := newMachine(t)
		require.Equal(t, Accepted, m.push(newUpdate("main", 0, 1), newUpdate("release", 0, 1)))
		m.accept(Operation{Configure: &Configure{Protect: []string{"refs/heads/release"}}}, "")
		push, cause := newPush(newUpdate("task", 0, 2)), Operation{Configure: &test.configure}
		push.Push.TrustedBranches = m.state.NewTrustedBranches(push.Push.Updates...)
		push.Push.TrustedBranches.UsesProtectedBranches = test.usesProtectedBranches
		m.accept(cause, "")

		require.Equal(t, test.expected, m.runFresh(push, "pack"), name)
		require.Equal(t, test.expected == Revalidate, push.Push.TrustedBranches.MayBeRevokedBy(&cause, push.Push.Updates), name)
	}
}

func TestRewindEarlierInTheSameSlotRevokesOnlyADiscardedCommit(t *testing.T) {
	for trustedNumber, expected := range map[byte]VerdictCode{1: Accepted, 2: Revalidate} {
		m := newMachine(t)
		require.Equal(t, Accepted, m.push(newUpdate("main", 0, 1)))
		require.Equal(t, Accepted, m.push(RefUpdate{Name: DefaultHead, Old: newID(1), New: newID(2), Ancestry: FastForward}))
		rewind, push := newPush(newUpdate("main", 2, 3)), newPush(newUpdate("task", 0, 4))
		rewind.ValidatedAt, push.ValidatedAt, rewind.Push.KeptHead = m.state.Slot, m.state.Slot, newID(1)
		push.Push.TrustedBranches = m.state.NewTrustedBranches()
		push.Push.TrustedBranches.Commit = newID(trustedNumber)

		record := m.commit(Proposal{UploadWindow: newWindow(m.state, 0), Operation: &rewind}, Proposal{UploadWindow: newWindow(m.state, 1), Operation: &push})

		require.Equal(t, []VerdictCode{Accepted, expected}, []VerdictCode{record.Decisions[0].Verdict.Code, record.Decisions[1].Verdict.Code})
	}
}
