package repostate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newKeyedMerge(update RefUpdate, keys ...RequestID) Operation {
	operation := newPush(update)
	operation.Merges = &MergeBatch{}
	for _, key := range keys {
		operation.Merges.Outcomes = append(operation.Merges.Outcomes, MergeOutcome{RequestID: NewKeyedMergeRequestID(key)})
	}
	return operation
}

func newMergeAnswer(key RequestID) Operation { return Operation{MergeAnswer: &MergeAnswer{Key: key}} }

func TestLogAcceptsOneVerdictOnAKey(t *testing.T) {
	deletion := newPush(newUpdate("topic", 1, 0))
	deletion.MergeAnswer = &MergeAnswer{Key: 7}
	operations := []Operation{newKeyedMerge(newUpdate("main", 1, 2), 8, 7), newMergeAnswer(7), deletion}
	for _, first := range operations {
		for _, second := range operations {
			for _, sharesSlot := range []bool{false, true} {
				m := newMachine(t)
				m.push(newUpdate("main", 0, 1), newUpdate("topic", 0, 1))
				first.ValidatedAt, second.ValidatedAt = 1, 1
				proposals := []Proposal{{UploadWindow: newWindow(m.state, 0), Operation: &first}, {UploadWindow: newWindow(m.state, 1), Operation: &second}}
				if !sharesSlot {
					m.commit(proposals[0])
				}
				decisions := m.commit(proposals...).Decisions
				assert.False(t, decisions[len(decisions)-1].Verdict.IsAccepted())
				assert.EqualValues(t, 2, m.state.FindRequestKey(7))
				assert.Equal(t, Accepted, m.runFresh(newMergeAnswer(7), ""), "its author has found the key expired")
			}
		}
	}
}

func TestMergeAnswerRejectsNoMergeWithAnotherKey(t *testing.T) {
	m := newMachine(t)
	m.push(newUpdate("main", 0, 1))
	merge := newKeyedMerge(newUpdate("main", 1, 2), 8)
	merge.ValidatedAt = m.state.Slot
	m.accept(newMergeAnswer(7), "")
	assert.Equal(t, Accepted, m.run(merge))
}

func TestRequestKeysOutlastADeletionAndAnErasure(t *testing.T) {
	m := newMachine(t)
	m.accept(newMergeAnswer(7), "")
	m.push(newUpdate("main", 0, 1))
	m.accept(Operation{Delete: &Delete{}}, "")
	require.Equal(t, Accepted, m.run(newMergeAnswer(8)))
	erasure, err := DecodeRecord(m.state.NewErasure(Stamp{}).Encode(), m.state.Slot+1)
	require.NoError(t, err)
	erased := m.state.Apply(erasure)
	assert.Equal(t, []uint64{1, 4}, []uint64{erased.FindRequestKey(7), erased.FindRequestKey(8)})
}

func TestDeltaCheckpointHoldsOnlyNewRequestKeys(t *testing.T) {
	const keyCount = 4 * 3600
	m := newMachine(t)
	m.push(newUpdate("main", 0, 1))
	emptySize := len(m.state.NewCheckpoint(0).Encode())
	var keys []RequestID
	for index := range keyCount {
		keys = append(keys, NewRequestID("agent", "key", []byte{byte(index), byte(index >> 8)}))
	}
	m.accept(newKeyedMerge(newUpdate("main", 1, 2), keys...), "")
	base := m.state.NewCheckpoint(0)
	assert.Less(t, len(base.Encode())-emptySize, 14*keyCount)
	t.Logf("%d keys add %d bytes", keyCount, len(base.Encode())-emptySize)

	m.accept(Operation{ExpireRecords: &ExpireRecords{KeysThroughSlot: 2}}, "")
	m.accept(newMergeAnswer(7), "")
	delta := m.state.NewCheckpoint(2)
	assert.Len(t, delta.RequestKeys, 1)
	loaded := new(State).ApplyCheckpoint(base).ApplyCheckpoint(delta)
	assert.Equal(t, []IndexedRequest{{Key: RequestID(7).getIndexKey(), Slot: 4}}, slices.Collect(loaded.RequestKeys.All()))
}
