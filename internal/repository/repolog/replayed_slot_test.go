package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// storeKeyedPush creates the slot after state, with a push that has a request ID, and returns its record.
func storeKeyedPush(t *testing.T, store objstore.Store, state *repostate.State) *repostate.SlotRecord {
	t.Helper()
	operation := repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(100, object.ID{}, newID(100))}}}
	operation.RequestID, operation.ValidatedAt = 1, state.Slot
	proposal := repostate.Proposal{UploadWindow: repostate.UploadWindow{Expiry: state.Slot + 1}, Operation: &operation}
	record := state.Decide([]repostate.Proposal{proposal}, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1})
	require.True(t, record.Decisions[0].Verdict.IsAccepted())
	require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(testRepository, record.Slot), record.Encode()))
	return record
}

func TestKeyedCopyIsNotAcknowledgedInADetachedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		warm, _ := openRecordedLog(t, addLatency(memory, func(request objstore.Request) time.Duration {
			if request.Key == keys.GetSlotKey(testRepository, 3) {
				return 10 * testLatency
			}
			return 0
		}))
		syncLog(t, warm)
		state := syncLog(t, warm)
		deleteNewestSlots(t, memory, 1)
		createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
		record := storeKeyedPush(t, memory, state)
		syncLog(t, warm)
		err := warm.Verdicts.ConfirmRecord(t.Context(), record, nil)
		require.ErrorContains(t, err, "has lost slot 3")
	})
}

func TestKeyedCopyReadsItsSlotBack(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 3)
			competing := writer.Reader.GetState().Decide(nil, repostate.Stamp{WriterID: 2})
			record := storeKeyedPush(t, memory, writer.Reader.GetState())
			log := openLog(t, newOverwritingStore(memory), Options{})
			syncLog(t, log)
			if isOverwritten {
				time.AfterFunc(3*testLatency/2, func() {
					assert.NoError(t, memory.Put(t.Context(), keys.GetSlotKey(testRepository, competing.Slot), objstore.NewBody(competing.Encode())))
				})
			}
			assert.Equal(t, isOverwritten, log.Verdicts.ConfirmRecord(t.Context(), record, nil) != nil)
		})
	}
}
