package repostate

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// addLFSObjects registers objectCount objects whose OIDs depend on label.
func (m *machine) addLFSObjects(label string, objectCount int) (lfsObjects []LFSObject, oids []string) {
	for index := range objectCount {
		oid := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, label, index)))
		lfsObjects, oids = append(lfsObjects, m.state.NewLFSObject("acme/app", oid, 1)), append(oids, oid)
	}
	m.accept(Operation{AddLFSObjects: &AddLFSObjects{Objects: lfsObjects}}, "")
	return lfsObjects, oids
}

func (m *machine) removeLFSObjects(oids []string) {
	m.accept(Operation{CondemnLFSObjects: &CondemnLFSObjects{OIDs: oids}}, "")
	m.accept(Operation{RetireLFSObjects: &RetireLFSObjects{OIDs: oids}}, "")
}

// loadFromCheckpoint returns the current state as base computes it from a stored checkpoint, and the size of that checkpoint.
func (m *machine) loadFromCheckpoint(base *State) (_ *State, checkpointSize int) {
	checkpoint := m.state.NewCheckpoint(base.Slot)
	frame := checkpoint.Encode()
	decoded, err := DecodeCheckpoint(frame, m.state.Slot, checkpoint.BaseSlot)
	require.NoError(m, err)
	return base.ApplyCheckpoint(decoded), len(frame)
}

func TestEveryLoadPathKeepsAllRemovedLFSObjects(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	var bases []*State
	checkLoadPaths := func(expectedCount int) {
		require.Len(t, m.state.RemovedLFSObjects, expectedCount)
		for _, base := range append(bases, new(State)) {
			loaded, _ := m.loadFromCheckpoint(base)
			require.Equal(t, m.state.RemovedLFSObjects, loaded.RemovedLFSObjects, "from slot %d to %d", base.Slot, m.state.Slot)
		}
		bases = append(bases, m.state)
	}
	m.accept(Operation{Create: &Create{}}, "")
	_, firstOIDs := m.addLFSObjects("first", 1)
	checkLoadPaths(0)
	m.removeLFSObjects(firstOIDs)
	checkLoadPaths(1)
	_, laterOIDs := m.addLFSObjects("later", MaxLFSObjectsPerRemoval)
	m.removeLFSObjects(laterOIDs)
	checkLoadPaths(1 + MaxLFSObjectsPerRemoval)

	removed := m.state.RemovedLFSObjects
	m.accept(Operation{Delete: &Delete{}}, "")
	checkLoadPaths(0)
	m.accept(Operation{Create: &Create{RemovedLFSObjects: removed}}, "")
	checkLoadPaths(len(removed))
	m.accept(Operation{Configure: &Configure{}}, "")
	_, deltaSize := m.loadFromCheckpoint(bases[len(bases)-1])
	checkLoadPaths(len(removed))

	assert.Less(t, deltaSize, 1000, "a delta must omit the unchanged list")
	for _, oid := range append(firstOIDs, laterOIDs...) {
		require.True(t, m.state.IsLFSObjectPurged(oid), oid)
	}
}

// A repair may have omitted the RetireLFSObjects before it.
func TestReleaseOfARegisteredKeyMarksItsLFSObjectAsPurged(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.accept(Operation{Create: &Create{}}, "")
	lfsObjects, oids := m.addLFSObjects("released", 2)

	m.accept(Operation{ReleaseLFSKeys: &ReleaseLFSKeys{Keys: []string{lfsObjects[0].GetStoreKey()}}}, "")

	assert.True(t, m.state.IsLFSObjectPurged(oids[0]))
	assert.False(t, m.state.IsLFSObjectPurged(oids[1]))
}
