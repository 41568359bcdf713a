package repostate

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnpinKeepsExactlyThePacksThatAPinCovers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		state, unpin := &State{}, &Unpin{PinIDs: []uint64{random.Uint64N(20), random.Uint64N(20)}, KeepsLFSPrefixes: random.IntN(2) == 0}
		for state.Sequence = range 20 {
			if random.IntN(3) == 0 {
				draftState{State: state}.addPin(Pin{Holder: "acme/fork"})
			}
			pack := &Pack{Key: []string{"packs/key", "lfs/prefix/"}[random.IntN(2)], AddedAt: state.Sequence, RestoredAt: random.Uint64N(state.Sequence + 3)}
			state.Retained = append(state.Retained, RetainedPack{Pack: pack, RemovedAt: state.Sequence + random.Uint64N(5)})
		}
		expected := slices.Clone(state.Retained)
		unpin.apply(draftState{State: state}, nil)
		expected = slices.DeleteFunc(expected, func(retained RetainedPack) bool {
			return !slices.ContainsFunc(state.Pins, func(pin Pin) bool { return pin.Covers(retained) })
		})
		require.ElementsMatch(t, expected, state.Retained)
	}
}

// A scan of the pins for each pack takes minutes.
func TestUnpinIsNotQuadraticInTheForks(t *testing.T) {
	const forkCount = 500_000
	state := &State{}
	for state.Sequence = range forkCount {
		draftState{State: state}.addPin(Pin{Holder: "acme/fork"})
		state.Retained = append(state.Retained, RetainedPack{Pack: &Pack{AddedAt: state.Sequence}, RemovedAt: state.Sequence})
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		(&Unpin{PinIDs: []uint64{1, 2}}).apply(draftState{State: state}, nil)
	}()
	select {
	case <-finished:
		require.Len(t, state.Retained, forkCount-2)
	case <-time.After(time.Minute):
		t.Fatal("Unpin did not finish")
	}
}
