package recovery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func TestRecoveryKeepsTheKeysOfTheMergesThatItKeeps(t *testing.T) {
	recoverRandomCopies(t, listSeeds(15), slices.Concat(lifecycleActions, slices.Repeat([]string{"keyed merge"}, 6)), func(c *recoveredCopy) {
		c.reportThenDiscard()
		for _, name := range historyNames {
			c.requireKeysMatchSlots(name)
		}
	})
}

// mergeWithKeys decides one key in a push, and others in a merge_answer of name and of a name that has no repository.
func (h *randomHistory) mergeWithKeys(name reponame.Name, label string, step int) {
	state := h.Sync(name)
	h.Push(name, label, maintenancetest.Commit{}, maintenancetest.NewCommit(label, maintenancetest.Commit{ID: state.GetHeadID()}))
	sendCall := func(name reponame.Name, revision string, key int) error {
		request := merge.Request{Actor: "agent", Ref: state.Head, Sources: []merge.Source{{Repository: h.Open(name), Revision: revision}}, ID: repostate.RequestID(key)}
		_, err := h.Node.Merger.MergeSources(h.t.Context(), h.Open(name), request)
		return err
	}
	require.NoError(h.t, sendCall(name, label, 3*step))
	require.Error(h.t, sendCall(name, "absent", 3*step+1))
	if freeName := h.selectName(false); freeName != "" {
		require.Error(h.t, sendCall(freeName, label, 3*step+2))
	}
}

// requireKeysMatchSlots requires that the state of name has exactly the keys that its slots decide after the horizon.
func (c *recoveredCopy) requireKeysMatchSlots(name reponame.Name) {
	state, keyCount := c.Sync(name), 0
	for record, err := range c.Open(name).Log.History.ReadRecords(c.t.Context(), state.RecordHorizons.RequestKeys+1, state.Slot) {
		require.NoError(c.t, err)
		if record.IsLost {
			return
		}
		for key := range repostate.RequestID(3 * (historyStepCount + 1)) {
			if record.FindKeyedOperation(key) != nil {
				require.Equal(c.t, record.Slot, state.FindRequestKey(key), "key %d of %s", key, name)
				keyCount++
			}
		}
	}
	require.Equal(c.t, keyCount, state.RequestKeys.Len(), name)
}
