package repostate

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
)

func newMachineWithPacks(t *testing.T, keys ...string) *machine {
	t.Helper()
	machine := newMachine(t)
	for _, key := range keys {
		machine.accept(newPush(newUpdate(key, 0, 1)), key)
	}
	return machine
}

func TestReplaceNeedsEveryInputLiveAndUncondemned(t *testing.T) {
	machine := newMachineWithPacks(t, "a", "b", "c")
	machine.accept(Operation{Replace: &Replace{Inputs: []string{"a", "b"}}}, "ab")
	assert.Equal(t, Superseded, machine.runFresh(Operation{Replace: &Replace{Inputs: []string{"b", "c"}}}, "bc"))
	machine.accept(Operation{Condemn: &Condemn{Inputs: []string{"c"}}}, "")
	assert.Equal(t, Superseded, machine.runFresh(Operation{Replace: &Replace{Inputs: []string{"ab", "c"}}}, "abc"))
	assert.Equal(t, []string{"c", "ab"}, listPackKeys(t, machine.state.Packs))
}

func TestPackBelowTheFloorIsFenced(t *testing.T) {
	machine := newMachineWithPacks(t, "a")
	machine.accept(Operation{Fence: &Fence{Floor: 1000}}, "")
	assert.Equal(t, machine.state.Slot, machine.state.Floor)
	push := newPush(newUpdate("b", 0, 1))
	push.Pack = &Pack{Key: "b", Base: 1}
	assert.Equal(t, Fenced, machine.run(push))
	machine.accept(push, "b")
}

func TestCondemnInvalidatesEarlierValidation(t *testing.T) {
	machine := newMachineWithPacks(t, "a", "b")
	beforeCondemn := machine.state
	machine.accept(Operation{Condemn: &Condemn{Inputs: []string{"a"}}}, "kept")
	assert.False(t, beforeCondemn.HasCondemnedPacks(), "an earlier state was modified")
	for _, operation := range []Operation{newPush(newUpdate("c", 0, 1)), {Retire: &Retire{}}} {
		operation.ValidatedAt = beforeCondemn.Slot
		assert.Equal(t, Revalidate, machine.run(operation))
	}
	assert.Equal(t, Superseded, machine.runFresh(Operation{Condemn: &Condemn{Inputs: []string{"b"}}}, ""))
	machine.accept(Operation{Retire: &Retire{}}, "rescued")
	assert.Equal(t, []string{"b", "kept", "rescued"}, listPackKeys(t, machine.state.Packs))
}

func TestPinProtectsOnlyThePacksThatWereLive(t *testing.T) {
	machine := newMachineWithPacks(t, "a")
	machine.accept(Operation{AddPin: &AddPin{Holder: "acme/fork"}}, "")
	pinID := machine.state.Sequence
	machine.accept(newPush(newUpdate("b", 0, 1)), "b")
	machine.accept(Operation{Replace: &Replace{Inputs: []string{"a", "b"}}}, "ab")
	assert.Equal(t, []string{"ab", "a"}, listPackKeys(t, machine.state.ListLiveAndPinnedPacks()))
	machine.accept(Operation{Unpin: &Unpin{PinIDs: []uint64{pinID}}}, "")
	assert.Equal(t, []string{"ab"}, listPackKeys(t, machine.state.ListLiveAndPinnedPacks()))
}

func TestDeletedForkKeepsItsSourceUntilItCannotBeRestored(t *testing.T) {
	machine := newMachine(t)
	machine.accept(Operation{Create: &Create{Source: &Source{Name: "acme/app", PinID: 7}, Packs: []*Pack{{Key: "inherited"}}}}, "")
	release := Operation{ReleaseSource: &ReleaseSource{Source: machine.state.Sources[0]}}
	deleteRepository := func() (pinID uint64) {
		machine.accept(Operation{Delete: &Delete{}}, "")
		require.Empty(t, machine.state.Packs)
		assert.Equal(t, Invalid, machine.run(release))
		return machine.state.Sequence
	}
	machine.accept(Operation{Create: &Create{RestoredPinID: deleteRepository()}}, "")
	require.Len(t, machine.state.Packs, 1)
	assert.True(t, machine.state.IsInherited(machine.state.Packs[0]))

	pinID := deleteRepository()
	machine.accept(Operation{Unpin: &Unpin{PinIDs: []uint64{pinID}}}, "")
	assert.Equal(t, NotFound, machine.runFresh(Operation{Create: &Create{RestoredPinID: pinID}}, ""))
	machine.accept(release, "")
	assert.Empty(t, machine.state.Sources)
}

