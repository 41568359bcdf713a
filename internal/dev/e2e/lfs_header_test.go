package e2e

import (
	"bytes"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// nginx refuses a request with two Authorization headers.
func TestLFSWithAnExtraHeaderSendsOneCredential(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "content")
	upstream, err := url.Parse(cluster.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		assert.Len(t, request.In.Header.Values("Authorization"), 1, request.In.URL.Path)
		// The server would close the original body as soon as the response starts.
		body, err := io.ReadAll(request.In.Body)
		assert.NoError(t, err)
		if len(body) > 0 {
			request.Out.Body = io.NopCloser(bytes.NewReader(body))
		}
		request.SetURL(upstream)
		request.SetXForwarded()
		request.Out.Host = request.In.Host
	}})
	defer proxy.Close()
	remote := proxy.URL + "/" + NewRepositoryName() + ".git"
	workspace.RunGit("config", "--global", "http."+proxy.URL+"/.extraHeader", "Authorization: Bearer "+cluster.Token)
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("push", "origin", "main")
	requireLFSClone(t, workspace, remote, "content")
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
