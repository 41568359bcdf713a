package repostate

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

// machine runs operations through Decide, the stored encoding and Apply, one per slot.
type machine struct {
	require.TestingT
	state *State
}

func newMachine(t require.TestingT) *machine { return &machine{TestingT: t, state: &State{}} }

func newID(number byte) object.ID { return object.NewID(bytes.Repeat([]byte{number}, 20)) }

func newWindow(state *State, number int) UploadWindow {
	window := UploadWindow{Base: state.Slot, Expiry: state.Slot + 4}
	binary.BigEndian.PutUint64(window.ID[:], state.Slot)
	binary.BigEndian.PutUint64(window.ID[8:], uint64(number))
	return window
}

// newUpdate returns an update of a branch. ID number 0 is the zero ID.
func newUpdate(branch string, oldID, newIDNumber byte) RefUpdate {
	return RefUpdate{Name: branchPrefix + branch, Old: newID(oldID), New: newID(newIDNumber)}
}

func (m *machine) commit(proposals ...Proposal) *SlotRecord {
	record, err := DecodeRecord(m.state.Decide(proposals, Stamp{}).Encode(), m.state.Slot+1)
	require.NoError(m, err)
	m.state = m.state.Apply(record)
	return record
}

// run decides operation as it is.
func (m *machine) run(operation Operation) VerdictCode {
	return m.commit(Proposal{UploadWindow: newWindow(m.state, 0), Operation: &operation}).Decisions[0].Verdict.Code
}

// runFresh decides operation as validated on the current state, with a new pack if packKey is set.
func (m *machine) runFresh(operation Operation, packKey string) VerdictCode {
	operation.ValidatedAt = m.state.Slot
	if packKey != "" {
		operation.Pack = &Pack{Key: packKey, Base: m.state.Slot}
	}
	return m.run(operation)
}

func (m *machine) accept(operation Operation, packKey string) {
	require.Equal(m, Accepted, m.runFresh(operation, packKey))
}

func (m *machine) push(updates ...RefUpdate) VerdictCode {
	return m.runFresh(newPush(updates...), "")
}

func newPush(updates ...RefUpdate) Operation { return Operation{Push: &Push{Updates: updates}} }

func listPackKeys(t *testing.T, packs []*Pack) (keys []string) {
	t.Helper()
	for _, pack := range packs {
		keys = append(keys, pack.Key)
	}
	return keys
}
