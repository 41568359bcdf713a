package lfs

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestUploadRestoresALostOrDamagedObject(t *testing.T) {
	const content = "model"
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	described := fmt.Sprintf(`{"oid": %q, "size": %d}`, oid, len(content))
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		repo := maintenancetest.StartInstance(t, store).Open("acme/app")
		sendRequest := func(method, endpoint, body string) (string, error) {
			response, grant := httptest.NewRecorder(), &auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}}
			request := Request{Request: httptest.NewRequest(method, "/", strings.NewReader(body)), Repository: repo, Grant: grant, Endpoint: objectsPath + endpoint}
			err := NewHandler(Options{Store: store, MaxObjectSize: 100}).Serve(response, request)
			if err != nil {
				WriteError(response, httptest.NewRequest(http.MethodPut, "/", nil), "failed", http.StatusInternalServerError)
				assert.Equal(t, http.StatusInternalServerError, response.Code, "an error before the first byte has its own status")
				assert.Empty(t, response.Header().Get("Content-Length"))
			}
			return response.Body.String(), err
		}
		requireResponse := func(method, endpoint, body string) string {
			response, err := sendRequest(method, endpoint, body)
			require.NoError(t, err)
			return response
		}
		batch := `{"operation": "upload", "objects": [` + described + `]}`
		requireResponse(http.MethodPut, oid, content)
		assert.NotContains(t, requireResponse(http.MethodPost, "batch", batch), "href")
		key := maintenancetest.ListKeys(t, store, "lfs/")[0]

		require.NoError(t, store.Put(t.Context(), key, objstore.NewBody([]byte(content[:2]))))
		assert.Contains(t, requireResponse(http.MethodPost, "batch", batch), "href")
		require.NoError(t, store.Delete(t.Context(), key))
		assert.Contains(t, requireResponse(http.MethodPost, "batch", batch), "href")
		_, err := sendRequest(http.MethodGet, oid, "")
		require.ErrorIs(t, err, objstore.ErrNotFound)
		_, err = sendRequest(http.MethodPost, verifyAction, described)
		require.ErrorContains(t, err, "did not complete")
		requireResponse(http.MethodPut, oid, content)
		assert.Equal(t, content, requireResponse(http.MethodGet, oid, ""))

		require.NoError(t, store.Put(t.Context(), key, objstore.NewBody([]byte("wrong"))))
		requireResponse(http.MethodPut, oid, content)
		assert.Equal(t, content, requireResponse(http.MethodGet, oid, ""))
	})
}

func TestOversizedUploadCountsTowardTheWriteRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repo := maintenancetest.StartInstance(t, objstore.NewMemory()).Open("acme/app")
		handler := NewHandler(Options{MaxObjectSize: 100, WriteRates: writelimit.NewRateLimiter(objstore.NewMemory(), new(objstore.Clock), slog.Default())})
		grant := &auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}, Limits: writelimit.Limits{MaxBlobSize: 1, MaxWritesPerMinute: 1}}
		for _, expectedLimit := range []string{"max-blob-size", "max-writes-per-minute"} {
			upload := httptest.NewRequest(http.MethodPut, "/", strings.NewReader("large"))
			err := handler.Serve(httptest.NewRecorder(), Request{Request: upload, Repository: repo, Grant: grant, Endpoint: objectsPath + strings.Repeat("0", 64)})
			require.ErrorContains(t, err, expectedLimit)
		}
	})
}
