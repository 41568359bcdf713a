package repolog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newScatteredPush moves count branches from oldValue to newValue. Consecutive calls with first += count cover distinct branches in all blocks.
func newScatteredPush(branchCount, first, count int, oldValue, newValue object.ID) repostate.Operation {
	const stride = 7919 // It is prime.
	var updates []repostate.RefUpdate
	for index := first; index < first+count; index++ {
		updates = append(updates, newBranchUpdate(index*stride%branchCount, oldValue, newValue))
	}
	return repostate.Operation{Push: &repostate.Push{Updates: updates}}
}

// runWithManyRefs passes test the writer of a settled repository whose branches all have newID(0), and the Recorder of that writer.
func runWithManyRefs(t *testing.T, branchCount int, test func(t *testing.T, store objstore.Store, writer *Log, writes *storetest.Recorder)) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer, writes := openRecordedLog(t, store)
		commitOperation(t, writer, newScatteredPush(branchCount, 0, branchCount, object.ID{}, newID(0)))
		commitOperation(t, writer, repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/main"}})
		require.NoError(t, writer.Settle(t.Context()))
		time.Sleep(time.Minute)
		writes.Reset()
		test(t, store, writer, writes)
	})
}

func countTableRequests(recorder *storetest.Recorder, kind objstore.Kind) (count int) {
	for _, request := range recorder.GetStats().Requests {
		if _, isTable := keys.ParseRefTableKey(request.Key); isTable && request.Kind == kind {
			count++
		}
	}
	return count
}

func TestDeletionsNeitherReadNorRewriteTheRefTable(t *testing.T) {
	t.Parallel()
	const slotCount, deletionsPerSlot = 40, 100
	for _, branchCount := range []int{25_000, 250_000} {
		runWithManyRefs(t, branchCount, func(t *testing.T, store objstore.Store, writer *Log, writes *storetest.Recorder) {
			reader, reads := openRecordedLog(t, store)
			syncLog(t, reader)
			reads.Reset()
			for index := range slotCount {
				commitOperation(t, writer, newScatteredPush(branchCount, index*deletionsPerSlot, deletionsPerSlot, newID(0), object.ID{}))
				require.Equal(t, branchCount-(index+1)*deletionsPerSlot, syncLog(t, reader).Refs.Len())
			}
			time.Sleep(time.Minute)
			assert.Zero(t, countTableRequests(reads, objstore.KindGet))
			assert.Zero(t, countTableRequests(writes, objstore.KindPut))
			assert.Less(t, reads.GetStats().BytesRead, int64(slotCount*deletionsPerSlot*60))
			assert.Less(t, writes.GetStats().BytesWritten, int64(slotCount*deletionsPerSlot*200))

			cold, coldReads := openRecordedLog(t, store)
			state := syncLog(t, cold)
			assert.Less(t, coldReads.GetStats().BytesRead, int64(200<<10))
			requireBranch(t, cold, state, 0, object.ID{})
			refs, err := cold.Refs.LoadAllRefs(t.Context(), state)
			require.NoError(t, err)
			require.True(t, refs.NewCheckpoint(0).MatchesState(syncLog(t, writer)))
		})
	}
}

func TestColdWriterLoadsTheBlocksOfABatchInOneRoundTrip(t *testing.T) {
	t.Parallel()
	const branchCount, deletionCount = 250_000, 100
	runWithManyRefs(t, branchCount, func(t *testing.T, store objstore.Store, _ *Log, _ *storetest.Recorder) {
		log, reads := openRecordedLog(t, store)
		state, deletion := syncLog(t, log), newScatteredPush(branchCount, 0, deletionCount, newID(0), object.ID{})
		reads.Reset()
		require.NoError(t, log.ReadRefs(t.Context(), state, func(refs repostate.RefView) {
			for _, update := range deletion.Push.Updates {
				refs.Get(update.Name)
			}
		}))
		assert.Greater(t, countTableRequests(reads, objstore.KindGet), logstore.MaxConcurrentReads)
		assert.Equal(t, 1, reads.GetStats().RoundTrips)
	})
}

