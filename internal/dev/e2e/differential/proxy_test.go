package differential

import (
	"bytes"
	"io"
	"net/http"
	"net/http/cgi"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newReferenceHandler serves the repositories under root with git http-backend,
// configured to offer what packlog offers and to check objects as packlog does.
func newReferenceHandler(t *testing.T, root string) http.Handler {
	git, err := exec.LookPath("git")
	require.NoError(t, err)
	backend := &cgi.Handler{Path: git, Args: []string{"http-backend"}, Stderr: io.Discard, InheritEnv: []string{"PATH"}, Env: []string{
		"GIT_PROJECT_ROOT=" + root, "GIT_HTTP_EXPORT_ALL=1", "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + getTestdataPath(t, "server.gitconfig"),
	}}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if _, _, hasCredentials := request.BasicAuth(); !hasCredentials {
			response.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			response.WriteHeader(http.StatusUnauthorized)
			return
		}
		request.TransferEncoding = nil // CGI has no chunked bodies.
		backend.ServeHTTP(response, request)
	})
}

// newRotatingHandler sends each request to the instance after the previous request's.
func newRotatingHandler(instanceURLs []string) http.Handler {
	var requestCount atomic.Int64
	return &httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(request *httputil.ProxyRequest) {
		target, _ := url.Parse(instanceURLs[int(requestCount.Add(1))%len(instanceURLs)])
		request.SetURL(target)
	}}
}

// ServeHTTP applies the workspace's hook files to a request, and counts it.
func (s *side) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.requestCount.Add(1)
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	switch {
	case strings.HasSuffix(request.URL.Path, "/git-receive-pack"):
		s.runHook("before-push.sh")
		if pack, found := s.takeFile("replacement.pack"); found {
			commands, _, _ := bytes.Cut(body, []byte("PACK"))
			body = slices.Concat(commands, pack)
		}
	case strings.HasSuffix(request.URL.Path, "/git-upload-pack") && !bytes.Contains(body, []byte("command=ls-refs")):
		s.runHook("before-fetch.sh")
		response = &countingWriter{ResponseWriter: response, byteCount: &s.fetchedBytes}
	}
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	s.server.ServeHTTP(response, request)
}

func (s *side) runHook(name string) {
	if script, found := s.takeFile(name); found {
		result := s.runShell(string(script))
		assert.Zero(s.t, result.ExitCode, "%s: %s", name, result.Stderr)
	}
}

// takeFile reads and deletes a file of the workspace.
func (s *side) takeFile(name string) (content []byte, found bool) {
	path := filepath.Join(s.workspace.Directory, name)
	content, err := os.ReadFile(path)
	return content, err == nil && os.Remove(path) == nil
}

type countingWriter struct {
	http.ResponseWriter
	byteCount *atomic.Int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func (w *countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
