package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestDeniedWriteFailsAPushWithItsCause(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	storeURL, err := url.Parse(cluster.DirectStoreURL)
	require.NoError(t, err)
	var deniedRoot atomic.Value
	var denialCount atomic.Int64
	deniedRoot.Store("none/")
	proxy := httputil.NewSingleHostReverseProxy(storeURL)
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasPrefix(request.URL.Path, "/"+devcluster.Bucket+"/"+deniedRoot.Load().(string)) {
			denialCount.Add(1)
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(store.Close)
	server := cluster.StartServer(t, "--s3-endpoint", store.URL, "--store-profile", "aws")
	remote, workspace := FormatRemote(server.URL, cluster.Token, NewRepositoryName()), InitRepository(t)
	workspace.CommitFile("file", "first")
	workspace.RunGit("push", remote, "HEAD:refs/heads/main")

	for _, root := range []string{"uploads/", "log/"} {
		deniedRoot.Store(root)
		denialCount.Store(0)
		workspace.CommitFile("file", root)
		assert.Contains(t, workspace.TryGit("push", remote, "HEAD:refs/heads/main").Stderr, objstore.DenialMessage, root)
		assert.LessOrEqual(t, denialCount.Load(), int64(4), "one attempt under %s, and its hedges", root)
		assert.Contains(t, server.WaitForLogLine("PUT "+root), "HTTP 403 AccessDenied")
	}
	deniedRoot.Store("none/")
	workspace.CommitFile("file", "last")
	workspace.RunGit("push", remote, "HEAD:refs/heads/after")
}
