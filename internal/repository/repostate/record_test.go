package repostate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRulesSeeARewindOfTheDefaultBranchInTheirOwnSlot(t *testing.T) {
	m := newMachine(t)
	m.accept(newPush(newUpdate("main", 0, 1)), "pack")
	trusting := newPush(newUpdate("topic", 0, 3))
	trusting.Push.TrustedBranches = m.state.NewTrustedBranches()
	trusting.Push.TrustedBranches.Commit = newID(1)
	var proposals []Proposal
	for index, operation := range []Operation{newPush(newUpdate("main", 1, 2)), trusting, {Promote: &Promote{Commit: newID(1)}}} {
		operation.ValidatedAt = m.state.Slot
		proposals = append(proposals, Proposal{UploadWindow: newWindow(m.state, index), Operation: &operation})
	}
	previous := m.state
	record := m.commit(proposals...)
	for index, expected := range []VerdictCode{Accepted, Revalidate, Superseded} {
		require.Equal(t, expected, record.Decisions[index].Verdict.Code, "decision %d", index)
	}
	require.Zero(t, previous.CountContradictions(record))
}

func TestCollectedRefFileContradictsNoVerdictInItsOwnSlot(t *testing.T) {
	creation := Operation{Create: &Create{Refs: []Ref{{Name: branchPrefix + "topic", ID: newID(1)}}}}
	content := creation.Create.DetachRefs("acme/fork", 0)
	require.NoError(t, creation.Create.RefFile.Load(func(string) ([]byte, error) { return content, nil }))
	push, previous := newPush(newUpdate("topic/a", 0, 2)), &State{}
	record := previous.Decide([]Proposal{{UploadWindow: newWindow(previous, 0), Operation: &creation}, {UploadWindow: newWindow(previous, 1), Operation: &push}}, Stamp{})
	require.Equal(t, NameConflict, record.Decisions[1].Verdict.Code)

	stored, err := DecodeRecord(record.Encode(), record.Slot)
	require.NoError(t, err)
	require.NoError(t, stored.LoadRefFiles(func(string) ([]byte, error) { return nil, nil }))

	require.Zero(t, previous.CountContradictions(stored))
}
