package httpserver_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestLateLFSObjectIsDeletedOnlyIfItsRepositoryWasPurged(t *testing.T) {
	const content = "secret"
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content))
	upload := [3]string{"PUT", "/acme/app/info/lfs/objects/" + oid, content}
	for _, lateCall := range [][3]string{upload, {"POST", "/api/v1/repositories/acme/app/merges", `{"ref": "main", "sources": ["acme/fork:topic"]}`}} {
		for _, isPurged := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				store, status := objstore.NewMemory(), make(chan int)
				paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
				sendCall := func(instance *maintenancetest.Instance, call [3]string) int {
					response := httptest.NewRecorder()
					newAnonymousServer(t, instance.Node).ServeHTTP(fullDuplexRecorder{response}, httptest.NewRequestWithContext(t.Context(), call[0], call[1], strings.NewReader(call[2])))
					return response.Code
				}
				other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
				other.Fork("acme/app", "acme/fork")
				require.Equal(t, http.StatusOK, sendCall(other, [3]string{"PUT", "/acme/fork/info/lfs/objects/" + oid, content}))
				commit := fmt.Sprintf(`{"ref": "topic", "old": "", "parents": ["%s"], "message": "Add", "changes": [{"path": "large", "content": %q}]}`, baseCommit.ID, pointer)
				require.Equal(t, http.StatusCreated, sendCall(other, [3]string{"POST", "/api/v1/repositories/acme/fork/commits", commit}))
				key := keys.GetLFSPrefix("acme/app", 1) + oid
				pause := paused.PauseBefore(func(request objstore.Request) bool { return request.Key == key })
				go func() { status <- sendCall(paused, lateCall) }()
				<-pause.Reached
				require.Equal(t, http.StatusOK, sendCall(other, upload))
				require.Equal(t, http.StatusOK, sendCall(other, [3]string{"DELETE", "/api/v1/repositories/acme/app"}))
				if isPurged {
					other.RequireCollect("acme/app", maintenance.Policy{Exhaustive: true})
				}
				pause.Resume()
				require.GreaterOrEqual(t, <-status, http.StatusBadRequest)
				_, err := store.Get(t.Context(), key, objstore.Range{})
				require.Equal(t, isPurged, err != nil, lateCall[1])
			})
		}
	}
}
