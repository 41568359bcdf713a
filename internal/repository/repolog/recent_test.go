package repolog

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newFilteredPack returns a pack whose filter has only the key of id.
func newFilteredPack(id object.ID) *repostate.Pack {
	summary := storedpack.Summary{ObjectCount: 1, Filter: id.Bytes()[:storedpack.KeySize]}
	return &repostate.Pack{Key: id.String(), Size: int64(len(testPackBytes)), ObjectCount: 1, Summary: summary.Encode()}
}

func newFilteredPush(label any, oldID object.ID) *repostate.Operation {
	return &repostate.Operation{Pack: newFilteredPack(newID(label)), Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(label, oldID, newID(label))}}}
}

// pushFilteredPacks pushes the commits newID(first) through newID(last), one per slot.
func pushFilteredPacks(t *testing.T, log *Log, first, last int) {
	for label := first; label <= last; label++ {
		operation := newFilteredPush(label, object.ID{})
		operation.Pack.Key = ""
		result, err := log.Submit(t.Context(), *operation, objstore.NewBody(testPackBytes))
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
	}
}

func isIndexed(recent *RecentPushes, state *repostate.State, label any) bool {
	return recent.GetUploads(state).FindMatches(storedpack.GetKey(new(newID(label)))).Count > 0
}

func TestRecentPacksAreThoseOfTheRefBetweenTheFloorAndTheState(t *testing.T) {
	var recent RecentPushes
	addPush := func(slot uint64, age time.Duration, label string, oldID object.ID, code repostate.VerdictCode) *repostate.Pack {
		decision := repostate.Decision{Operation: newFilteredPush(label, oldID), Verdict: repostate.Verdict{Code: code}}
		stamp := repostate.Stamp{Time: repostate.NewTimestamp(time.Unix(1e9, 0).Add(-age))}
		recent.addRecordLocked(&repostate.SlotRecord{Slot: slot, Stamp: stamp, Decisions: repostate.DecisionList{decision}}, 0, 1)
		return decision.Operation.Pack
	}
	listPacks := func(floor, slot uint64, label string) []*repostate.Pack {
		state := &repostate.State{Metadata: repostate.Metadata{Slot: slot, ValidationFloor: floor}}
		return recent.GetUploads(state).ListRefUploads(storedpack.GetKey(new(newID(label))), 10)
	}
	first := addPush(1, maxRecentPushAge+time.Second, "a1", object.ID{}, repostate.Accepted)
	other := addPush(2, maxRecentPushAge+time.Second, "b1", object.ID{}, repostate.Accepted)
	second := addPush(3, maxRecentPushAge, "a2", newID("a1"), repostate.Accepted)
	assert.Equal(t, []*repostate.Pack{second, first}, listPacks(0, 3, "a2"))
	assert.Equal(t, []*repostate.Pack{first}, listPacks(0, 2, "a1"))
	assert.Empty(t, listPacks(0, 2, "a2"))
	assert.Equal(t, []*repostate.Pack{second}, listPacks(1, 3, "a2"))
	assert.Equal(t, []*repostate.Pack{other}, listPacks(0, 3, "b1"))

	third := addPush(4, 0, "a3", newID("a2"), repostate.Accepted)
	addPush(5, 0, "a4", newID("a3"), repostate.Revalidate)
	assert.Equal(t, []*repostate.Pack{third, second}, listPacks(0, 5, "a3"))
	assert.Empty(t, listPacks(0, 5, "a4"))
	assert.Equal(t, 2, recent.CountPushes())
}

func TestResetDropsTheUploadsOfTheReplacedHistory(t *testing.T) {
	var recent RecentPushes
	applyPush := func(slot, resetSlot uint64) *repostate.State {
		state := &repostate.State{Metadata: repostate.Metadata{Slot: slot, ValidationFloor: resetSlot, LastReset: repostate.ResetSummary{Slot: resetSlot}}}
		record := &repostate.SlotRecord{Slot: slot, Decisions: repostate.DecisionList{{Operation: newFilteredPush(slot, object.ID{})}}}
		recent.handleRecord(&repostate.State{Metadata: repostate.Metadata{Slot: slot - 1}}, record, state)
		return state
	}
	require.True(t, isIndexed(&recent, applyPush(10, 0), 10))

	// The store has lost slot 10, and a checkpoint leads past the Reset in slot 8.
	checkpointed := &repostate.State{Metadata: repostate.Metadata{Slot: 12, ValidationFloor: 8, LastReset: repostate.ResetSummary{Slot: 8}}}
	assert.False(t, isIndexed(&recent, checkpointed, 10))
	state := applyPush(13, 8)
	assert.False(t, isIndexed(&recent, state, 10))
	assert.True(t, isIndexed(&recent, state, 13))
}

func TestIndexIsFreedWithoutAFurtherSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(t, objstore.NewMemory(), Options{})
		pushFilteredPacks(t, log, 1, 3)
		time.Sleep(maxRecentPushAge - time.Minute)
		require.Equal(t, 3, log.RecentPushes.CountPushes())

		time.Sleep(2 * time.Minute)
		assert.Zero(t, log.RecentPushes.GetMemorySize())
		pushFilteredPacks(t, log, 4, 4)
		assert.True(t, isIndexed(&log.RecentPushes, syncLog(t, log), 4))
	})
}

func reportMisses(log *Log, state *repostate.State, count int) {
	for range count {
		log.RecentPushes.ReportMiss(state)
	}
	time.Sleep(10 * testLatency)
}

// openLateReader returns a Log of readerStore that has skipped the first skippedCount slots of store, and has applied one more.
func openLateReader(t *testing.T, store, readerStore objstore.Store, skippedCount int) (*Log, *repostate.State) {
	writer := openLog(t, store, Options{})
	pushFilteredPacks(t, writer, 1, skippedCount)
	require.NoError(t, writer.Settle(t.Context()))
	pushFilteredPacks(t, writer, skippedCount+1, skippedCount+1)
	time.Sleep(time.Minute)
	reader := openLog(t, readerStore, Options{})
	state := syncLog(t, reader)
	time.Sleep(time.Minute)
	require.Less(t, reader.RecentPushes.CountPushes(), backfillSlotCount)
	return reader, state
}

func TestBackfillReadsSkippedSlotsInProportionToMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const skippedCount = 3 * backfillSlotCount
		store := objstore.NewMemory()
		recorder := storetest.NewRecorder(store, testLatency)
		reader, state := openLateReader(t, store, recorder, skippedCount)
		initialCount := reader.RecentPushes.CountPushes()
		recorder.Reset()

		reportMisses(reader, state, missesPerBackfill-1)
		assert.Empty(t, recorder.GetStats().Requests)
		reportMisses(reader, state, 1)
		assert.Len(t, recorder.GetStats().Requests, backfillSlotCount)
		assert.Equal(t, initialCount+backfillSlotCount, reader.RecentPushes.CountPushes())

		for range 10 {
			reportMisses(reader, state, missesPerBackfill)
		}
		assert.Len(t, recorder.GetStats().Requests, skippedCount+1-initialCount)
		for label := 1; label <= skippedCount+1; label++ {
			assert.True(t, isIndexed(&reader.RecentPushes, state, label), "push %d", label)
		}
	})
}

func TestBackfillIgnoresASlotOfAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const skippedCount, foreignSlot = 2 * backfillSlotCount, backfillSlotCount + 5
		foreign := &repostate.SlotRecord{Slot: foreignSlot, Decisions: repostate.DecisionList{{Operation: newFilteredPush("foreign", object.ID{})}}}
		foreign.Time = repostate.NewTimestamp(time.Now())
		store := objstore.NewMemory()
		reader, state := openLateReader(t, store, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if strings.HasPrefix(request.Key, keys.GetSlotKey(testRepository, foreignSlot)) {
				return objstore.Response{Data: foreign.Encode()}, nil
			}
			return send(ctx)
		}), skippedCount)

		for range 5 {
			reportMisses(reader, state, missesPerBackfill)
		}

		assert.False(t, isIndexed(&reader.RecentPushes, state, "foreign"))
		assert.Equal(t, skippedCount+1-foreignSlot, reader.RecentPushes.CountPushes())
	})
}
