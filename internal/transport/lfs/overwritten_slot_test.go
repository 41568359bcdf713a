package lfs

import (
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
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestRegistrationInASlotThatIsThenOverwrittenConfirmsNoUpload(t *testing.T) {
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte("model")))
	described := fmt.Sprintf(`{"oid": %q, "size": 5}`, oid)
	for _, call := range []struct{ method, endpoint, body string }{
		{http.MethodPut, oid, "model"}, {http.MethodPost, verifyAction, described}, {http.MethodPost, "batch", `{"operation": "upload", "objects": [` + described + `]}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			sendRequest := func(instance *maintenancetest.Instance, method, endpoint, body string) error {
				return NewHandler(Options{Store: store, MaxObjectSize: 100}).Serve(httptest.NewRecorder(), Request{
					Request: httptest.NewRequest(method, "/", strings.NewReader(body)), Repository: instance.Open("acme/app"),
					Grant: &auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}}, Endpoint: objectsPath + endpoint,
				})
			}
			writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, objstore.WithProfile(store, objstore.MinIOProfile))
			writer.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
			require.NoError(t, sendRequest(writer, http.MethodPut, oid, "model"))
			state := reader.Sync("acme/app")
			require.Equal(t, 1, state.LFSObjects.Len())
			time.AfterFunc(75*time.Millisecond, func() {
				competing := repostate.SlotRecord{Slot: state.Slot}
				assert.NoError(t, store.Put(t.Context(), keys.GetSlotKey("acme/app", state.Slot), objstore.NewBody(competing.Encode())))
			})
			assert.Error(t, sendRequest(reader, call.method, call.endpoint, call.body), call.endpoint)
			time.Sleep(time.Second)
		})
	}
}
