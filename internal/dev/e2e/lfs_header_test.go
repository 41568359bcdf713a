package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func forwardBufferedRequest(t *testing.T, request *httputil.ProxyRequest, upstream *url.URL) {
	// The server would close the original body as soon as the response starts.
	body, err := io.ReadAll(request.In.Body)
	assert.NoError(t, err)
	if len(body) > 0 {
		request.Out.Body = io.NopCloser(bytes.NewReader(body))
	}
	request.SetURL(upstream)
	request.SetXForwarded()
	request.Out.Host = request.In.Host
}

// nginx refuses a request with two Authorization headers.
func TestLFSWithAnExtraHeaderSendsOneCredential(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "content")
	upstream, err := url.Parse(cluster.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		assert.Len(t, request.In.Header.Values("Authorization"), 1, request.In.URL.Path)
		forwardBufferedRequest(t, request, upstream)
	}})
	defer proxy.Close()
	formerName, operator, bearer := NewRepositoryName(), cluster.NewWorkspace(t), "Bearer "+cluster.Token
	operator.RunPacklog("repo", "create", formerName)
	operator.RunPacklog("repo", "rename", formerName, NewRepositoryName())
	for index, test := range []struct{ name, credential string }{
		{NewRepositoryName(), bearer},
		{NewRepositoryName(), "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+cluster.Token))},
		{strings.ToUpper(NewRepositoryName()), bearer},
		{formerName, bearer},
	} {
		remoteName, remote := fmt.Sprint("remote", index), proxy.URL+"/"+test.name+".git"
		workspace.RunGit("config", "--global", "http."+proxy.URL+"/.extraHeader", "Authorization: "+test.credential)
		workspace.RunGit("remote", "add", remoteName, remote)
		workspace.RunGit("push", remoteName, "main")
		requireLFSClone(t, workspace, remote, "content")
	}
}

func TestTransferCredentialNeverGetsAChallengeAndIsOnlyForItsTransfer(t *testing.T) {
	t.Parallel()
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	oid, otherOID := fmt.Sprintf("%x", sha256.Sum256([]byte("content"))), strings.Repeat("a", 64)
	signTransfer := func(scope auth.Scope) string {
		transfer := auth.Transfer{Scope: scope, Repository: reponame.Name(name), OID: oid, ExpiresAt: time.Now().Add(time.Hour)}
		credential, err := auth.SignTransfer(&http.Request{Header: http.Header{"Authorization": {"Bearer " + cluster.Token}}}, transfer)
		require.NoError(t, err)
		return credential
	}
	download, upload, objectsPath := signTransfer(auth.ScopeRead), signTransfer(auth.ScopeWrite), name+".git/info/lfs/objects/"
	for index, test := range []struct {
		credential, method, path, body string
		expected                       int
	}{
		{download, "PUT", objectsPath + oid, "content", http.StatusForbidden},
		{upload, "PUT", objectsPath + oid, "content", http.StatusOK},
		{upload, "POST", objectsPath + "verify", `{"size":7,"oid":"` + oid + `"}`, http.StatusOK},
		{download, "GET", objectsPath + oid, "", http.StatusOK},
		{"invalid", "GET", objectsPath + oid, "", http.StatusForbidden},
		{upload, "GET", objectsPath + oid, "", http.StatusForbidden},
		{download, "GET", objectsPath + otherOID, "", http.StatusForbidden},
		{download, "GET", NewRepositoryName() + ".git/info/lfs/objects/" + oid, "", http.StatusForbidden},
		{upload, "POST", objectsPath + "verify", `{"size":7,"oid":"` + otherOID + `"}`, http.StatusForbidden},
		{upload, "POST", objectsPath + "batch", `{"operation":"upload"}`, http.StatusForbidden},
		{download, "GET", name + ".git/info/refs?service=git-upload-pack", "", http.StatusUnauthorized},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, cluster.URL+"/"+test.path, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set(auth.LFSTransferHeader, test.credential)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, test.expected, response.StatusCode, "case %d", index)
	}
}

func TestLFSFollowsARenameWithAnExtraHeaderForTheOldURL(t *testing.T) {
	t.Parallel()
	cluster, name, workspace := GetSharedCluster(t), NewRepositoryName(), initLFSRepository(t, "content")
	// The response never repeats a credential for the plain URL of the local balancer.
	operator, remote := cluster.NewWorkspace(t), cluster.StartServer(t).URL+"/"+name+".git"
	operator.RunPacklog("repo", "create", name)
	operator.RunPacklog("repo", "rename", name, NewRepositoryName())
	workspace.RunGit("config", "http."+remote+".extraHeader", "Authorization: Bearer "+cluster.Token)
	workspace.RunGit("config", "lfs.transfer.maxretries", "1")
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("lfs", "push", "origin", "main")
}
