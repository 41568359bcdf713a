package e2e

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestLFSTraceOmitsTheTokenOfACredentialHelper(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "content")
	server := cluster.StartServer(t)
	workspace.RunGit("config", "credential.helper", fmt.Sprintf(`!printf 'username=x\npassword=%s\n' #`, cluster.Token))
	checkTrace := func(t *testing.T, name string) error {
		result := workspace.WithEnv("GIT_CURL_VERBOSE=1").TryGit("lfs", "push", "--all", server.URL+"/"+name+".git", "main")
		require.Zero(t, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, "> PUT ")
		if strings.Contains(result.Stderr, base64.StdEncoding.EncodeToString([]byte("x:"+cluster.Token))) {
			return errors.New("the trace contains the token")
		}
		return nil
	}
	require.NoError(t, checkTrace(t, NewRepositoryName()))
	t.Run("other transfer URL", func(t *testing.T) {
		knownbug.ExpectFailure(t, checkTrace(t, strings.ToUpper(NewRepositoryName())), "the trace contains the token")
	})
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

// Release 0.2.0 ignores auth.LFSTransferHeader, so the proxy removes it from the first transfer.
func TestPreviousReleaseAcceptsAnLFSTransferForAFormerName(t *testing.T) {
	t.Parallel()
	cluster, name, workspace := GetSharedCluster(t), NewRepositoryName(), initLFSRepository(t, "content")
	upstream, err := url.Parse(cluster.URL)
	require.NoError(t, err)
	var transferCount atomic.Int32
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.In.Method == http.MethodPut && transferCount.Add(1) == 1 {
			request.Out.Header.Del(auth.LFSTransferHeader)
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
	var violation error
	if transferCount.Load() > 1 {
		violation = errors.New("the transfer was repeated")
	}
	knownbug.ExpectFailure(t, violation, "the transfer was repeated")
}
