package repolog

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// delayListings makes the probes after the tail end before the listing.
func delayListings(store objstore.Store) objstore.Store {
	return objstore.Intercept(storetest.NewRecorder(objstore.WithProfile(store, objstore.MinIOProfile), testLatency),
		func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList {
				time.Sleep(3 * testLatency)
			}
			return send(ctx)
		})
}

func TestLastSlotOfTheTailCountsOnlyIfItIsInTheLog(t *testing.T) {
	for name, isWritten := range map[string]bool{"never written": false, "omitted from the listing": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, 3)
				tail, store := readTrueTail(t, writer, 3), omitFromListings(memory, selectSlotKeys(3))
				if !isWritten {
					tail.LastSlot, tail.Frames, store = 4, slices.Insert(tail.Frames, 0, encodeEmptySlot(4)), memory
				}
				require.NoError(t, memory.Put(t.Context(), keys.GetTailKey(testRepository), objstore.NewBody(tail.Encode(testRepository))))
				cold := openLog(t, delayListings(store), Options{})
				cold.Activity.ExpectPush()
				assert.Equal(t, uint64(3), syncLog(t, cold).Slot)
				createBranches(t, cold, 4, 4)
			})
		})
	}
}
