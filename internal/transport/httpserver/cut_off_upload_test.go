package httpserver_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestUploadThatWaitsForTheRevocationsDoesNotReachTheNextRepository(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, reachableAt := objstore.NewMemory(), time.Now().Add(time.Minute+8*time.Second)
			cutOff := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if wait := time.Until(reachableAt); wait <= 8*time.Second {
					time.Sleep(wait)
				}
				return send(ctx)
			}))
			other := maintenancetest.StartInstance(t, store)
			other.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("first"))
			cutOff.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
			server, token := newServerWithToken(t, cutOff.Node, "agent")
			time.Sleep(time.Minute)
			if isReplaced {
				time.AfterFunc(2*time.Second, func() {
					other.Submit("acme/app", repostate.Operation{Delete: &repostate.Delete{}})
					other.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("second"))
				})
			}
			oid := fmt.Sprintf("%x", sha256.Sum256([]byte("content")))
			request, response := httptest.NewRequest(http.MethodPut, "/acme/app.git/info/lfs/objects/"+oid, strings.NewReader("content")), httptest.NewRecorder()
			request.SetBasicAuth("user", token)
			server.ServeHTTP(response, request.WithContext(t.Context()))

			assert.Equal(t, !isReplaced, response.Code == http.StatusOK, response.Body)
			_, isStored := other.Sync("acme/app").LFSObjects.Get(oid)
			require.Equal(t, !isReplaced, isStored)
		})
	}
}
