package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNginxRepeatsOnlyReadsOnAnotherInstance(t *testing.T) {
	t.Parallel()
	SkipUnlessInstalled(t, "nginx")
	const path = "/api/v1/repositories/acme/app"
	var copyCount atomic.Int64
	upstream := "upstream packlog {"
	for range 2 {
		instance := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == path {
				copyCount.Add(1)
				panic(http.ErrAbortHandler)
			}
			body, _ := io.ReadAll(request.Body)
			_, _ = response.Write(append([]byte(request.Method), body...))
		}))
		t.Cleanup(instance.Close)
		upstream += " server " + instance.Listener.Addr().String() + " max_fails=0;"
	}
	config, err := os.ReadFile(filepath.Join("testdata", "proxies", "nginx.conf"))
	require.NoError(t, err)
	replacer := strings.NewReplacer("INSTANCE_URL", "http://packlog", "http {", "http { "+upstream+" }")
	proxyURL, _ := startProxy(t, proxyCommands[0], replacer.Replace(string(config)))

	for method, expectedCount := range map[string]int{http.MethodGet: 2, http.MethodDelete: 1, http.MethodPut: 1, http.MethodPost: 1, http.MethodPatch: 1} {
		assert.Equal(t, http.StatusBadGateway, sendHTTPRequest(t, method, proxyURL+path, "", "").status)
		assert.EqualValues(t, expectedCount, copyCount.Swap(0), "copies of one %s", method)
	}
	body := strings.Repeat("x", 1<<20)
	assert.Equal(t, http.MethodPut+body, sendHTTPRequest(t, http.MethodPut, proxyURL+"/echo", "", body).body)
}
