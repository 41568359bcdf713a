package repostate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func applyOperationAt(state *State, minute int, operation Operation) *State {
	stamp := Stamp{Time: NewTimestamp(getMinute(minute))}
	return state.Apply(&SlotRecord{Slot: state.Slot + 1, Stamp: stamp, Decisions: DecisionList{{Operation: &operation}}})
}

func getMinute(minute int) time.Time { return time.Unix(1_700_000_000+60*int64(minute), 0).UTC() }

func newExpiryRule(pattern string, minuteCount int) Operation {
	return Operation{Configure: &Configure{RefRules: []RefRule{{Pattern: pattern, ExpireAfterSeconds: 60 * int64(minuteCount)}}}}
}

func TestExpiredRefsDoNotDependOnHowTheStateWasLoaded(t *testing.T) {
	patterns := rapid.SampledFrom([]string{"refs/heads/*", "refs/heads/b1*", "refs/heads/b5", "refs/heads/b8*"})
	rapid.Check(t, func(t *rapid.T) {
		model, replayed, reader := map[string]byte{}, &State{}, &lazyReader{t: t, state: &State{}}
		applyToBoth := func(t *rapid.T, operation Operation) {
			minute := rapid.IntRange(0, 20).Draw(t, "minute")
			replayed = applyOperationAt(replayed, minute, operation)
			reader.readRefs(func(refs RefView) { reader.state = applyOperationAt(refs.State, minute, operation) })
		}
		applyToBoth(t, drawPush(t, model))
		applyToBoth(t, newExpiryRule("refs/heads/*", 10))
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) { applyToBoth(t, drawPush(t, model)) },
			"configure": func(t *rapid.T) {
				pattern := patterns.Draw(t, "pattern")
				applyToBoth(t, rapid.SampledFrom([]Operation{
					newExpiryRule(pattern, 0), newExpiryRule(pattern, 3), {Configure: &Configure{Head: "refs/heads/b5"}},
					{Configure: &Configure{Protect: []string{pattern}}}, {Configure: &Configure{Unprotect: []string{pattern}}},
				}).Draw(t, "change"))
			},
			"detach": func(t *rapid.T) { reader = newLazyReader(t, replayed) },
			"list": func(t *rapid.T) {
				now := getMinute(rapid.IntRange(0, 31).Draw(t, "now"))
				var expected, expired []Ref
				var expectedNext, next time.Time
				for ref := range replayed.MustViewRefs().All() {
					if expiry := replayed.GetExpiry(ref); !expiry.IsZero() && expiry.Before(now) {
						expected = append(expected, ref)
					} else {
						expectedNext = GetEarlierExpiry(expectedNext, expiry)
					}
				}
				reader.readRefs(func(refs RefView) { expired, next = refs.ListExpiredRefs(now) })
				require.Equal(t, expected, expired)
				require.Equal(t, next, GetEarlierExpiry(next, expectedNext))
				require.True(t, next.IsZero() || !next.Before(now), "the next expiry %s is past", next)
			},
		})
	})
}

func TestExpiryLoadsOnlyTheBlocksOfExpiredRefs(t *testing.T) {
	for _, branchCount := range []int{5000, 50_000} {
		state := applyOperationAt(&State{}, 0, newPush(newUpdate("main", 0, 1), newUpdate("agent/1/old", 0, 1), newUpdate("agent/4/old", 0, 1)))
		var updates []RefUpdate
		for index := range branchCount {
			updates = append(updates, newUpdate(fmt.Sprint("agent/", index, "/new"), 0, 1), newUpdate(fmt.Sprint("kept/", index), 0, 1))
		}
		reader := newLazyReader(t, applyOperationAt(applyOperationAt(state, 5, newPush(updates...)), 5, newExpiryRule("refs/heads/agent/*", 10)))
		for _, expected := range []struct{ minute, refCount, nextMinute int }{{10, 0, 10}, {11, 2, 15}} {
			var expired []Ref
			var next time.Time
			reader.readRefs(func(refs RefView) { expired, next = refs.ListExpiredRefs(getMinute(expected.minute)) })
			require.Len(t, expired, expected.refCount)
			require.Equal(t, getMinute(expected.nextMinute), next)
			require.Equal(t, expected.refCount, reader.loadedBlockCount)
		}
	}
}

func TestVerificationComparesTheExpiriesOfBlocksIfTheyAreStored(t *testing.T) {
	state := applyOperationAt(newStateWithBranches(600), 0, newExpiryRule("refs/heads/agent/*", 10))
	for _, isAttached := range []bool{false, true} {
		checkpoint := state.NewCheckpoint(0)
		if table := checkpoint.DetachRefs(); isAttached {
			require.NoError(t, checkpoint.AttachRefs(table))
		}
		require.True(t, checkpoint.MatchesState(state))
		checkpoint.Refs.BlockExpiries[1]++
		require.False(t, checkpoint.MatchesState(state))
		checkpoint.Refs.BlockExpiries = checkpoint.Refs.BlockExpiries[1:]
		_, err := DecodeFullCheckpoint(checkpoint.Encode())
		require.ErrorIs(t, err, ErrDamaged)
		checkpoint.Refs.BlockExpiries = nil
		require.True(t, checkpoint.MatchesState(state))
	}
}
