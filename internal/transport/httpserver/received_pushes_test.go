package httpserver_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

// See journal/bugs/concurrent-transfers-are-refused.md.
func TestReceivedPushIsChargedWhileItWaits(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.Pushes: {Capacity: 1}, admission.Requests: {Capacity: 1 << 30}, admission.Overflow: {Capacity: 1 << 30},
		}})
		ctx := budget.NewContext(t.Context(), "acme/app", admission.High)
		runningPush, err := admission.Reserve(ctx, admission.Pushes, 1)
		require.NoError(t, err)
		command := pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status")
		body := strings.NewReader(string(command) + pktline.FlushPacket + string(nextCommit.Pack))
		request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/acme/app/git-receive-pack", body), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
		server, done := newAnonymousServer(t, instance.Node), make(chan struct{})
		go func() {
			defer close(done)
			server.ServeHTTP(fullDuplexRecorder{response}, request)
		}()
		synctest.Wait()

		require.Equal(t, 1, admission.GetUsage(ctx, admission.Pushes).WaitingCount)
		if admission.GetUsage(ctx, admission.Requests).Held+admission.GetUsage(ctx, admission.Overflow).Held == 0 {
			violation = fmt.Errorf("a waiting push of %d bytes has no charge", body.Size())
		}
		runningPush.Release()
		<-done
		require.Contains(t, response.Body.String(), "ok refs/heads/main")
	})
	knownbug.ExpectFailure(t, violation, "has no charge")
}
