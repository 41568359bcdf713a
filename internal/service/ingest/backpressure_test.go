package ingest_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// startWithUploads returns an instance that runs no merge, of a repository with uploadCount empty uploads that are ageInSlots old.
func startWithUploads(t *testing.T, store objstore.Store, uploadCount, ageInSlots int, expectsMerges bool, source *repostate.Source) (*instance, []*repostate.Pack) {
	objects, err := odb.NewCache(store, odb.CacheOptions{})
	require.NoError(t, err)
	t.Cleanup(objects.Close)
	logs := repolog.NewClient(store, repolog.Options{})
	t.Cleanup(logs.Close)
	manager := repository.NewManager(logs, objects, repository.Options{ExpectsMerges: func() bool { return expectsMerges }})
	t.Cleanup(manager.Close)
	started := &instance{t: t, repo: manager.Open("test/repository"), service: ingest.NewService(ingest.Options{})}
	uploads, summary := make([]*repostate.Pack, uploadCount), (&storedpack.Summary{Filter: []byte{}}).Encode()
	for index := range uploads {
		uploads[index] = &repostate.Pack{Key: fmt.Sprint("uploads/", index), Summary: summary}
	}
	started.submitOperation(repostate.Operation{Create: &repostate.Create{Packs: uploads, Source: source}})
	for range ageInSlots {
		started.submitOperation(repostate.Operation{Fence: &repostate.Fence{}})
	}
	return started, uploads
}

// measurePushes requires pushCount concurrent pushes to be accepted, and returns their durations in ascending order.
func measurePushes(pusher *instance, pushCount int) []time.Duration {
	durations, startedAt := make([]time.Duration, pushCount), time.Now()
	var pushes sync.WaitGroup
	for index := range durations {
		pushes.Go(func() {
			objects := newSnapshot(fmt.Sprint(index))
			result, err := pusher.service.Push(pusher.t.Context(), pusher.repo, newRequest(pusher.t, fmt.Sprint(topicBranch, index), object.ID{}, objects[0].id, objects...))
			assert.NoError(pusher.t, err)
			assert.Equal(pusher.t, repostate.Verdict{}, result.Verdict)
			durations[index] = time.Since(startedAt)
		})
	}
	pushes.Wait()
	slices.Sort(durations)
	return durations
}

func TestPushesAreNotDelayedUnlessMergesAreBehind(t *testing.T) {
	const pushCount = 20
	for name, test := range map[string]struct {
		uploadCount   int
		expectsMerges bool
		source        *repostate.Source
	}{
		"below the limit":    {repository.MaxOverdueUploadCount - pushCount, true, nil},
		"without compaction": {2 * repository.MaxOverdueUploadCount, false, nil},
		"inherited uploads":  {2 * repository.MaxOverdueUploadCount, true, &repostate.Source{Name: "test/source", PinID: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				pusher, _ := startWithUploads(t, store, test.uploadCount, repository.MergeDelaySlots, test.expectsMerges, test.source)
				assert.Less(t, slices.Max(measurePushes(pusher, pushCount)), time.Second)
			})
		})
	}
}

func TestRecentUploadsDelayNoPush(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		pusher, _ := startWithUploads(t, store, 2*repository.MaxOverdueUploadCount, 0, true, nil)

		// Each push may take its own slot, so more pushes could make the uploads overdue.
		assert.Less(t, slices.Max(measurePushes(pusher, repository.MergeDelaySlots-1)), time.Second)
	})
}

func TestBacklogOfUploadsLimitsThePushRateAndRefusesNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		pusher, _ := startWithUploads(t, store, 2*repository.MaxOverdueUploadCount, repository.MergeDelaySlots, true, nil)

		durations := measurePushes(pusher, 30)

		assert.Less(t, durations[0], time.Second, "a single push does not wait")
		assert.InDelta(t, 16*time.Second, durations[10], float64(2*time.Second))
		assert.InDelta(t, repository.MaxPushDelay, slices.Max(durations), float64(time.Second))
	})
}

func TestDelayedPushesContinueAfterAMerge(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		const mergeDelay = 5 * time.Second
		pusher, uploads := startWithUploads(t, store, 2*repository.MaxOverdueUploadCount, repository.MergeDelaySlots, true, nil)
		var merge sync.WaitGroup
		defer merge.Wait()
		merge.Go(func() {
			time.Sleep(mergeDelay)
			merger := startInstance(t, store, ingest.Options{})
			state, err := merger.repo.Log.ReadState(t.Context(), repolog.Fresh)
			assert.NoError(t, err)
			operation := repostate.Operation{ValidatedAt: state.Slot, Replace: repostate.NewReplace(uploads), Pack: &repostate.Pack{Size: 1, Summary: uploads[0].Summary}}
			_, err = merger.repo.Log.Submit(t.Context(), operation, objstore.NewBody([]byte{0}))
			assert.NoError(t, err)
		})

		assert.InDelta(t, mergeDelay+time.Second, slices.Max(measurePushes(pusher, 30)), float64(time.Second))
	})
}
