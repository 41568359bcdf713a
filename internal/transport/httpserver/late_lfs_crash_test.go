package httpserver_test

import (
	"cmp"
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

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestLateLFSObjectOfACrashedWriterDoesNotOutliveAPurge(t *testing.T) {
	const content, maxSignatureAge = "secret", 15 * time.Minute
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	key := keys.GetLFSPrefix("acme/app", 1) + oid
	// With a networkDelay of 0, the writer is paused before its PUT until the purge has ended.
	for _, networkDelay := range []time.Duration{0, 8 * time.Second, maxSignatureAge, 20 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			store, done := objstore.NewMemory(), make(chan struct{})
			other := maintenancetest.StartInstance(t, store)
			other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
			sent, purged, arrived, finished := make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{})
			writer := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (_ objstore.Response, err error) {
				if request.Key != key || request.Kind != objstore.KindPut {
					return send(ctx)
				}
				if close(sent); networkDelay == 0 {
					<-purged
					_, err = send(ctx)
				} else {
					if time.Sleep(networkDelay); networkDelay > maxSignatureAge {
						<-purged
					}
					assert.NoError(t, store.Put(t.Context(), key, objstore.NewBody([]byte(content)))) // The write check of ctx cannot stop a request in flight.
				}
				close(arrived)
				<-finished // The writer runs no code after its PUT.
				return objstore.Response{}, cmp.Or(err, context.Canceled)
			}))
			server := newAnonymousServer(t, writer.Node)
			go func() {
				defer close(done)
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/acme/app/info/lfs/objects/"+oid, strings.NewReader(content))
				server.ServeHTTP(fullDuplexRecorder{httptest.NewRecorder()}, request)
			}()
			<-sent
			crash := writer.PauseAfterRequests(0)
			_, err := other.Node.Admin.Delete(t.Context(), "admin", "acme/app")
			require.NoError(t, err)
			_, err = other.Purge(t.Context(), "acme/app", nil, maintenance.Observer{})
			require.NoError(t, err)
			close(purged)
			<-arrived
			if networkDelay > maxSignatureAge { // The store accepted an expired signature, so only a sweep finds the object.
				require.Equal(t, []string{key}, maintenancetest.ListKeys(t, store, key))
				time.Sleep(maintenance.DefaultGrace + 2*time.Minute)
				require.NoError(t, other.Sweep(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, time.Minute))
			}
			assert.Empty(t, maintenancetest.ListKeys(t, store, key), networkDelay)
			assert.Empty(t, maintenancetest.ListKeys(t, store, keys.DerivedRoot))
			crash.Resume()
			close(finished)
			<-done
		})
	}
}
