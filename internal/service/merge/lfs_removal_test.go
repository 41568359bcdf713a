package merge_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

// Until the merge has copied the pointers, no ref of the target reaches the objects that it has copied.
func TestMergeThatIsPausedDuringAPurgeKeepsItsLFSObjects(t *testing.T) {
	t.Parallel()
	for requestCount, isReached := 0, true; isReached; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			store, base := objstore.NewMemory(), maintenancetest.NewCommit("base")
			instance := maintenancetest.StartInstance(t, store)
			instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
			instance.Fork(testRepository, testFork)
			uploadToFork(t, instance, "model")
			instance.Push(testFork, "0", maintenancetest.Commit{}, maintenancetest.NewCommit(formatPointer("model"), base))
			merger, done := maintenancetest.StartInstance(t, store), make(chan struct{})
			pause := merger.PauseAfterRequests(requestCount)
			var mergeErr error
			go func() {
				defer close(done)
				mergeErr = mergeFork(t.Context(), merger)
			}()
			select {
			case <-pause.Reached:
			case <-done:
				isReached = false
			}

			_, purgeErr := maintenancetest.StartInstance(t, store).Purge(t.Context(), testRepository, nil, maintenance.Observer{})
			pause.Resume()
			<-done

			require.NoError(t, purgeErr, "after request %d", requestCount)
			require.NoError(t, mergeErr, "after request %d", requestCount)
			require.Equal(t, 1, maintenancetest.RequireIntact(t, store, testRepository).LFSObjectCount, "after request %d", requestCount)
		})
	}
}
