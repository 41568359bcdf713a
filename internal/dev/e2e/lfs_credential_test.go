package e2e

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLFSTraceOmitsTheTokenOfACredentialHelper(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "content")
	server, formerName, operator := cluster.StartServer(t), NewRepositoryName(), cluster.NewWorkspace(t)
	operator.RunPacklog("repo", "create", formerName)
	operator.RunPacklog("repo", "rename", formerName, NewRepositoryName())
	workspace.RunGit("config", "credential.helper", `!printf "username=x\npassword=$TEST_TOKEN\n" #`)
	for _, remote := range []string{
		server.URL + "/" + NewRepositoryName(),
		server.URL + "/" + strings.ToUpper(NewRepositoryName()),
		server.URL + "/" + formerName,
		cluster.StartServer(t, "--public-url", cluster.URL).URL + "/" + NewRepositoryName(),
	} {
		result := workspace.WithEnv("GIT_CURL_VERBOSE=1", "TEST_TOKEN="+cluster.Token).TryGit("lfs", "push", "--all", remote+".git", "main")
		require.Zero(t, result.ExitCode, result.Stderr)
		assert.Equal(t, 1, strings.Count(result.Stderr, "> PUT "), remote)
		for _, secret := range []string{cluster.Token, base64.StdEncoding.EncodeToString([]byte("x:" + cluster.Token))} {
			// The trace splits a response into chunks, which leaves one of two parts of the signature intact.
			suffix := secret[len(secret)-40:]
			assert.False(t, strings.Contains(result.Stderr, suffix[:20]) || strings.Contains(result.Stderr, suffix[20:]), "the trace for %s contains the token", remote)
		}
	}
}

func TestLFSAcceptsATokenInTheURLBehindAProxyThatRewritesTheHost(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "content")
	upstream, err := url.Parse(cluster.StartServer(t).URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		forwardBufferedRequest(t, request, upstream)
		request.Out.Host = upstream.Host
	}})
	defer proxy.Close()
	remote := FormatRemote(proxy.URL, cluster.Token, NewRepositoryName())
	workspace.RunGit("config", "--global", "lfs.transfer.maxretries", "1")
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("push", "origin", "main")
	requireLFSClone(t, workspace, remote, "content")
}

func TestLFSNeedsOnlyTheCredentialOfTheRemoteURL(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "content")
	workspace.RunGit("config", "--global", "lfs.transfer.maxretries", "1")
	workspace.RunGit("config", "--global", "lfs."+cluster.URL+".access", "basic")
	for index, flags := range [][]string{nil, {"--public-url", cluster.URL}} {
		remoteName, remote := fmt.Sprint("remote", index), FormatRemote(cluster.StartServer(t, flags...).URL, cluster.Token, NewRepositoryName())
		workspace.RunGit("remote", "add", remoteName, remote)
		workspace.RunGit("push", remoteName, "main")
		requireLFSClone(t, workspace, remote, "content")
	}
}

func TestLFSTransferForAFormerNameIsNotRepeated(t *testing.T) {
	t.Parallel()
	cluster, name, workspace := GetSharedCluster(t), NewRepositoryName(), initLFSRepository(t, "content")
	upstream, err := url.Parse(cluster.URL)
	require.NoError(t, err)
	var transferCount atomic.Int32
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.In.Method == http.MethodPut {
			transferCount.Add(1)
		}
		forwardBufferedRequest(t, request, upstream)
	}})
	defer proxy.Close()
	operator, remote := cluster.NewWorkspace(t), proxy.URL+"/"+name+".git"
	operator.RunPacklog("repo", "create", name)
	operator.RunPacklog("repo", "rename", name, NewRepositoryName())
	workspace.RunGit("config", "http."+remote+".extraHeader", "Authorization: Bearer "+cluster.Token)
	workspace.RunGit("config", "lfs.transfer.maxretries", "1")
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("lfs", "push", "origin", "main")
	require.EqualValues(t, 1, transferCount.Load())
}
