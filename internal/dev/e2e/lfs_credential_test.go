package e2e

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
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
