package repolog

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
)

func TestPushInFlightDuringASilentLossStaysReadable(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, _ := writeSlotAcrossALoss(t, 1, func(store objstore.Store, _ *Log) {
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 101, 101)
		})
		_, violation = openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
	})
	knownbug.ExpectFailure(t, violation, "slot 7 follows a lost slot 6")
}

func TestFirstReadAfterASilentLossShowsALaterPush(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newSilentLoss(t, 1)
		createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
		if state, err := warm.ReadState(t.Context(), Fresh); err == nil {
			if _, isFound := state.MustViewRefs().Get("refs/heads/101"); !isFound {
				violation = errors.New("the state omits refs/heads/101")
			}
		}
	})
	knownbug.ExpectFailure(t, violation, "omits refs/heads/101")
}

func TestRefListingOfAQuietLogDetectsASilentLoss(t *testing.T) {
	for lostCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 6)
			warm, recorder := openRecordedLog(t, memory)
			syncLog(t, warm)
			if lostCount > 0 {
				deleteNewestSlots(t, memory, lostCount)
				createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
			}
			recorder.Reset()
			warm.Activity.ExpectRefListing()
			_, err := warm.ReadState(t.Context(), Fresh)
			if lostCount > 0 {
				require.ErrorContains(t, err, "has lost slot 6")
				return
			}
			require.NoError(t, err)
			require.Len(t, recorder.GetStats().Requests, 2)
			require.Equal(t, 1, recorder.GetStats().RoundTrips)
		})
	}
}
