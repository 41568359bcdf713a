package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPurgeCommandsReportOnlyAVersionedBucket(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	storeURL, err := url.Parse(cluster.DirectStoreURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(storeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodPut {
			response.Header.Set("X-Amz-Version-Id", "null") // Versioning is suspended, and earlier versions remain.
		}
		return nil
	}
	versioned := httptest.NewServer(proxy)
	t.Cleanup(versioned.Close)
	for _, testCase := range []struct{ command, endpoint, notice string }{
		{"purge NAME --all-unreachable", versioned.URL, "noncurrent versions"},
		{"purge NAME --all-unreachable --json", versioned.URL, `"versioned"`},
		{"namespace purge NAMESPACE --yes", versioned.URL, "noncurrent versions"},
		{"purge NAME --all-unreachable", cluster.DirectStoreURL, "noncurrent versions"},
	} {
		t.Run(testCase.command, func(t *testing.T) {
			t.Parallel()
			namespace, operator := path.Base(NewRepositoryName()), cluster.NewWorkspace(t)
			operator.RunPacklog("repo", "create", namespace+"/app")
			arguments := strings.Fields(strings.NewReplacer("NAMESPACE", namespace, "NAME", namespace+"/app").Replace(testCase.command))

			output := operator.RunPacklog(append(arguments, "--no-wait", "--s3-endpoint", testCase.endpoint)...)

			assert.Equal(t, testCase.endpoint == versioned.URL, strings.Contains(output, testCase.notice), output)
		})
	}
}
