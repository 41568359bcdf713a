package s3store

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func formatKeyError(key, code string) string {
	return "<Error><Key>" + key + "</Key><Code>" + code + "</Code></Error>"
}

func TestDeleteRepeatsOnlyTheFailedKeys(t *testing.T) {
	var mutex sync.Mutex
	var sentKeyCount int
	var deletedKeys []string
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		var failures string
		for key := range findElements(body, "Key") {
			switch sentKeyCount++; sentKeyCount % 200 {
			case 0:
				failures += formatKeyError(string(key), "SlowDown")
			case 100:
				failures += formatKeyError(string(key), "InternalError")
			default:
				deletedKeys = append(deletedKeys, string(key))
			}
		}
		fmt.Fprint(response, "<DeleteResult>"+failures+"</DeleteResult>")
	}))
	defer server.Close()
	store, err := Open(t.Context(), getTestOptions(server.URL))
	require.NoError(t, err)
	var keys, expectedKeys []string
	for index := range objstore.MaxPageKeys + 200 {
		keys, expectedKeys = append(keys, fmt.Sprintf("a&b/%04d", index)), append(expectedKeys, fmt.Sprintf("git/a&amp;b/%04d", index))
	}
	originalKeys := slices.Clone(keys)
	require.NoError(t, store.Delete(t.Context(), keys...))
	slices.Sort(deletedKeys)
	assert.Equal(t, expectedKeys, deletedKeys)
	assert.Equal(t, originalKeys, keys)
}

func TestBatchWithoutProgressIsAFailedAttempt(t *testing.T) {
	for failures, expectedErr := range map[string]error{
		formatKeyError("git/a", "SlowDown") + formatKeyError("git/b", "SlowDown"):     objstore.ErrThrottled,
		formatKeyError("git/a", "SlowDown") + formatKeyError("git/b", "AccessDenied"): objstore.ErrDenied,
		formatKeyError("git/other", "InternalError"):                                  objstore.ErrTransient,
	} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(response, "<DeleteResult>"+failures+"</DeleteResult>")
		})
		assert.ErrorIs(t, store.Delete(t.Context(), "a", "b"), expectedErr, failures)
	}
}
