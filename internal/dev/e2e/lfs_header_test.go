package e2e

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func TestRepeatedLFSCredentialNeverGetsAChallengeAndIsOnlyForLFS(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	getStatus := func(path, token string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.URL+"/"+NewRepositoryName()+".git/info/"+path, nil)
		require.NoError(t, err)
		request.Header.Set("Packlog-Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	objectPath := "lfs/objects/" + strings.Repeat("a", 64)
	assert.Equal(t, http.StatusNotFound, getStatus(objectPath, cluster.Token))
	assert.Equal(t, http.StatusForbidden, getStatus(objectPath, "invalid"))
	assert.Equal(t, http.StatusUnauthorized, getStatus("refs?service=git-upload-pack", cluster.Token))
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
