package repostate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Release 0.4.0 rejects the tag, and stores the push without ChecksPeeledTags.
func TestVerdictOnAnAnnotatedTagFollowsFromItsStoredPush(t *testing.T) {
	commit, tag := object.SHA1.HashObject(object.TypeCommit, nil), object.SHA1.HashObject(object.TypeTag, nil)
	decide := func(state *repostate.State, operation repostate.Operation) *repostate.SlotRecord {
		operation.ValidatedAt = state.Slot
		window := repostate.UploadWindow{ID: repostate.UploadID{byte(state.Slot)}, Base: state.Slot, Expiry: state.Slot + 1}
		return state.Decide([]repostate.Proposal{{UploadWindow: window, Operation: &operation}}, repostate.Stamp{})
	}
	state := &repostate.State{}
	for _, operation := range []repostate.Operation{
		{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/checks/" + commit.String() + "/ci", New: commit}}}},
		{Configure: &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/tags/*", RequiredChecks: []string{"ci"}}}}},
	} {
		state = state.Apply(decide(state, operation))
	}
	for _, checksPeeledTags := range []bool{false, true} {
		push := &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/tags/v1", New: tag, Peeled: commit}}, ChecksPeeledTags: checksPeeledTags}
		stored, err := repostate.DecodeRecord(decide(state, repostate.Operation{Push: push, Pack: &repostate.Pack{ObjectCount: 1}}).Encode(), state.Slot+1)
		require.NoError(t, err)
		require.Equal(t, checksPeeledTags, stored.Decisions[0].Verdict.IsAccepted())
		require.Equal(t, checksPeeledTags, stored.Decisions[0].Operation.Push.ChecksPeeledTags)
		require.Zero(t, state.CountContradictions(stored))
	}
}
