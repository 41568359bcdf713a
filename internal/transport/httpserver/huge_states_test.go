package httpserver_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// admitHugeRepository starts a request of a new repository whose refs take over 2 MiB. It returns the result of AdmitStream.
func admitHugeRepository(ctx context.Context, t *testing.T, instance *maintenancetest.Instance, name reponame.Name) error {
	request := ingest.Request{Pack: bytes.NewReader(baseCommit.Pack)}
	for index := range 13_000 {
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%d-%0160d", index, 0), New: baseCommit.ID})
	}
	_, err := instance.Node.Ingester.Push(t.Context(), instance.Open(name), request)
	require.NoError(t, err)
	ctx, account := admission.WithRepository(ctx, string(name)), &instance.Open(name).Account
	t.Cleanup(account.AdmitWrite(ctx))
	return account.AdmitStream(ctx)
}

func TestHugeRepositoriesDoNotRefuseTheEventStreamOfAnotherNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8 << 20
		instance, ctx := startColdInstance(t), newContextWithHeldRefs(t, capacity, 0)
		instance.Sync("acme/large")
		require.NoError(t, admitHugeRepository(ctx, t, instance, "busy/a"))
		require.NoError(t, admitHugeRepository(ctx, t, instance, "busy/b"))
		require.ErrorIs(t, admitHugeRepository(ctx, t, instance, "busy/c"), admission.ErrOverloaded)
		require.EqualValues(t, capacity*3/4, admission.GetUsage(ctx, admission.Refs).Held)

		streamContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		assert.Equal(t, http.StatusOK, getResponseStatus(streamContext, newAnonymousServer(t, instance.Node), http.MethodGet, "/api/v1/repositories/acme/large/events/stream", ""))
		assert.ErrorIs(t, admitHugeRepository(ctx, t, instance, "other/huge"), admission.ErrOverloaded, "streams of huge repositories must leave room for loads")
	})
}
