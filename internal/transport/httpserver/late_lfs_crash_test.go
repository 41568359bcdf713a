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

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestLateLargeObjectOfACrashedWriterDoesNotOutliveAPurge(t *testing.T) {
	const content = "secret"
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	key := keys.GetLFSPrefix("acme/app", 1) + oid
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store, done := objstore.NewMemory(), make(chan struct{})
		other := maintenancetest.StartInstance(t, store)
		other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
		sent, purged, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
		writer := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == key {
				close(sent)
				<-purged
				_, err := send(ctx)
				<-finished // The writer runs no code after its PUT.
				return objstore.Response{}, cmp.Or(err, context.Canceled)
			}
			return send(ctx)
		}))
		server := newAnonymousServer(t, writer.Node)
		go func() {
			defer close(done)
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/acme/app/info/lfs/objects/"+oid, strings.NewReader(content))
			server.ServeHTTP(fullDuplexRecorder{httptest.NewRecorder()}, request)
		}()
		<-sent
		_, err := other.Node.Admin.Delete(t.Context(), "admin", "acme/app")
		require.NoError(t, err)
		_, err = other.Purge(t.Context(), "acme/app", nil, maintenance.Observer{})
		require.NoError(t, err)
		close(purged)
		synctest.Wait()
		if len(maintenancetest.ListKeys(t, store, key)) > 0 {
			violation = fmt.Errorf("%s exists after the purge", key)
		}
		time.Sleep(maintenance.DefaultGrace + 2*time.Minute)
		require.NoError(t, other.Sweep(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, time.Minute))
		require.Empty(t, maintenancetest.ListKeys(t, store, key))
		close(finished)
		<-done
	})
	knownbug.ExpectFailure(t, violation, "exists after the purge")
}
