package api

import (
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
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

func TestCopyOfAKeyedRevocationChangesNoEntry(t *testing.T) {
	const temporary, permanent = `{"subject": "agent", "ttl_seconds": 3600, "replace": true}`, `{"subject": "agent"}`
	synctest.Test(t, func(t *testing.T) {
		history := &literalHistory{Instance: maintenancetest.StartInstance(t, objstore.NewMemory())}
		revoke := func(body, key string) string {
			client := newTokenClient(t, history, "admin")
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, BasePath+"/revocations", strings.NewReader(body)), httptest.NewRecorder()
			request.SetBasicAuth("user", client.token)
			request.Header.Set(idempotencyKeyHeader, key)
			client.handler.serveAndValidate(response, request)
			require.Equal(t, http.StatusCreated, response.Code, response.Body)
			time.Sleep(time.Minute)
			return response.Body.String()
		}
		readEntry := func() revocation.Entry {
			list, err := revocation.NewCache(history.Recorder).LoadRecentList(t.Context())
			require.NoError(t, err)
			entry, _ := list.FindEntry(revocation.NewSubjectTarget("agent"), time.Now())
			return entry
		}
		first := revoke(temporary, "key")
		for range 2 {
			expected := readEntry()
			assert.Equal(t, first, revoke(temporary, "key"))
			assert.Equal(t, expected, readEntry())
			revoke(permanent, "")
		}
		assert.NotEqual(t, first, revoke(temporary, "other key"))
		time.Sleep(10 * time.Minute)
		assert.NotEqual(t, first, revoke(temporary, "key"), "the key has expired")
	})
}
