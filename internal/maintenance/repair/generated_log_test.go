package repair_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// generatedLog stores uploads and slots without instances, so that a test chooses the content of each slot. Its packs are empty.
type generatedLog struct {
	t       *testing.T
	store   objstore.Store
	state   *repostate.State
	records []*repostate.SlotRecord
	// uploadKeys holds the key of each upload.
	uploadKeys  map[repostate.UploadID]string
	commitCount int
	// hasDigests is false if the uploads look like those of format version 2, for which a repair uses no digest.
	hasDigests bool
}

func newGeneratedLog(t *testing.T) *generatedLog {
	return &generatedLog{t: t, store: objstore.NewMemory(), state: &repostate.State{}, uploadKeys: map[repostate.UploadID]string{}}
}

func (g *generatedLog) putKey(key string, content []byte) {
	require.NoError(g.t, g.store.Put(g.t.Context(), key, objstore.NewBody(content)))
}

func (g *generatedLog) storeRecord(record *repostate.SlotRecord) {
	g.putKey(keys.GetSlotKey(project, record.Slot), record.Encode())
}

// storeUpload uploads operation, whose ValidatedAt is set, at the head.
func (g *generatedLog) storeUpload(operation repostate.Operation) repostate.Proposal {
	manifest := repostate.Manifest{Operation: new(operation)}
	if g.hasDigests {
		manifest.Operation.Position = new(g.state.GetPosition())
	}
	binary.BigEndian.PutUint32(manifest.Nonce[:], uint32(len(g.uploadKeys)))
	body := binary.BigEndian.AppendUint32(manifest.Encode(), uint32(len(manifest.Encode())))
	upload := keys.Upload{Base: g.state.Slot, Expiry: g.state.Slot + 16, Hash: sha256.Sum256(body), HasPack: operation.Pack != nil}
	key, window := upload.GetKey(project), repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Base: upload.Base, Expiry: upload.Expiry}
	g.putKey(key, body)
	if g.uploadKeys[window.ID] = key; upload.HasPack {
		operation.Pack = &repostate.Pack{Key: key, Base: upload.Base, ObjectCount: 1}
	}
	return repostate.Proposal{UploadWindow: window, Operation: &operation}
}

// newUpdate returns a push without a pack that moves branch from its value in state to newID.
func newUpdate(state *repostate.State, branch string, newID object.ID) repostate.Operation {
	ref, _ := state.MustViewRefs().Get("refs/heads/" + branch)
	update := repostate.RefUpdate{Name: "refs/heads/" + branch, Old: ref.ID, New: newID, Ancestry: repostate.Forced}
	return repostate.Operation{ValidatedAt: state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}}
}

func (g *generatedLog) newCommit(state *repostate.State, branch string) repostate.Operation {
	g.commitCount++
	operation := newUpdate(state, branch, object.SHA1.HashObject(object.TypeCommit, fmt.Append(nil, g.commitCount)))
	operation.Pack, operation.Push.Updates[0].Ancestry = &repostate.Pack{ObjectCount: 1}, repostate.FastForward
	return operation
}

func (g *generatedLog) uploadCommit(branch string) repostate.Proposal {
	return g.storeUpload(g.newCommit(g.state, branch))
}

// writeSlot decides proposals in their order, and creates the fork of each accepted pin.
func (g *generatedLog) writeSlot(proposals ...repostate.Proposal) {
	record := g.state.Decide(proposals, repostate.Stamp{Time: repostate.Timestamp(g.state.Slot), WriterID: 7})
	g.storeRecord(record)
	sequence := g.state.Sequence
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() {
			continue
		}
		if sequence++; decision.Operation.AddPin != nil {
			create := &repostate.Operation{Create: g.state.ApplyThrough(record, sequence).MustViewRefs().NewCopy(project)}
			first := new(repostate.State).Decide([]repostate.Proposal{{UploadWindow: repostate.UploadWindow{Expiry: 1}, Operation: create}}, repostate.Stamp{})
			g.putKey(keys.GetSlotKey(decision.Operation.AddPin.Holder, 1), first.Encode())
		}
	}
	g.state, g.records = g.state.Apply(record), append(g.records, record)
}

// commitToBranches writes one slot for each of branches.
func (g *generatedLog) commitToBranches(branches ...string) {
	for _, branch := range branches {
		g.writeSlot(g.uploadCommit(branch))
	}
}

func (g *generatedLog) writeCheckpoint() {
	g.putKey(keys.Checkpoint{Slot: g.state.Slot}.GetKey(project), g.state.NewCheckpoint(0).Encode())
}

func (g *generatedLog) loseSlotRange(firstSlot, lastSlot uint64) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		require.NoError(g.t, g.store.Delete(g.t.Context(), keys.GetSlotKey(project, slot)))
	}
}

func (g *generatedLog) loseUpload(proposal repostate.Proposal) {
	require.NoError(g.t, g.store.Delete(g.t.Context(), g.uploadKeys[proposal.UploadWindow.ID]))
}

func (g *generatedLog) planRepair(preferredIDs ...string) (*repair.Plan, error) {
	return (&fixture{t: g.t, store: g.store}).planRepair(preferredIDs...)
}

// applyPlan returns the state after the log whose missing slots are those of plan.
func (g *generatedLog) applyPlan(plan *repair.Plan) *repostate.State {
	records, state := slices.Clone(g.records), &repostate.State{}
	for _, record := range plan.Records {
		records[record.Slot-1] = record
	}
	for _, record := range records {
		require.Zero(g.t, state.CountContradictions(record), "slot %d", record.Slot)
		state = state.Apply(record)
	}
	return state
}

// requireOriginalContent requires a plan without ambiguity that leads to the original refs and settings.
func (g *generatedLog) requireOriginalContent(preferredIDs ...string) *repair.Plan {
	plan, err := g.planRepair(preferredIDs...)
	require.NoError(g.t, err)
	require.False(g.t, plan.IsAmbiguous())
	require.Equal(g.t, describeRefsAndSettings(g.state), describeRefsAndSettings(g.applyPlan(plan)))
	return plan
}

func (g *generatedLog) requireAmbiguous() {
	plan, err := g.planRepair()
	require.NoError(g.t, err)
	require.True(g.t, plan.IsAmbiguous())
}

func describeRefsAndSettings(state *repostate.State) map[string]string {
	values := map[string]string{"protected": fmt.Sprint(state.Status, state.Protected)}
	for ref := range state.MustViewRefs().All() {
		values[ref.Name] = ref.ID.String()
	}
	for lfsObject := range state.LFSObjects.All() {
		values[lfsObject.OID] = lfsObject.LFSPrefix
	}
	return values
}
