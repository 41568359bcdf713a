package repolog

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const detachedBranchCount = 3000

// runWithDetachedRefs passes test a settled repository whose refs are detached, and its writer.
func runWithDetachedRefs(t *testing.T, test func(t *testing.T, store objstore.Store, writer *Log)) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer := openLog(t, store, Options{MaxInlineRefCount: 100})
		var updates []repostate.RefUpdate
		for branch := range detachedBranchCount {
			updates = append(updates, newBranchUpdate(branch, object.ID{}, newID(branch)))
		}
		commitOperation(t, writer, repostate.Operation{Push: &repostate.Push{Updates: updates}})
		require.NoError(t, writer.Settle(t.Context()))
		time.Sleep(time.Minute)
		test(t, store, writer)
	})
}

func commitOperation(t *testing.T, log *Log, operation repostate.Operation) {
	t.Helper()
	operation.ValidatedAt = syncLog(t, log).Slot
	result, err := log.Submit(t.Context(), operation, nil)
	require.NoError(t, err)
	require.Zero(t, result.Verdict)
	synctest.Wait()
}

// storeNextSlot stores operation after state, as another writer would that then writes no checkpoint. modify may change the record.
func storeNextSlot(t *testing.T, log *Log, state *repostate.State, operation repostate.Operation, modify func(*repostate.SlotRecord)) *repostate.SlotRecord {
	t.Helper()
	operation.ValidatedAt = state.Slot
	window := repostate.UploadWindow{ID: repostate.UploadID(newID(state.Slot).Bytes()), Base: state.Slot, Expiry: state.Slot + 1}
	var record *repostate.SlotRecord
	require.NoError(t, log.ReadRefs(t.Context(), state, func(refs repostate.RefView) {
		record = refs.Decide([]repostate.Proposal{{UploadWindow: window, Operation: &operation}}, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1})
	}))
	require.Zero(t, record.Decisions[0].Verdict)
	modify(record)
	require.NoError(t, log.Store.Bucket.Create(t.Context(), keys.GetSlotKey(testRepository, record.Slot), record.Encode()))
	return record
}

// commitWithoutRefLookups stores operation as the versions before 4 do, so that applying its slot needs the blocks of the refs that it reads.
func commitWithoutRefLookups(t *testing.T, log *Log, operation repostate.Operation) {
	t.Helper()
	storeNextSlot(t, log, syncLog(t, log), operation, func(record *repostate.SlotRecord) { record.Decisions[0].RefLookups = nil })
}

func newBranchDeletion(branch int) repostate.Operation {
	return repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(branch, newID(branch), object.ID{})}}}
}

func updateBranch(t *testing.T, log *Log, branch int, oldID, newID object.ID) {
	t.Helper()
	commitOperation(t, log, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(branch, oldID, newID)}}})
}

func requireBranch(t *testing.T, log *Log, state *repostate.State, branch int, expected object.ID) {
	t.Helper()
	ref, err := log.Refs.GetRef(t.Context(), state, newBranchUpdate(branch, expected, expected).Name)
	require.NoError(t, err)
	require.Equal(t, expected, ref.ID)
}

func TestColdLogLoadsOnlyTheBlocksThatItReads(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, _ *Log) {
		log, recorder := openRecordedLog(t, store)
		start := time.Now()
		state := syncLog(t, log)
		require.Equal(t, newID(0), state.GetHeadID())
		requireBranch(t, log, state, 2000, newID(2000))
		requireBranch(t, log, state, 2001, newID(2001))
		require.Equal(t, 2*testLatency, time.Since(start))
		time.Sleep(time.Minute)
		syncLog(t, log) // It confirms the slot that created all refs.
		require.Less(t, recorder.GetStats().BytesRead, int64(detachedBranchCount*object.SHA1.Size()/4))
	})
}

func TestRecordThatNeedsABlockIsAppliedBeforeSyncReturns(t *testing.T) {
	for _, isTableReplaced := range []bool{false, true} {
		runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
			log, _ := openRecordedLog(t, store)
			syncLog(t, log)
			commitWithoutRefLookups(t, writer, repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/2000"}})
			if isTableReplaced {
				require.NoError(t, writer.Settle(t.Context()))
			}
			require.Equal(t, newID(2000), syncLog(t, log).GetHeadID())
		})
	}
}

func TestStateOutlivesItsTable(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		log, recorder := openRecordedLog(t, store)
		old := syncLog(t, log)
		updateBranch(t, writer, 2000, newID(2000), newID("moved"))
		require.NoError(t, writer.Settle(t.Context()))
		require.Len(t, listKeys(t, store, keys.GetCheckpointsPrefix(testRepository)), 2)

		var ref repostate.Ref
		require.NoError(t, log.ReadRefs(t.Context(), old, func(refs repostate.RefView) { ref, _ = refs.Get("refs/heads/2000") }))
		require.Equal(t, newID("moved"), ref.ID)
		synctest.Wait()
		recorder.Reset()
		requireBranch(t, log, log.Reader.GetState(), 2001, newID(2001))
		require.Zero(t, recorder.GetStats().Counts[objstore.KindGet], "the cached state has the new table")
		requireBranch(t, log, old, 2000, newID(2000))
	})
}

