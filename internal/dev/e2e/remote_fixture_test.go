package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const upstreamAuthorization = "Bearer upstream-secret-0123456789"

// upstream is git http-backend on loopback. It serves the bare repository app.git, to which work pushes.
type upstream struct {
	bare, work *Workspace
	url        string
	// intercept, if set, sees each request first, and reports whether it has answered.
	intercept              atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	sentSize, receivedSize atomic.Int64
}

type countingResponse struct {
	http.ResponseWriter
	size *atomic.Int64
}

func (r countingResponse) Write(data []byte) (int, error) {
	r.size.Add(int64(len(data)))
	return r.ResponseWriter.Write(data)
}

func startUpstream(t *testing.T, initArguments ...string) *upstream {
	git, err := exec.LookPath("git")
	require.NoError(t, err)
	root := NewWorkspace(t)
	root.RunGit(append([]string{"init", "--bare", "app.git"}, initArguments...)...)
	u := &upstream{bare: root.WithEnv(), work: InitRepository(t, initArguments...)}
	u.bare.Directory += "/app.git"
	u.bare.RunGit("config", "http.receivepack", "true")
	u.bare.RunGit("config", "receive.fsckObjects", "true")
	u.work.RunGit("remote", "add", "origin", u.bare.Directory)
	backend := &cgi.Handler{Path: git, Args: []string{"http-backend"}, Stderr: io.Discard, InheritEnv: []string{"PATH"}, Env: []string{
		"GIT_PROJECT_ROOT=" + root.Directory, "GIT_HTTP_EXPORT_ALL=1", "GIT_CONFIG_NOSYSTEM=1",
	}}
	u.url = startLoopbackServer(t, func(response http.ResponseWriter, request *http.Request) {
		if intercept := u.intercept.Load(); intercept != nil && (*intercept)(response, request) {
			return
		}
		if request.Header.Get("Authorization") != upstreamAuthorization {
			response.WriteHeader(http.StatusUnauthorized)
			return
		}
		u.receivedSize.Add(request.ContentLength)
		backend.ServeHTTP(countingResponse{response, &u.sentSize}, request)
	}) + "/app.git"
	return u
}

func startLoopbackServer(t *testing.T, handler http.HandlerFunc) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func (u *upstream) setIntercept(intercept func(http.ResponseWriter, *http.Request) bool) {
	u.intercept.Store(&intercept)
}

// commitAndPush adds a commit to the current branch of u.work, and to the upstream.
func (u *upstream) commitAndPush(path, content string) string {
	id := u.work.CommitFile(path, content)
	u.work.RunGit("push", "--force", "origin", "HEAD")
	return id
}

func (u *upstream) newBody(refspecs ...string) jsonObject {
	return jsonObject{"url": u.url, "authorization": upstreamAuthorization, "refspecs": refspecs}
}

// syncClient calls an instance that may contact the given servers.
type syncClient struct {
	*apiClient
	cluster      *Cluster
	server       *Server
	name, remote string
}

func getHostOfURL(url string) string { return strings.Split(url, "/")[2] }

func startSyncClient(t *testing.T, allowedURLs ...string) syncClient {
	cluster, name, flags := GetSharedCluster(t), NewRepositoryName(), []string{"--log-level", "debug"}
	for _, url := range allowedURLs {
		flags = append(flags, "--allowed-remote-host", getHostOfURL(url))
	}
	client := syncClient{apiClient: newAPIClient(t, cluster), cluster: cluster, server: cluster.StartServer(t, flags...), name: name, remote: cluster.GetRemote(name)}
	client.baseURL = client.server.URL + "/api/v1"
	return client
}

// runTransfer returns the code, or else the status, of each result by its ref. operation is "fetch" or "push".
func (c syncClient) runTransfer(operation string, body jsonObject) map[string]string {
	c.t.Helper()
	outcomes := map[string]string{}
	for _, result := range c.call(http.StatusOK, "POST /"+c.name+"/"+operation, body).getItems("results") {
		outcome, isRejected := result["code"].(string)
		if !isRejected {
			outcome = result["status"].(string)
		}
		outcomes[strings.TrimPrefix(result["ref"].(string), "refs/heads/")] = outcome
	}
	return outcomes
}

func (c syncClient) requireTransferError(expectedStatus int, expectedMessage, operation string, body jsonObject) {
	c.t.Helper()
	require.Contains(c.t, c.call(expectedStatus, "POST /"+c.name+"/"+operation, body)["message"], expectedMessage)
}

func (c syncClient) withTokenFlags(flags ...string) syncClient {
	c.apiClient = c.withToken(c.cluster.CreateToken(c.t, append([]string{"--subject", "sync-" + c.name, "--repository", c.name}, flags...)...))
	return c
}

// formatLFSPointer returns the OID of content and its pointer file.
func formatLFSPointer(content string) (oid, pointer string) {
	oid = fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	return oid, fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content))
}

// sendLFSRequest uploads or downloads the Git LFS object with content.
func sendLFSRequest(t *testing.T, method, serverURL, token, name, content string) httpResponse {
	oid, _ := formatLFSPointer(content)
	if method == http.MethodGet {
		content = ""
	}
	return sendHTTPRequest(t, method, serverURL+"/"+name+".git/info/lfs/objects/"+oid, token, content)
}

// commitLFSPointer commits the pointer of content under filter=lfs, without git-lfs.
func commitLFSPointer(workspace *Workspace, path, content string) {
	_, pointer := formatLFSPointer(content)
	workspace.WriteFile(".gitattributes", "*.bin filter=lfs -text\n")
	workspace.RunGit("add", ".gitattributes")
	workspace.CommitFile(path, pointer)
}
