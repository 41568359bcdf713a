package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// readFinalState does what precedes an advertisement, and returns how long that took.
func readFinalState(t *testing.T, log *Log) (time.Duration, error) {
	startedAt := time.Now()
	state, err := log.ReadState(t.Context(), Fresh)
	if err == nil {
		err = log.Verdicts.AwaitFinalSlot(t.Context(), state.Slot, state.Stamp)
	}
	return time.Since(startedAt), err
}

func TestColdAdvertisementAwaitsRacingWritesOnlyAfterTheCheckpoint(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.MinIOProfile, objstore.CephProfile} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 3)
			require.NoError(t, writer.Settle(t.Context()))
			cold, _ := openRecordedLog(t, objstore.WithProfile(memory, profile))
			duration, err := readFinalState(t, cold)
			require.NoError(t, err)
			assert.Equal(t, 2*testLatency, duration, profile.Name)

			createBranches(t, writer, 4, 4)
			cold, _ = openRecordedLog(t, objstore.WithProfile(memory, profile))
			duration, err = readFinalState(t, cold)
			require.NoError(t, err)
			assert.Greater(t, duration, 6*testLatency, profile.Name)
		})
	}
}

func TestColdAdvertisementDetectsThatTheSlotOfItsCheckpointIsOverwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		require.NoError(t, writer.Settle(t.Context()))
		replacement := &repostate.SlotRecord{Slot: 3, Stamp: repostate.Stamp{WriterID: 1}}
		require.NoError(t, memory.Put(t.Context(), keys.GetSlotKey(testRepository, 3), objstore.NewBody(replacement.Encode())))
		cold, _ := openRecordedLog(t, objstore.WithProfile(memory, objstore.CephProfile))
		_, err := readFinalState(t, cold)
		require.ErrorContains(t, err, "has lost slot 3")
	})
}

func TestResetThatIsAppliedLikeACheckpointAwaitsRacingWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		reset := (&repostate.Reset{State: syncLog(t, writer).NewCheckpoint(0)}).NewRecord("repair", repostate.Stamp{WriterID: 2})
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, reset.Slot), reset.Encode()))
		log, _ := openRecordedLog(t, objstore.WithProfile(memory, objstore.CephProfile))
		log.prober.PublishReset(reset)
		duration, err := readFinalState(t, log)
		require.NoError(t, err)
		assert.Greater(t, duration, 4*testLatency)
	})
}
