package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// Each refusal is the first request of an instance that has not seen the revocation.
func TestRevocationReachesEveryTransportWithinTenSeconds(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
	cluster, fixture := StartCluster(t, devcluster.Options{InstanceCount: 8}), newSSHFixture(t)
	name, workspace := pushNewRepository(t, cluster)
	commit := workspace.RunGit("rev-parse", "HEAD")
	createToken := func(subject string) string {
		return cluster.CreateToken(t, "--repository", name, "--scope", "write", "--subject", subject)
	}
	revoked, sibling, earlier := createToken("agent-1"), createToken("agent-1"), createToken("agent-2")
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("agent-2"))
	var sshServers [3]*Server
	for index := range sshServers {
		sshServers[index] = fixture.startServer(t, cluster, "--public-url", cluster.URL, "--ssh-lfs-signing-key", cluster.Env["PACKLOG_SIGNING_KEY"])
	}
	authenticateLFS := fixture.formatCommand("agent-2") + " ssh://git@" + sshServers[2].SSHAddress + " git-lfs-authenticate " + name + " upload"
	var lfsAction lfs.Action
	require.NoError(t, json.Unmarshal([]byte(workspace.Run("", "sh", "-c", authenticateLFS)), &lfsAction))
	stream, err := http.Get(strings.Replace(cluster.InstanceURLs[7], "://", "://x:"+revoked+"@", 1) + "/api/v1/repositories/" + name + "/events/stream")
	require.NoError(t, err)
	defer stream.Body.Close()
	require.Equal(t, http.StatusOK, stream.StatusCode)

	require.NoError(t, syscall.Kill(sshServers[0].GetPID(), syscall.SIGSTOP))
	operator := cluster.NewWorkspace(t)
	operator.Run(revoked+"\r\n", GetBinary(t), "token", "revoke", "-")
	operator.RunPacklog("token", "revoke", "--subject", "agent-2")
	later := createToken("agent-2")
	time.Sleep(10 * time.Second)
	require.NoError(t, syscall.Kill(sshServers[0].GetPID(), syscall.SIGCONT))

	emptyPack := workspace.TryRun("", "git", "pack-objects", "--stdout").Stdout
	for index, request := range []struct{ method, path, contentType, body string }{
		{"GET", name + fetchAdvertisementPath, "", ""},
		{"GET", name + "/info/refs?service=git-receive-pack", "", ""},
		{"POST", name + "/git-upload-pack", "application/x-git-upload-pack-request", "0032want " + commit + "\n00000009done\n"},
		{"POST", name + "/git-receive-pack", pushRequestType, formatCreateCommand("refs/heads/new", commit) + emptyPack},
		{"POST", name + "/git-receive-pack", pushRequestType, formatCreateCommand("refs/heads/main", commit) + emptyPack},
		{"POST", name + "/info/lfs/objects/batch", "", `{"operation":"download"}`},
		{"GET", "api/v1/repositories/" + name, "", ""},
	} {
		response := sendHTTPRequest(t, request.method, cluster.InstanceURLs[index]+"/"+request.path, revoked, request.body, "Content-Type", request.contentType)
		assert.Contains(t, response.body, "the token was revoked", request.path)
		assert.NotContains(t, response.body, commit[:7], request.path)
	}
	const subjectMessage = `the credentials of subject "agent-2" were revoked`
	requireFailure(t, fixture.useKey(workspace, "agent-2").TryGit("ls-remote", formatSSHRemote(sshServers[0], name)), subjectMessage)
	requireFailure(t, fixture.useKey(workspace, "agent-2").TryGit("push", formatSSHRemote(sshServers[1], name), "main:new"), subjectMessage)
	requireFailure(t, workspace.TryRun("", "sh", "-c", authenticateLFS), subjectMessage)
	requireFailure(t, workspace.TryGit("ls-remote", FormatRemote(cluster.URL, earlier, name)), subjectMessage)
	lfsToken := strings.TrimPrefix(lfsAction.Header["Authorization"], "Bearer ")
	requireFailure(t, workspace.TryGit("ls-remote", FormatRemote(cluster.URL, lfsToken, name)), "limited to Git LFS")
	lfsResponse := sendHTTPRequest(t, "POST", lfsAction.URL+"/objects/batch", lfsToken, `{"operation":"download"}`)
	assert.Equal(t, http.StatusUnauthorized, lfsResponse.status)
	assert.Contains(t, lfsResponse.body, strings.ReplaceAll(subjectMessage, `"`, `\"`))
	_, err = io.ReadAll(stream.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	for _, token := range []string{sibling, later} {
		assert.Equal(t, workspace.ListRefs("."), workspace.ListRefs(FormatRemote(cluster.URL, token, name)))
	}
}

func TestProbeNeedsNoCredential(t *testing.T) {
	t.Parallel()
	url := GetSharedCluster(t).URL + "/" + NewRepositoryName() + "/git-receive-pack"
	probe := sendHTTPRequest(t, "POST", url, "", "0000", "Content-Type", pushRequestType)
	assert.Equal(t, http.StatusOK, probe.status)
	assert.Empty(t, probe.body)
	assert.Equal(t, http.StatusUnauthorized, sendHTTPRequest(t, "POST", url, "invalid", "0000", "Content-Type", pushRequestType).status)
	assert.Equal(t, http.StatusUnauthorized, sendHTTPRequest(t, "POST", url, "", "00000", "Content-Type", pushRequestType).status)
}
