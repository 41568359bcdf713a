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

// startColdInstance returns an instance on a store in which acme/large has 1,100 long refs, and acme/small has one ref.
func startColdInstance(t *testing.T) *maintenancetest.Instance {
	store := objstore.NewMemory()
	writer, request := maintenancetest.StartInstance(t, store), ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
	for index := range 1100 {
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

func TestLongRequestBlocksNoLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := startColdInstance(t)
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.States: {Capacity: 1 << 30}, admission.Refs: {Capacity: 1 << 30},
		}})
		release, err := instance.Open("acme/large").Account.AdmitRead(budget.NewContext(t.Context(), "acme/large", admission.High))
		require.NoError(t, err)
		defer release()
		state := instance.Sync("acme/large")
		assert.Positive(t, budget.GetPools()[admission.States].GetUsage().Held)

		time.Sleep(2 * time.Second)

		assert.Zero(t, budget.GetPools()[admission.States].GetUsage().Held)
		assert.Equal(t, state.Refs.EstimateSize(), budget.GetPools()[admission.Refs].GetUsage().Held)
	})
}

func TestColdReadWaitsWhileRefsInUseExceedTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		warm, cold := startColdInstance(t), startColdInstance(t)
		refBytes := warm.Sync("acme/large").Refs.EstimateSize()
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.States: {Capacity: 1 << 30}, admission.Refs: {Capacity: 64 << 20},
		}})
		refs, ctx := budget.GetPools()[admission.Refs], budget.NewContext(t.Context(), "", admission.High)
		others := admission.OpenEmptyLease(admission.WithRepository(ctx, "acme/others"), admission.Refs)
		others.ForceResize(64 << 20)

		releaseWarm, err := warm.Open("acme/large").Account.AdmitRead(admission.WithRepository(ctx, "acme/warm"))
		require.NoError(t, err)
		assert.Equal(t, 64<<20+refBytes, refs.GetUsage().Held, "a cached state is charged at once, beyond the capacity")
		server := newAnonymousServer(t, cold.Node)
		startedAt := time.Now()
		time.AfterFunc(time.Minute, others.Release)
		assert.Equal(t, http.StatusOK, getResponseStatus(ctx, server, http.MethodGet, "/api/v1/repositories/acme/small", ""))
		assert.Less(t, time.Since(startedAt), time.Second)
		assert.Equal(t, http.StatusOK, getResponseStatus(ctx, server, http.MethodGet, "/api/v1/repositories/acme/large", ""))
		assert.GreaterOrEqual(t, time.Since(startedAt), time.Minute)

		releaseWarm()
		assert.Equal(t, admission.Usage{Capacity: 64 << 20}, refs.GetUsage())
	})
}

func TestRepositoryInUseIsChargedUpToItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, request := maintenancetest.StartInstance(t, objstore.NewMemory()), ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
		for index := range 13_000 {
			request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%d-%0160d", index, 0), New: baseCommit.ID})
		}
		_, err := instance.Node.Ingester.Push(t.Context(), instance.Open("acme/huge"), request)
		require.NoError(t, err)
		time.Sleep(time.Minute) // The checkpoints are written in the background.
		for capacity, expectedBytes := range map[int64]int64{1 << 30: instance.Sync("acme/huge").Refs.EstimateSize(), 8 << 20: 2 << 20} {
			ctx := newContextWithHeldRefs(t, capacity, 0)
			release, err := instance.Open("acme/huge").Account.AdmitRead(ctx)
			require.NoError(t, err)
			assert.Equal(t, expectedBytes, admission.GetUsage(ctx, admission.Refs).Held)
			release()
		}
	})
}

// newContextWithHeldRefs returns a context in whose admission.Refs another namespace holds heldBytes.
func newContextWithHeldRefs(t *testing.T, capacity, heldBytes int64) context.Context {
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
		admission.States: {Capacity: 1 << 30}, admission.Refs: {Capacity: capacity},
	}})
	admission.OpenEmptyLease(budget.NewContext(t.Context(), "other/app", admission.High), admission.Refs).ForceResize(heldBytes)
	return budget.NewContext(t.Context(), "acme/app", admission.High)
}

func TestEventStreamEndsWhenItsRefsOutgrowTheMemory(t *testing.T) {
	for heldBytes, expectsEnd := range map[int64]bool{32 << 20: false, 36 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			instance, request := startColdInstance(t), ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
			for index := range 2000 {
				request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/new-", index), New: baseCommit.ID})
			}
			time.AfterFunc(time.Second, func() {
				_, err := instance.Node.Ingester.Push(t.Context(), instance.Open("acme/small"), request)
				assert.NoError(t, err)
			})
			ctx, cancel := context.WithTimeout(newContextWithHeldRefs(t, 64<<20, heldBytes), time.Minute)
			defer cancel()
			status := getResponseStatus(ctx, newAnonymousServer(t, instance.Node), http.MethodGet, "/api/v1/repositories/acme/small/events/stream", "")
			assert.Equal(t, http.StatusOK, status)
			assert.Equal(t, expectsEnd, ctx.Err() == nil)
		})
	}
}

func TestEventStreamIsRefusedWithoutMemoryForItsRefs(t *testing.T) {
	for _, test := range []struct {
		name           string
		heldBytes      int64
		expectedStatus int
	}{{"large", 35 << 20, http.StatusOK}, {"small", 36 << 20, http.StatusOK}, {"large", 36 << 20, http.StatusServiceUnavailable}} {
		synctest.Test(t, func(t *testing.T) {
			server := newAnonymousServer(t, startColdInstance(t).Node)
			ctx := newContextWithHeldRefs(t, 64<<20, test.heldBytes)
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			assert.Equal(t, test.expectedStatus, getResponseStatus(ctx, server, http.MethodGet, "/api/v1/repositories/acme/"+test.name+"/events/stream", ""))
		})
	}
}
