package repolog

import (
	"context"
	"slices"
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

// newHistory returns a store whose log has slotCount slots that each create a branch.
func newHistory(t *testing.T, slotCount int) (objstore.Store, *Log) {
	t.Helper()
	memory := objstore.NewMemory()
	writer := openLog(t, storetest.NewRecorder(memory, testLatency), Options{})
	createBranches(t, writer, 1, slotCount)
	time.Sleep(time.Second)
	return memory, writer
}

func listCheckpointKeys(t *testing.T, store objstore.Store) []string {
	t.Helper()
	return listKeys(t, store, keys.GetCheckpointsPrefix(testRepository))
}

func TestColdSyncTakesTwoRoundTripsWhateverTheHistory(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int{15, 1007} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, slotCount)
			log, recorder := openRecordedLog(t, memory)
			assert.Equal(t, slices.Collect(writer.Reader.GetState().MustViewRefs().All()), slices.Collect(syncLog(t, log).MustViewRefs().All()))
			stats := recorder.GetStats()
			assert.Equal(t, 2, stats.RoundTrips)
			assert.LessOrEqual(t, len(stats.Requests), 2+2+logstore.CheckpointInterval-1)
			assert.LessOrEqual(t, len(listCheckpointKeys(t, memory)), 4)
		})
	}
}

func TestColdSyncOfANewOrSettledLogTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int{1, 1007, 1008} { // The last one has a delta checkpoint at its head.
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, slotCount)
			if slotCount > 1 {
				require.NoError(t, writer.Settle(t.Context()))
			}
			log, recorder := openRecordedLog(t, memory)
			assert.Equal(t, slotCount, syncLog(t, log).Refs.Len())
			assert.Equal(t, 1, recorder.GetStats().RoundTrips)
			assert.Len(t, recorder.GetStats().Requests, 2)
		})
	}
}

func TestOutdatedLatestCheckpointGivesAnEarlyStateButNoStaleSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 1)
		outdated := writer.Reader.GetState()
		createBranches(t, writer, 2, 40)
		time.Sleep(time.Second)
		require.NoError(t, writer.checkpointer.writeLatest(t.Context(), outdated))

		log, _ := openRecordedLog(t, memory)
		start := time.Now()
		state, err := log.ReadState(t.Context(), Loaded)
		require.NoError(t, err)
		assert.EqualValues(t, 1, state.Slot)
		assert.Equal(t, testLatency, time.Since(start))
		assert.Equal(t, 40, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
	})
}

func TestFreshCursorUsesOnlyALaterProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		log, recorder := openRecordedLog(t, memory)
		beforeProbe := log.NewCursor()
		syncLog(t, log)
		createBranches(t, openLog(t, memory, Options{}), 2, 2)
		recorder.Reset()

		require.NoError(t, beforeProbe.Advance(t.Context(), Fresh))
		assert.Empty(t, recorder.GetStats().Requests)
		state, err := log.ReadState(t.Context(), Fresh)
		require.NoError(t, err)
		assert.Equal(t, 2, state.Refs.Len())
	})
}

func TestWarmSyncOfAQuietLogIsOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		log, recorder := openRecordedLog(t, memory)
		syncLog(t, log)
		// A probe and the first listing have a rollback check beside them.
		for _, step := range []struct {
			idleTime     time.Duration
			requestCount int
		}{{0, 2}, {time.Hour, 2}, {time.Hour, 1}} {
			time.Sleep(step.idleTime)
			recorder.Reset()
			syncLog(t, log)
			assert.Len(t, recorder.GetStats().Requests, step.requestCount)
			assert.Equal(t, 1, recorder.GetStats().RoundTrips)
		}
	})
}

func TestSyncDoesNotJoinAProbeInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		log, _ := openRecordedLog(t, memory)
		syncLog(t, log)
		var group sync.WaitGroup
		group.Go(func() { _, _ = log.ReadState(t.Context(), Fresh) })
		time.Sleep(testLatency * 3 / 4) // The probe has taken effect, and its reply is under way.
		createBranches(t, openLog(t, memory, Options{}), 2, 2)
		assert.Equal(t, 2, syncLog(t, log).Refs.Len())
		group.Wait()
	})
}

func TestConcurrentSyncsShareRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 12)
		log, recorder := openRecordedLog(t, memory)
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() {
				state, err := log.ReadState(t.Context(), Fresh)
				assert.NoError(t, err)
				assert.EqualValues(t, 12, state.Slot)
			})
		}
		group.Wait()
		assert.LessOrEqual(t, len(recorder.GetStats().Requests), 3+1+4)
	})
}

func TestCheckpointCostFollowsTheChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log, recorder := openRecordedLog(t, objstore.NewMemory())
		updates := make([]repostate.RefUpdate, 50_000)
		for index := range updates {
			updates[index] = newBranchUpdate(-1-index, object.ID{}, newID(index))
		}
		_, err := submitPush(t.Context(), log, updates...)
		require.NoError(t, err)
		require.NoError(t, log.Settle(t.Context()))
		recorder.Reset()
		createBranches(t, log, 1, 4*logstore.CheckpointInterval)
		assert.Less(t, recorder.GetStats().BytesWritten, int64(64<<10))
	})
}

func TestDamagedCheckpointsAreRebuiltFromTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 300)
		for _, key := range append(listCheckpointKeys(t, memory), keys.GetLatestKey(testRepository)) {
			require.NoError(t, memory.Put(t.Context(), key, objstore.NewBody([]byte("PLCP damaged bytes"))))
		}
		assert.Equal(t, 300, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
		synctest.Wait()
		log, recorder := openRecordedLog(t, memory)
		assert.Equal(t, 300, syncLog(t, log).Refs.Len())
		assert.Equal(t, 1, recorder.GetStats().RoundTrips)
	})
}

func TestCheckpointCollectedAfterTheListingIsListedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 12)
		require.NoError(t, memory.Delete(t.Context(), keys.GetLatestKey(testRepository)))
		settleOnce := sync.OnceFunc(func() { assert.NoError(t, writer.Settle(t.Context())) })
		store := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList {
				defer settleOnce()
			}
			return send(ctx)
		})
		assert.Equal(t, 12, syncLog(t, openLog(t, store, Options{})).Refs.Len())
		assert.Len(t, listCheckpointKeys(t, memory), 1)
	})
}

func TestDamagedOrMissingSlotIsAnError(t *testing.T) {
	key := keys.GetSlotKey(testRepository, 2)
	for name, damage := range map[string]func(objstore.Store) error{
		"damaged": func(store objstore.Store) error {
			return store.Put(t.Context(), key, objstore.NewBody([]byte("PLSL\x01 damaged")))
		},
		"missing": func(store objstore.Store) error { return store.Delete(t.Context(), key) },
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 3)
			require.NoError(t, damage(memory))
			log := openLog(t, memory, Options{})
			for range 2 {
				_, err := log.ReadState(t.Context(), Fresh)
				require.ErrorIs(t, err, repostate.ErrDamaged, name)
			}
		})
	}
}

func TestHistoryIsReadableInBothDirectionsAndAtAnySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, log := newHistory(t, 70)
		expectedSlot := uint64(60)
		for record, err := range log.History.ReadRecordsBackward(t.Context(), 3, 60) {
			require.NoError(t, err)
			require.Equal(t, expectedSlot, record.Slot)
			expectedSlot--
		}
		assert.EqualValues(t, 2, expectedSlot)
		for _, slot := range []int{0, 5, 66} {
			state, err := log.History.LoadStateAt(t.Context(), uint64(slot))
			require.NoError(t, err)
			assert.Equal(t, slot, state.Refs.Len())
		}
	})
}

func TestAssumedCreationNeverReplacesALostFirstSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 12)
		firstKey := keys.GetSlotKey(testRepository, 1)
		require.NoError(t, memory.Delete(t.Context(), firstKey))
		log, _ := openRecordedLog(t, delayRequests(memory, objstore.KindList, time.Second))
		syncLog(t, log.client.Open("acme/other"))
		log.NewCursor().AssumeAbsence()
		createBranches(t, log, 13, 13)
		assert.NotContains(t, listKeys(t, memory, keys.GetSlotsPrefix(testRepository)), firstKey)
	})
}

func TestSoleWriterRenewsTheLatestCheckpointWhenItIsIdle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 300) // The checkpoints after slot 248 are deltas.
		countColdRoundTrips := func() int {
			log, recorder := openRecordedLog(t, memory)
			syncLog(t, log)
			return recorder.GetStats().RoundTrips
		}
		assert.Equal(t, 2, countColdRoundTrips())
		time.Sleep(idleLatestDelay)
		assert.Equal(t, 1, countColdRoundTrips())
		createBranches(t, writer, 301, 303)
		time.Sleep(2 * idleLatestDelay)
		assert.Equal(t, 2, countColdRoundTrips(), "a few slots do not pay for the write")
	})
}