func TestReadOfALostTableDoesNotMovePastADeletion(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		log, _ := openRecordedLog(t, store)
		old := syncLog(t, log)
		commitOperation(t, writer, repostate.Operation{Delete: &repostate.Delete{}})
		require.NoError(t, store.Delete(t.Context(), keys.GetRefTableKey(testRepository, 1)))
		var ref repostate.Ref
		require.NoError(t, log.ReadRefs(t.Context(), old, func(refs repostate.RefView) { ref, _ = refs.Get("refs/heads/2000") }))
		require.Equal(t, newID(2000), ref.ID)
	})
}

func TestStateInsideASlotOutlivesItsTable(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, _ *Log) {
		log, _ := openRecordedLog(t, store)
		previous := syncLog(t, log)
		push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("later", object.ID{}, newID("later"))}}
		record := &repostate.SlotRecord{Slot: 2, Decisions: repostate.DecisionList{
			{Operation: &repostate.Operation{AddPin: &repostate.AddPin{Holder: "acme/fork"}}}, {Operation: &repostate.Operation{Push: push}},
		}}
		require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(testRepository, 2), record.Encode()))
		require.NoError(t, store.Delete(t.Context(), keys.GetRefTableKey(testRepository, 1)))
		refs, err := log.Refs.LoadAllRefs(t.Context(), previous.ApplyThrough(record, 2))
		require.NoError(t, err)
		fork := refs.NewCopy(testRepository)
		require.Equal(t, uint64(2), fork.Source.PinID)
		require.Len(t, fork.Refs, detachedBranchCount)
	})
}

func TestCommitterDecidesOnUnloadedAndReplacedRefs(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		log, _ := openRecordedLog(t, store)
		result, err := submitPush(t.Context(), log, newBranchUpdate(2000, object.ID{}, newID("overwritten")))
		require.NoError(t, err)
		require.Equal(t, repostate.Stale, result.Verdict.Code)
		require.NoError(t, writer.Settle(t.Context()))
		updateBranch(t, log, 900, newID(900), object.ID{})
		require.Equal(t, detachedBranchCount-1, syncLog(t, writer).Refs.Len())
	})
}

func TestLostTableIsRebuiltFromTheLog(t *testing.T) {
	t.Parallel()
	for _, damage := range [][]byte{nil, []byte("truncated"), make([]byte, 1<<20)} {
		runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
			key := keys.GetRefTableKey(testRepository, 1)
			require.NoError(t, store.Delete(t.Context(), key))
			if damage != nil {
				require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(damage)))
			}
			log := openLog(t, store, Options{MaxInlineRefCount: 100})
			refs, err := log.Refs.LoadAllRefs(t.Context(), syncLog(t, log))
			require.NoError(t, err)
			require.True(t, slices.Equal(slices.Collect(writer.Reader.GetState().MustViewRefs().All()), slices.Collect(refs.All())))
			synctest.Wait()
			_, err = log.History.Checkpoints.ReadLatestCheckpoint(t.Context())
			require.NoError(t, err)
		})
	}
}

func TestPausedCheckpointerLeavesReadersRight(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		oldLatest, err := store.Get(t.Context(), keys.GetLatestKey(testRepository), objstore.Range{})
		require.NoError(t, err)
		updateBranch(t, writer, 2000, newID(2000), newID("moved"))
		require.NoError(t, writer.Settle(t.Context()))
		for _, key := range []string{keys.Checkpoint{Slot: 1}.GetKey(testRepository), keys.GetLatestKey(testRepository)} {
			require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(oldLatest)))
		}
		log, _ := openRecordedLog(t, store)
		requireBranch(t, log, syncLog(t, log), 2000, newID("moved"))
	})
}

func TestObsoleteTablesExcludeTheOnesInUse(t *testing.T) {
	listing := logstore.Listing{Checkpoints: []keys.Checkpoint{{Slot: 56, BaseSlot: 32}, {Slot: 48, BaseSlot: 32}, {Slot: 32}}, TableSlots: []uint64{40, 32, 16, 8}}
	state := &repostate.State{Metadata: repostate.Metadata{Slot: 56}}
	require.Equal(t, []string{keys.GetRefTableKey(testRepository, 8)}, listing.ListObsoleteKeys(testRepository, state, false))
}

func TestLostTableIsNotRebuiltFromAnotherHistory(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		updateBranch(t, writer, 900, newID(900), newID("lost"))
		log, _ := openRecordedLog(t, store)
		lost := syncLog(t, log)
		deleteNewestSlots(t, store, 1)
		updateBranch(t, openLog(t, store, Options{Strategy: logwriter.Group}), 2000, newID(2000), newID("later"))
		require.NoError(t, store.Delete(t.Context(), keys.GetRefTableKey(testRepository, 1)))
		_, err := log.Refs.GetRef(t.Context(), lost, "refs/heads/2000")
		require.ErrorIs(t, err, objstore.ErrUnavailable)
	})
}
