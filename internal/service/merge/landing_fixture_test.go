package merge_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// newRequest returns a request that merges branches of testRepository into main.
func newRequest(instance *maintenancetest.Instance, method repostate.MergeMethod, branches ...string) merge.Request {
	request := merge.Request{Actor: "agent", Ref: mainRef, Method: method}
	for _, branch := range branches {
		request.Sources = append(request.Sources, merge.Source{Repository: instance.Open(testRepository), Revision: branch})
	}
	return request
}

// newDeletingRequest is newRequest for a squash with delete_sources.
func newDeletingRequest(instance *maintenancetest.Instance, branches ...string) merge.Request {
	request := newRequest(instance, repostate.BySquash, branches...)
	request.AuthorizeDeletion = func(string) error { return nil }
	return request
}

func sendRequest(ctx context.Context, instance *maintenancetest.Instance, request merge.Request) ([]merge.Result, error) {
	return instance.Node.Merger.MergeSources(ctx, instance.Open(testRepository), request)
}

func requireResults(t *testing.T, instance *maintenancetest.Instance, request merge.Request) []merge.Result {
	results, err := sendRequest(t.Context(), instance, request)
	require.NoError(t, err)
	return results
}

// readBranch returns the zero value for an absent branch.
func readBranch(t *testing.T, instance *maintenancetest.Instance, branch string) maintenancetest.Commit {
	ref, err := instance.Open(testRepository).Log.Refs.GetRef(t.Context(), instance.Sync(testRepository), "refs/heads/"+branch)
	require.NoError(t, err)
	return maintenancetest.Commit{ID: ref.ID}
}

func configureRepository(instance *maintenancetest.Instance, configure repostate.Configure) {
	instance.Submit(testRepository, repostate.Operation{Configure: &configure})
}

// listUserEvents returns the events of the feed after afterSlot.
func listUserEvents(t *testing.T, instance *maintenancetest.Instance, afterSlot uint64) (events []logevent.Event) {
	for record, err := range instance.Open(testRepository).Log.History.ReadRecords(t.Context(), afterSlot+1, instance.Sync(testRepository).Slot) {
		require.NoError(t, err)
		for _, event := range logevent.ListEvents(record) {
			if event.IsUserChange() {
				events = append(events, event)
			}
		}
	}
	return events
}

// pausedCall is a merge call whose instance is paused. other is an instance that runs.
type pausedCall struct {
	other *maintenancetest.Instance
	// resume returns the response.
	resume func() ([]merge.Result, error)
}

// runPausedCalls calls test once for each store request of a call, with the call paused before that request.
func runPausedCalls(
	t *testing.T, newStore func(*testing.T) objstore.Store, buildRequest func(*maintenancetest.Instance) merge.Request, test func(*testing.T, pausedCall),
) {
	for requestCount, wasPaused := 0, true; wasPaused; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("pause after %d requests", requestCount)
			store := newStore(t)
			paused := maintenancetest.StartInstance(t, store)
			request := buildRequest(paused)
			pause, done := paused.PauseAfterRequests(requestCount), make(chan struct{})
			var results []merge.Result
			var err error
			go func() {
				defer close(done)
				results, err = sendRequest(t.Context(), paused, request)
			}()
			select {
			case <-done:
				wasPaused = false
			case <-pause.Reached:
				time.Sleep(time.Second)
				test(t, pausedCall{other: maintenancetest.StartInstance(t, store), resume: func() ([]merge.Result, error) {
					pause.Resume()
					<-done
					return results, err
				}})
			}
		})
	}
}
