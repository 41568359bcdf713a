package layouts

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/clonepack"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httpserver"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// cluster is a bucket in memory, and instances that take requests in turn.
type cluster struct {
	t                  *testing.T
	store              objstore.Store
	segmentObjectCount int
	url, storeURL      string
	instances          [2]atomic.Pointer[instance]
	requestCount       atomic.Int64
	cacheBytes         int64
	// minAttachedBytes, unless 0, is the entry length from which every pack merge leaves a blob in its upload.
	minAttachedBytes int64
	// beforePackRead, unless nil, is called before each read of a pack by an instance.
	beforePackRead atomic.Pointer[func()]
}

type instance struct {
	*node.Node
	http.Handler
}

func startCluster(t *testing.T, store objstore.Store, segmentObjectCount int, cacheBytes, minAttachedBytes int64) *cluster {
	c := &cluster{t: t, store: store, segmentObjectCount: segmentObjectCount, cacheBytes: cacheBytes, minAttachedBytes: minAttachedBytes}
	storeServer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		content, _ := store.Get(request.Context(), request.URL.Query().Get("key"), objstore.Range{})
		_, _ = response.Write(content) // Git reports an empty or truncated pack.
	}))
	balancer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		c.instances[int(c.requestCount.Add(1))%len(c.instances)].Load().ServeHTTP(response, request)
	}))
	c.url, c.storeURL = balancer.URL, storeServer.URL
	for index := range c.instances {
		c.restartInstance(index)
		t.Cleanup(func() { c.instances[index].Load().Close() })
	}
	t.Cleanup(storeServer.Close)
	t.Cleanup(balancer.Close)
	return c
}

func (c *cluster) SignURL(_ context.Context, key string, _ time.Duration) (string, error) {
	return c.storeURL + "/?key=" + url.QueryEscape(key), nil
}

func (*cluster) GetScheme() string { return "http" }

// expectedWarning matches a refused request, which its client reports, work that a restart has canceled, and a lack of CPU time.
var expectedWarning = regexp.MustCompile(`level=WARN msg=request|context canceled|msg="this instance is slow`)

// Write receives the warnings and errors of all instances.
func (c *cluster) Write(line []byte) (int, error) {
	if !expectedWarning.Match(line) {
		c.t.Errorf("unexpected log line: %s", line)
	}
	return len(line), nil
}

func (c *cluster) newLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(c, &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func (c *cluster) newNode(store objstore.Store, hasCompaction bool) *node.Node {
	options := node.Options{Logger: c.newLogger(), Compaction: hasCompaction, ClonePacks: clonepack.Options{Signer: c, MinRepositorySize: 1}}
	options.Maintenance.MemoryLimit = buildqueue.GetMemoryLimit(int64(c.segmentObjectCount))
	options.Maintenance.Attachments.MinBlobBytes = c.minAttachedBytes
	options.Objects.MemoryBytes, options.UploadPack.KeepaliveInterval = c.cacheBytes, 20*time.Millisecond
	created, err := node.New(store, options)
	require.NoError(c.t, err)
	return created
}

func (c *cluster) interceptRequest(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
	isPack := strings.HasPrefix(request.Key, keys.PacksRoot) || strings.HasPrefix(request.Key, keys.UploadsRoot)
	if hook := c.beforePackRead.Load(); hook != nil && isPack && request.Kind == objstore.KindGet {
		(*hook)()
	}
	return send(ctx)
}

// restartInstance cancels the background jobs of an instance, and empties its caches. Only the first runs such jobs, so some are omitted.
func (c *cluster) restartInstance(index int) {
	started, authenticator := c.newNode(objstore.Intercept(c.store, c.interceptRequest), index == 0), auth.NewAuthenticator(nil, auth.ScopeAdmin)
	revocations, err := auth.LoadRevocations(c.t.Context(), c.store, started.Clock)
	require.NoError(c.t, err)
	server := httpserver.New(httpserver.Options{
		Git: &httpserver.GitHandler{
			Authenticator: authenticator, Repositories: started.Repositories, UploadPack: started.UploadPack, ReceivePack: started.ReceivePack,
			LFS: lfs.NewHandler(lfs.Options{Store: c.store}), Revocations: revocations,
		},
		API: api.NewHandler(api.Options{
			Authenticator: authenticator, Repositories: started.Repositories, Admin: started.Admin, Ingester: started.Ingester, Merger: started.Merger,
			MaxRequestSize: 1 << 20, Revocations: revocations,
		}),
		IdleTimeout: time.Hour, Logger: c.newLogger(), Metrics: http.NotFoundHandler(), OnRequest: func(string, string, int, time.Duration) {},
	})
	if stopped := c.instances[index].Swap(&instance{started, server}); stopped != nil {
		stopped.Close()
	}
}

// callAPI requires a request below /api/v1/repositories/ to succeed, and returns the body of its response.
func (c *cluster) callAPI(method, path string, body any) []byte {
	var encoded bytes.Buffer
	if body != nil {
		require.NoError(c.t, json.NewEncoder(&encoded).Encode(body))
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+"/api/v1/repositories/"+path, &encoded)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Less(c.t, response.StatusCode, http.StatusMultipleChoices, "%s %s: %s", method, path, content)
	return content
}

// disableCompaction applies until the next restart.
func (c *cluster) disableCompaction() { c.instances[0].Load().CompactsInBackground.Store(false) }
