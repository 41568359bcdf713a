package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestManifestOfVersion1GetsPreconditions(t *testing.T) {
	machine := newMachine(t)
	machine.accept(newPush(newUpdate("topic", 0, 1)), "")
	abandoned := newPush(newUpdate("topic", 1, 2))
	abandoned.ValidatedAt = machine.state.Slot
	machine.accept(newPush(newUpdate("topic", 1, 2)), "")
	machine.accept(newPush(newUpdate("topic", 2, 1)), "")

	frame := (&Manifest{Operation: &abandoned}).Encode()
	frame[len(manifestMagic)] = 1
	manifest, err := DecodeManifest(sealFrame(frame))
	require.NoError(t, err)
	proposals := []Proposal{{UploadWindow: newWindow(machine.state, 0), Operation: manifest.Operation}}
	assert.Equal(t, Stale, machine.state.Decide(proposals, Stamp{}).Decisions[0].Verdict.Code)

}
