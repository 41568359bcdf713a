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
	"github.com/veltrane/packlog/internal/repository/keys"
)

// omitFromListings returns a store whose listings are one page without the keys that isOmitted selects.
func omitFromListings(store objstore.Store, isOmitted func(key string) bool) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		response.Page = objstore.ListPage{Objects: slices.DeleteFunc(response.Page.Objects, func(info objstore.ObjectInfo) bool { return isOmitted(info.Key) })}
		return response, err
	})
}

func selectSlotKeys(slots ...uint64) func(key string) bool {
	return func(key string) bool {
		slot, isSlot := keys.ParseSlotKey(key)
		return isSlot && slices.Contains(slots, slot)
	}
}

func TestIncompleteListingDoesNotProveTheHead(t *testing.T) {
	for name, isOmitted := range map[string]func(string) bool{
		"empty":            func(string) bool { return true },
		"no slot":          selectSlotKeys(1, 2, 3, 4, 5),
		"gap":              selectSlotKeys(5, 3),
		"first slot lacks": selectSlotKeys(5, 1),
	} {
		for _, hasLatest := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, 2)
				if !hasLatest {
					require.NoError(t, memory.Delete(t.Context(), keys.GetLatestKey(testRepository)))
				}
				store := omitFromListings(memory, isOmitted)
				warm := openLog(t, store, Options{})
				assert.EqualValues(t, 2, syncLog(t, warm).Slot, name)
				createBranches(t, writer, 3, 5)
				time.Sleep(time.Minute)
				assert.EqualValues(t, 5, syncLog(t, warm).Slot, name)
				assert.EqualValues(t, 5, syncLog(t, openLog(t, store, Options{})).Slot, name)
			})
		}
	}
}

func TestListingOfAStoreThatOmitsKeysNeverProvesTheHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		store := objstore.WithProfile(omitFromListings(memory, selectSlotKeys(4)), objstore.PatchedMinIOProfile)
		warm, recorder := openRecordedLog(t, store)
		syncLog(t, warm)
		time.Sleep(time.Minute)
		recorder.Reset()
		syncLog(t, warm)
		assert.Equal(t, 1, recorder.GetStats().RoundTrips)

		createBranches(t, writer, 4, 4)
		time.Sleep(time.Minute)
		assert.EqualValues(t, 4, syncLog(t, warm).Slot)
		assert.EqualValues(t, 4, syncLog(t, openLog(t, store, Options{})).Slot)
	})
}
