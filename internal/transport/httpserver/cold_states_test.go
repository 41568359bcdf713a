package httpserver_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// startColdInstance returns an instance on a store in which acme/large has 100 KB of refs, and acme/small has one ref.
func startColdInstance(t *testing.T) *maintenancetest.Instance {
	store := objstore.NewMemory()
	writer, request := maintenancetest.StartInstance(t, store), ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
	for index := range 500 {
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%d-%0200d", index, 0), New: baseCommit.ID})
	}
	_, err := writer.Node.Ingester.Push(t.Context(), writer.Open("acme/large"), request)
	require.NoError(t, err)
	writer.Push("acme/small", "main", maintenancetest.Commit{}, baseCommit)
	time.Sleep(time.Minute) // The checkpoints are written in the background.
	return maintenancetest.StartInstance(t, store)
}

func getResponseStatus(ctx context.Context, server http.Handler, method, path, body string) int {
	request, response := httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/vnd.git-lfs+json")
	server.ServeHTTP(response, request)
	return response.Code
}

func TestColdStateIsLoadedOnlyWithMemory(t *testing.T) {
	for _, request := range [][3]string{
		{http.MethodGet, "/acme/large.git/info/refs?service=git-receive-pack"},
		{http.MethodGet, "/api/v1/repositories/acme/large"},
		{http.MethodPost, "/acme/large.git/info/lfs/objects/batch", `{"operation":"download","objects":[{"oid":"` + strings.Repeat("a", 64) + `","size":1}]}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			instance := startColdInstance(t)
			server := newAnonymousServer(t, instance.Node)
			ctx, states := admissiontest.NewBusyContext(t, admission.States, time.Minute)
			var clients sync.WaitGroup
			for range 3 {
				clients.Go(func() {
					assert.Equal(t, http.StatusOK, getResponseStatus(ctx, server, request[0], request[1], request[2]))
				})
			}
			time.Sleep(time.Minute - time.Second)
			assert.Zero(t, instance.Open("acme/large").Log.NewCursor().State.Slot, request)
			assert.Equal(t, 1, states.GetUsage().WaitingCount)
			clients.Wait()
			assert.Equal(t, admission.Usage{Capacity: 1}, states.GetUsage())
		})
	}
}

func TestOnlyLargeColdStatesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := startColdInstance(t)
		server := newAnonymousServer(t, instance.Node)
		ctx, _ := admissiontest.NewBusyContext(t, admission.States, time.Hour)
		assert.Equal(t, http.StatusServiceUnavailable, getResponseStatus(ctx, server, http.MethodGet, "/acme/large.git/info/refs?service=git-upload-pack", ""))

		instance.Sync("acme/large")
		startedAt := time.Now()
		for name, expectedStatus := range map[string]int{"small": http.StatusOK, "absent": http.StatusNotFound, "large": http.StatusOK} {
			assert.Equal(t, expectedStatus, getResponseStatus(ctx, server, http.MethodGet, "/api/v1/repositories/acme/"+name, ""))
		}
		assert.Less(t, time.Since(startedAt), 2*time.Second)
	})
}

func TestLongRequestIsChargedOnlyTheSizeOfItsRefs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := startColdInstance(t)
		ctx, states := admissiontest.NewContext(t, admission.States, 1<<30)
		release, err := instance.Open("acme/large").AdmitRead(ctx)
		require.NoError(t, err)
		defer release()
		time.Sleep(2 * time.Second)
		assert.Zero(t, states.GetUsage().Held)

		state := instance.Sync("acme/large")
		time.Sleep(2 * time.Second)
		assert.Equal(t, state.Refs.EstimateSize(), states.GetUsage().Held)
	})
}
