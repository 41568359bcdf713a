package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newUpdateOperation(branch int, oldID, newID object.ID) repostate.Operation {
	return repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(branch, oldID, newID)}}}
}

func TestLatePushesShareTheirSearchForARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, pushCount = 200, 10
		memory, writer := newHistory(t, slotCount)
		_, err := submitPush(t.Context(), writer, newBranchUpdate(1, newID(1), object.ID{}))
		require.NoError(t, err)
		log, recorder := openRecordedLog(t, memory)
		observations := map[int]*Observation{}
		for index := range pushCount {
			observations[slotCount-index] = log.StartObservation(t.Context())
		}
		time.Sleep(2 * maxFirstHeadDelay)
		for branch, observation := range observations {
			result, err := observation.Submit(t.Context(), newUpdateOperation(branch, newID(branch), object.ID{}), nil)
			require.NoError(t, err)
			require.True(t, result.Verdict.IsAccepted())
		}
		assert.Less(t, recorder.GetStats().Counts[objstore.KindGet], 2*slotCount)
	})
}

func TestLateOperationFailsOnlyIfItWasRepeatedAndUndone(t *testing.T) {
	protected := []string{"refs/heads/1"}
	for _, test := range []struct{ operation, inverse repostate.Operation }{
		{newUpdateOperation(2, object.ID{}, newID(2)), newUpdateOperation(2, newID(2), object.ID{})},
		{repostate.Operation{Configure: &repostate.Configure{Unprotect: protected}}, repostate.Operation{Configure: &repostate.Configure{Protect: protected}}},
	} {
		for _, isUndone := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, 1)
				observation := openLog(t, memory, Options{}).StartObservation(t.Context())
				time.Sleep(2 * maxFirstHeadDelay)
				changes := []repostate.Operation{{Configure: &repostate.Configure{Protect: protected}}}
				if isUndone {
					changes = append(changes, test.operation, test.inverse)
				}
				for _, change := range changes {
					change.ValidatedAt = syncLog(t, writer).Slot
					result, err := writer.Submit(t.Context(), change, nil)
					require.NoError(t, err)
					require.True(t, result.Verdict.IsAccepted())
				}
				if result, err := observation.Submit(t.Context(), test.operation, nil); isUndone {
					require.ErrorIs(t, err, ErrUnorderedChange)
				} else {
					require.NoError(t, err)
					require.True(t, result.Verdict.IsAccepted())
				}
			})
		}
	}
}

func TestLateDeletionOfARolledBackBranchIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 1)
		for _, ids := range [][2]object.ID{{{}, newID(1)}, {newID(1), newID(2)}, {newID(2), newID(1)}} {
			change := newUpdateOperation(2, ids[0], ids[1])
			change.ValidatedAt = writer.getState().Slot
			result, err := writer.Submit(t.Context(), change, nil)
			require.NoError(t, err)
			require.True(t, result.Verdict.IsAccepted())
		}
		observation := openLog(t, memory, Options{}).StartObservation(t.Context())
		time.Sleep(2 * maxFirstHeadDelay)
		result, err := observation.Submit(t.Context(), newUpdateOperation(2, newID(1), object.ID{}), nil)
		require.NoError(t, err)
		assert.True(t, result.Verdict.IsAccepted())
	})
}
