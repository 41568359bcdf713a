package httpserver_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

func TestQueuedPushReadsNoInputAndUndoesNoRollback(t *testing.T) {
	const busyTime = 10 * time.Minute
	command := pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status")
	for _, hasRollback := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			other, server := maintenancetest.StartInstance(t, store), newAnonymousServer(t, maintenancetest.StartInstance(t, store).Node)
			other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
			ctx, running := admissiontest.NewBusyContext(t, admission.RunningPushes, busyTime)
			body := strings.NewReader(string(command) + pktline.FlushPacket + string(nextCommit.Pack))
			request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/acme/app/git-receive-pack", body), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
			done := make(chan struct{})
			go func() {
				defer close(done)
				server.ServeHTTP(fullDuplexRecorder{response}, request)
			}()

			time.Sleep(busyTime / 2)
			assert.EqualValues(t, body.Size(), body.Len())
			if hasRollback {
				advanceAndRollBack(t, other)
			}
			<-done

			assert.Equal(t, !hasRollback, strings.Contains(response.Body.String(), "ok refs/heads/main"), response.Body)
			assert.Zero(t, running.GetUsage().Held)
		})
	}
}