func TestDeletionInvalidatesPushesInFlight(t *testing.T) {
	machine := newMachineWithPacks(t, "a")
	push := newPush(newUpdate("b", 0, 1))
	push.ValidatedAt = machine.state.Slot
	machine.accept(Operation{Delete: &Delete{}}, "")
	assert.Equal(t, Revalidate, machine.run(push))
	machine.accept(push, "b")
	assert.Equal(t, 1, machine.state.Refs.Len())
	assert.Equal(t, machine.state.Slot, machine.state.CreatedSlot)
}

func TestRenameRefusesPushesFromFreezeOn(t *testing.T) {
	machine := newMachineWithPacks(t, "a")
	machine.accept(Operation{Freeze: &Freeze{Target: "acme/new"}}, "")
	assert.Equal(t, Renamed, machine.push(newUpdate("b", 0, 1)))
	assert.Equal(t, Superseded, machine.runFresh(Operation{Delete: &Delete{RedirectTo: "acme/other"}}, ""))
	assert.Equal(t, Superseded, machine.run(Operation{Freeze: &Freeze{}}), "cancellation of an earlier rename")
	machine.accept(Operation{Delete: &Delete{RedirectTo: "acme/new"}}, "")
	assert.Equal(t, Redirected, machine.state.Status)
	assert.Equal(t, Renamed, machine.push(newUpdate("b", 0, 1)))
}

func TestEqualOutputsOfMaintenanceAreLiveOnce(t *testing.T) {
	machine := newMachine(t)
	machine.accept(newPush(newUpdate("main", 0, 1)), "pushed")
	machine.accept(Operation{Condemn: &Condemn{Inputs: []string{"replaced"}}}, "kept")
	machine.accept(Operation{Condemn: &Condemn{Inputs: []string{"replaced"}}}, "kept")
	require.Equal(t, []string{"pushed", "kept"}, listPackKeys(t, machine.state.Packs))
}

func TestPinDoesNotCoverPacksThatWereRestoredLater(t *testing.T) {
	machine := newMachine(t)
	machine.accept(newPush(newUpdate("main", 0, 1)), "restored")
	machine.accept(Operation{Delete: &Delete{}}, "")
	deletionPinID := machine.state.Sequence
	machine.accept(newPush(newUpdate("main", 0, 2)), "forked")
	machine.accept(Operation{AddPin: &AddPin{Holder: "team/fork"}}, "")
	machine.accept(Operation{Delete: &Delete{}}, "")
	machine.accept(Operation{Create: &Create{RestoredPinID: deletionPinID}}, "")
	machine.accept(Operation{Replace: &Replace{Inputs: []string{"restored"}}}, "merged")
	require.Equal(t, []string{"merged", "forked"}, listPackKeys(t, machine.state.ListLiveAndPinnedPacks()))
}

func TestReplaceOmitsTheManifestsOfItsInputs(t *testing.T) {
	state := &State{}
	for index := range 100 {
		upload := keys.Upload{Hash: [32]byte{byte(index)}, HasPack: true}
		state.Packs = append(state.Packs, &Pack{Key: upload.GetKeyWithManifest("acme/app.js", make([]byte, 300))})
	}
	operation := &Operation{Replace: NewReplace(state.Packs[1:]), Pack: &Pack{Key: "merged"}}

	record := state.Decide([]Proposal{{UploadWindow{Expiry: 1}, operation}}, Stamp{})

	assert.Less(t, len(record.Encode()), 40*len(state.Packs))
	assert.Equal(t, map[string]bool{state.Packs[0].Key: true, "merged": true}, NewKeySet(state.Apply(record).Packs))
}

// A busy repository has old packs that no merge takes, and uploads after those of a merge.
func BenchmarkApplyPackMerge(b *testing.B) {
	const inputCount, uploadCount = 64, 1000
	for _, oldCount := range []int{500, 5000, 50000} {
		state := &State{}
		for index := range uint64(oldCount + uploadCount) {
			key := keys.GetPackKey("acme/app", index, sha256.Sum256(fmt.Append(nil, index)))
			state.Packs, state.Slot = append(state.Packs, &Pack{Key: key, Base: index, Slot: index + 1, AddedAt: index + 1}), index+1
		}
		inputs := state.Packs[oldCount : oldCount+inputCount]
		output := &Pack{Key: keys.GetPackKey("acme/app", state.Slot, [32]byte{}), Base: state.Slot}
		operation := &Operation{ValidatedAt: inputs[inputCount-1].Slot, Replace: NewReplace(inputs), Pack: output}
		record := state.Decide([]Proposal{{UploadWindow: newWindow(state, 0), Operation: operation}}, Stamp{})
		b.Run(fmt.Sprint(oldCount, " old packs"), func(b *testing.B) {
			for b.Loop() {
				require.Len(b, state.Apply(record).Packs, len(state.Packs)-inputCount+1)
			}
		})
	}
}
