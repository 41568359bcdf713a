package repostate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

func newStateWithPins(random *rand.Rand, pinCount int) *State {
	state := &State{Metadata: Metadata{Slot: 1}}
	pin := Pin{Time: 1_700_000_000_000}
	for index := range pinCount {
		pin.ID, pin.Slot, pin.Time = pin.ID+1+random.Uint64N(3), pin.Slot+random.Uint64N(3), pin.Time+Timestamp(random.IntN(400)-20)
		pin.Holder, pin.KeptPacks = reponame.Name(fmt.Sprint("agents/task-", index)), ""
		if random.IntN(4) == 0 {
			pin.KeptPacks = NewPackSet([]*Pack{{Key: "first"}, {Key: "second"}, {Key: fmt.Sprint(index / 500)}})
		}
		state.Pins = append(state.Pins, pin)
	}
	return state
}

func TestCheckpointStoresAPinInFewBytes(t *testing.T) {
	for _, pinCount := range []int{1, minPackedPinCount - 1, minPackedPinCount, 3000, 30_000} {
		state := newStateWithPins(rand.New(rand.NewPCG(uint64(pinCount), 0)), pinCount)
		data := state.NewCheckpoint(0).Encode()
		decoded, err := DecodeFullCheckpoint(data)
		require.NoError(t, err)
		require.Equal(t, state.Pins, decoded.Metadata.Pins)
		require.True(t, decoded.MatchesState(state))
		require.Less(t, len(data), 2<<10+10*pinCount)
	}
}

func TestPinWithoutKeptPacksHasTheEncodingOfVersion3(t *testing.T) {
	expected := encodeValue([]any{1, "a/b", 2, 3, 4, false, 0, 0})
	require.Equal(t, expected, encodeValue(Pin{ID: 1, Holder: "a/b", HolderSlot: 2, Slot: 3, Time: 4}))
}

func FuzzUnpackPins(f *testing.F) {
	f.Add(newStateWithPins(rand.New(rand.NewPCG(0, 0)), minPackedPinCount).NewCheckpoint(0).withPackedPins().PackedPins)
	f.Fuzz(func(t *testing.T, packed []byte) {
		checkpoint := &Checkpoint{PackedPins: packed}
		if checkpoint.unpackPins() {
			stored := checkpoint.withPackedPins()
			require.True(t, stored.unpackPins())
			require.Equal(t, checkpoint.Metadata.Pins, stored.Metadata.Pins)
		}
	})
}
