package repolog

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// failReads returns a store with retries that answers the reads which isFailing selects with a server error.
func failReads(store objstore.Store, isFailing func(key string) bool) objstore.Store {
	return new(objstore.Retrier).Wrap(objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if err == nil && request.Kind == objstore.KindGet && isFailing(request.Key) {
			return objstore.Response{}, objstore.ErrServerFailure
		}
		return response, err
	}))
}

func TestUnreadableDerivedObjectsCountAsDamaged(t *testing.T) {
	for _, keySuffix := range []string{"", "latest", ".refs"} {
		synctest.Test(t, func(t *testing.T) {
			memory, options := objstore.NewMemory(), Options{MaxInlineRefCount: 4}
			createBranches(t, openLog(t, memory, options), 1, logstore.CheckpointInterval+1)
			time.Sleep(time.Second)
			derivedKeys := append(listCheckpointKeys(t, memory), keys.GetLatestKey(testRepository))
			log := openLog(t, failReads(memory, func(key string) bool { return slices.Contains(derivedKeys, key) && strings.HasSuffix(key, keySuffix) }), options)

			start := time.Now()
			refs, err := log.Refs.LoadAllRefs(t.Context(), syncLog(t, log))
			require.NoError(t, err, keySuffix)
			assert.Len(t, slices.Collect(refs.All()), logstore.CheckpointInterval+1)
			assert.Less(t, time.Since(start), 3*time.Second, keySuffix)
		})
	}
}

func TestFailureOfAllReadsDeletesNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, logstore.CheckpointInterval)
		expectedKeys, start := listKeys(t, memory, keys.LogRoot), time.Now()
		syncLog(t, openLog(t, failReads(memory, func(string) bool { return time.Since(start) < 8*time.Second }), Options{}))
		assert.Equal(t, expectedKeys, listKeys(t, memory, keys.LogRoot))
	})
}

func TestOnlyFailuresThroughTheRetryPeriodProveDamage(t *testing.T) {
	for failureDuration, isDamaged := range map[time.Duration]bool{30 * time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, logstore.CheckpointInterval)
			require.NoError(t, memory.Delete(t.Context(), keys.GetLatestKey(testRepository)))
			checkpointKey, start := listCheckpointKeys(t, memory)[0], time.Now()
			log := openLog(t, failReads(memory, func(key string) bool { return key == checkpointKey && time.Since(start) < failureDuration }), Options{})
			_, err := log.Store.ReadDerivedObject(t.Context(), checkpointKey, objstore.Range{})
			assert.Equal(t, isDamaged, errors.Is(err, repostate.ErrDamaged), err)

			start = time.Now()
			assert.Equal(t, logstore.CheckpointInterval, syncLog(t, log).Refs.Len())
			time.Sleep(2 * time.Minute)
			assert.Equal(t, isDamaged, len(listCheckpointKeys(t, memory)) == 0)
		})
	}
}

func TestRefTableWithTruncatedResponsesIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, options := objstore.NewMemory(), Options{MaxInlineRefCount: 4}
		createBranches(t, openLog(t, memory, options), 1, logstore.CheckpointInterval)
		time.Sleep(time.Second)
		truncating := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet && strings.HasSuffix(request.Key, ".refs") {
				return objstore.Response{}, errors.Join(objstore.ErrTransient, io.ErrUnexpectedEOF)
			}
			return send(ctx)
		})
		log := openLog(t, new(objstore.Retrier).Wrap(truncating), options)
		refs, err := log.Refs.LoadAllRefs(t.Context(), syncLog(t, log))
		require.NoError(t, err)
		assert.Len(t, slices.Collect(refs.All()), logstore.CheckpointInterval)
	})
}
