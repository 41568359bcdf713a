package merge_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// prepareCompetingSlot returns the keys that a push to main writes in the next slot, and removes them from store.
func prepareCompetingSlot(t *testing.T, store objstore.Store) map[string][]byte {
	earlierKeys, competitor, writes := maintenancetest.ListKeys(t, store, ""), maintenancetest.StartInstance(t, store), map[string][]byte{}
	competitor.Push(testRepository, "main", readMain(competitor), maintenancetest.NewCommit("competitor", readMain(competitor)))
	competitor.Stop()
	for _, key := range maintenancetest.ListKeys(t, store, "") {
		if !slices.Contains(earlierKeys, key) {
			writes[key], _ = store.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, store.Delete(t.Context(), key))
		}
	}
	return writes
}

// The second call reads the slot of the first one's push, which a competitor overwrites before the read-back.
func TestNoCallAnswersFromASlotThatIsOverwrittenBeforeItsReadBack(t *testing.T) {
	const storeLatency = 200 * time.Millisecond
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for name, test := range map[string]struct {
		branch        string
		isStartedLate bool
	}{"shared push": {"1", false}, "source that is up to date": {"0", true}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			memory := newStore(t)
			competingWrites, slotKey := prepareCompetingSlot(t, memory), keys.GetSlotKey(testRepository, 2)
			slotWritten := make(chan struct{}, 1)
			instance := maintenancetest.StartInstance(t, objstore.Intercept(objstore.WithProfile(memory, objstore.MinIOProfile),
				func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					time.Sleep(storeLatency)
					response, err := send(ctx)
					if request.Kind == objstore.KindCreate && request.Key == slotKey && err == nil {
						slotWritten <- struct{}{}
						time.AfterFunc(3*storeLatency, func() {
							for key, data := range competingWrites {
								assert.NoError(t, memory.Put(t.Context(), key, objstore.NewBody(data)))
							}
						})
					}
					return response, err
				}))
			second := instance
			if test.isStartedLate {
				second = maintenancetest.StartInstance(t, objstore.Intercept(objstore.WithProfile(memory, objstore.MinIOProfile),
					func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
						time.Sleep(storeLatency / 2)
						return send(ctx)
					}))
				requireResults(t, second, newRequest(second, repostate.ByMergeCommit, "main"))
			}
			instance.Sync(testRepository)
			var calls sync.WaitGroup
			defer calls.Wait()
			mergeBranch := func(instance *maintenancetest.Instance, branch string) {
				results, err := sendRequest(ctx, instance, newRequest(instance, repostate.ByMergeCommit, branch))
				if err == nil {
					time.Sleep(5 * storeLatency)
					assert.True(t, maintenancetest.StartInstance(t, memory).HasObject(testRepository, results[0].Tip), "%s: the merge of %s is lost", name, branch)
				}
			}
			calls.Go(func() { mergeBranch(instance, "0") })
			if test.isStartedLate {
				<-slotWritten
			}
			mergeBranch(second, test.branch)
		})
	}
}