func TestReaderLeavesItsRefTableBeforeThatIsDeleted(t *testing.T) {
	t.Parallel()
	const branchCount, slotCount, changesPerSlot = 50_000, 300, 128
	runWithManyRefs(t, branchCount, func(t *testing.T, store objstore.Store, writer *Log, writes *storetest.Recorder) {
		reader, reads := openRecordedLog(t, store)
		for index := range slotCount {
			commitOperation(t, writer, newScatteredPush(branchCount, index*changesPerSlot, changesPerSlot, newID(0), newID(1)))
			state := syncLog(t, reader)
			storedTables := listKeys(t, store, keys.GetCheckpointsPrefix(testRepository))
			require.Contains(t, storedTables, keys.GetRefTableKey(testRepository, state.Refs.GetTableSlot()), "slot %d", state.Slot)
			require.Less(t, state.Refs.CountChanges(), 2*maxDeltaRefCount)
		}
		assert.Equal(t, 4, countTableRequests(writes, objstore.KindPut))
		assert.Zero(t, countTableRequests(reads, objstore.KindGet))
		assert.LessOrEqual(t, reads.GetStats().Counts[objstore.KindList], 1+4*3, "each table may take two listings, and the reload one")
	})
}

func TestReloadWhoseCheckpointsAreDeletedDoesNotReplayTheLog(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		recorder, deletedCount := storetest.NewRecorder(store, testLatency), 0
		reader := openLog(t, objstore.Intercept(recorder, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if _, isCheckpoint := keys.ParseCheckpointKey(request.Key); isCheckpoint && deletedCount > 0 {
				deletedCount--
				return objstore.Response{}, objstore.ErrNotFound
			}
			return send(ctx)
		}), Options{MaxInlineRefCount: 100})
		createBranches(t, writer, 10_001, 10_000+pausedLogSlotCount)
		tableSlot := syncLog(t, reader).Refs.GetTableSlot()
		require.NoError(t, writer.Settle(t.Context()))
		for _, deletedCount = range []int{100, 1} {
			keepsTable := deletedCount > 1
			recorder.Reset()
			reader.Refs.StartReload()
			time.Sleep(time.Minute)
			assert.Equal(t, keepsTable, reader.Reader.GetState().Refs.GetTableSlot() == tableSlot)
			assert.LessOrEqual(t, recorder.GetStats().Counts[objstore.KindGet], 1)
		}
	})
}

func TestReadersLeaveTheNextRefTableToTheCombinerUnlessItStaysBehind(t *testing.T) {
	const readerCount, changesPerSlot = 10, 30
	for _, test := range []struct {
		slotCount              int
		isCombining, isWritten bool
	}{{40, true, false}, {40, false, true}, {maxCombinerCheckpointLag, true, true}} {
		runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
			state := syncLog(t, writer)
			for index := range test.slotCount {
				creation := newScatteredPush(1_000_000, 1+index*changesPerSlot, changesPerSlot, object.ID{}, newID(0))
				for index := range creation.Push.Updates {
					creation.Push.Updates[index].Name += "-new"
				}
				state = state.Apply(storeNextSlot(t, writer, state, creation, func(record *repostate.SlotRecord) { record.Combining = test.isCombining }))
			}
			recorder := storetest.NewRecorder(store, testLatency)
			var syncs sync.WaitGroup
			for range readerCount {
				syncs.Go(func() { syncLog(t, openLog(t, recorder, Options{MaxInlineRefCount: 100})) })
			}
			syncs.Wait()
			time.Sleep(time.Minute)
			assert.Equal(t, test.isWritten, recorder.GetStats().Counts[objstore.KindPut] > 0, "%+v", test)
			assert.Equal(t, test.isWritten, countTableRequests(recorder, objstore.KindGet) > 0, "%+v", test)
		})
	}
}

func TestReadOfACollectedRefTableDeletesNothing(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		log, recorder := openRecordedLog(t, store)
		old := syncLog(t, log)
		commitOperation(t, writer, newBranchDeletion(900))
		require.NoError(t, writer.Settle(t.Context()))
		requireBranch(t, log, old, 2000, newID(2000))
		assert.Zero(t, recorder.GetStats().Counts[objstore.KindDelete])
	})
}

func TestSlotsOfEarlierVersionsLoadTheirBlocksTogether(t *testing.T) {
	const slotCount = 6
	for name, loadState := range map[string]func(*testing.T, *Log) *repostate.State{
		"sync": syncLog,
		"replay": func(t *testing.T, log *Log) *repostate.State {
			state, err := log.History.LoadStateNearCheckpoint(t.Context(), 1+slotCount)
			require.NoError(t, err)
			return state
		},
	} {
		runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
			for index := range slotCount {
				commitWithoutRefLookups(t, writer, newBranchDeletion(1+index*500))
			}
			log, _ := openRecordedLog(t, store)
			start := time.Now()
			assert.Equal(t, detachedBranchCount-slotCount, loadState(t, log).Refs.Len(), name)
			assert.LessOrEqual(t, time.Since(start), 4*testLatency, name)
		})
	}
}
