package lfs

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestDownloadSendsNoOtherContentThatTheStoreReturns(t *testing.T) {
	for _, content := range []string{"public model", strings.Repeat("x", downloadChunkSize+1)} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			repo := maintenancetest.StartInstance(t, store).Open("acme/app")
			sendRequest := func(method, byteRange string) (string, error) {
				response, grant := httptest.NewRecorder(), &auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}}
				request := httptest.NewRequest(method, "/", strings.NewReader(content))
				request.Header.Set("Range", byteRange)
				err := NewHandler(Options{Store: store, MaxObjectSize: 1 << 30}).Serve(response,
					Request{Request: request, Repository: repo, Grant: grant, Endpoint: fmt.Sprintf("%s%x", objectsPath, sha256.Sum256([]byte(content)))})
				return response.Body.String(), err
			}
			_, err := sendRequest(http.MethodPut, "")
			require.NoError(t, err)
			body, err := sendRequest(http.MethodGet, "bytes=3-5")
			require.NoError(t, err)
			require.Equal(t, content[3:6], body)

			for _, other := range []string{"secret model", "secret"} {
				require.NoError(t, store.Put(t.Context(), maintenancetest.ListKeys(t, store, "lfs/")[0], objstore.NewBody([]byte(other))))
				for _, byteRange := range []string{"", "bytes=3-5"} {
					body, err := sendRequest(http.MethodGet, byteRange)
					assert.Error(t, err)
					assert.Empty(t, body)
				}
			}
		})
	}
}
