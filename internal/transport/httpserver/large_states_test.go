package httpserver_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// holdStates stalls a read of each repository that is admitted, and returns the violation of the memory limit.
func holdStates(t *testing.T, repositoryCount, refCount int) (violation error) {
	const memoryLimit = 16 << 20
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		ctx, heldBytes := newContextWithHeldRefs(t, memoryLimit/2, 0), int64(0)
		for repositoryIndex := range repositoryCount {
			name, request := reponame.Name(fmt.Sprint("acme/app-", repositoryIndex)), ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
			for index := range refCount {
				request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%d-%0160d", index, 0), New: baseCommit.ID})
			}
			_, err := writer.Node.Ingester.Push(t.Context(), writer.Open(name), request)
			require.NoError(t, err)

			requestContext, cancel := context.WithTimeout(admission.WithRepository(ctx, string(name)), time.Minute)
			defer cancel()
			repo := reader.Open(name)
			release, err := repo.Account.AdmitRead(requestContext)
			if err != nil {
				require.Error(t, requestContext.Err(), "expected a wait, got %v", err)
				break
			}
			defer release() // The client stalls until the end of the test.
			var memory admission.Reservation
			state, err := repo.SyncWithinBudget(requestContext, &memory, repo.SyncExisting)
			require.NoError(t, err)
			heldBytes += state.Refs.EstimateSize()
		}
		if heldBytes > memoryLimit {
			violation = fmt.Errorf("admitted reads hold %d bytes of refs under a limit of %d", heldBytes, memoryLimit)
		}
	})
	return violation
}

func TestRefsOfSlowClientsStayWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, holdStates(t, 8, 13_000))
}

func TestRefsAboveAnEighthOfTheMemoryLimitStayWithinIt(t *testing.T) {
	knownbug.ExpectFailure(t, holdStates(t, 3, 33_000), "admitted reads hold")
}

func TestStateWithARefTableAndSmallSlotsWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, request := objstore.NewMemory(), ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
		writer := maintenancetest.StartInstance(t, store)
		for index := range 17_000 {
			request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", index), New: baseCommit.ID})
		}
		_, err := writer.Node.Ingester.Push(t.Context(), writer.Open("acme/app"), request)
		require.NoError(t, err)
		for index := range 40 { // The large slot leaves the first page of the listing.
			time.Sleep(time.Second)
			writer.Push("acme/app", fmt.Sprint("topic-", index), maintenancetest.Commit{}, baseCommit)
		}
		ctx, cancel := context.WithTimeout(newContextWithHeldRefs(t, 64<<20, 64<<20), time.Minute)
		defer cancel()

		_, err = maintenancetest.StartInstance(t, store).Open("acme/app").Account.AdmitRead(ctx)

		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
