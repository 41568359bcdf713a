package repolog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The writer of these tests stores about 50 slots in one round trip of the reader.
const fastWriterLatency, slowReaderLatency = 5 * time.Millisecond, 500 * time.Millisecond

// startSoleWriter creates refCount refs, and then updates one of them continuously. It returns after slotCount slots.
func startSoleWriter(t *testing.T, store objstore.Store, refCount, slotCount int) (writer *Log) {
	writer = openLog(t, storetest.NewRecorder(store, fastWriterLatency), Options{})
	updates := make([]repostate.RefUpdate, refCount)
	for index := range updates {
		updates[index] = newBranchUpdate(index, object.ID{}, newID(0))
	}
	_, err := submitPush(t.Context(), writer, updates...)
	require.NoError(t, err)
	stopped := make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func() {
		defer close(stopped)
		for version := 0; t.Context().Err() == nil; version++ {
			push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(0, newID(version), newID(version+1))}}
			_, _ = writer.Submit(t.Context(), repostate.Operation{Push: push}, nil) // It fails at the end of the test.
		}
	}()
	for writer.Reader.GetState().Slot < uint64(slotCount) {
		time.Sleep(slowReaderLatency)
	}
	return writer
}

func TestSlowColdReaderSyncsBesideAFastWriter(t *testing.T) {
	for name, test := range map[string]struct {
		profile                                objstore.Profile
		refCount, slotCount, maxRoundTripCount int
	}{
		"deltas are deleted before they are read": {objstore.AWSProfile, 2 * minDeltaEntryCount, 1000, 6},
		"listings do not prove the head":          {objstore.PatchedMinIOProfile, 1, 100, 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				store := objstore.WithProfile(objstore.NewMemory(), test.profile)
				headBefore := startSoleWriter(t, store, test.refCount, test.slotCount).Reader.GetState().Slot
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(test.maxRoundTripCount)*slowReaderLatency)
				defer cancel()
				state, err := openLog(t, storetest.NewRecorder(store, slowReaderLatency), Options{}).ReadState(ctx, Fresh)
				require.NoError(t, err)
				require.GreaterOrEqual(t, state.Slot, headBefore)
			})
		})
	}
}
