package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

func TestNamespaceSettingsRefuseSSHGitLFSAndRemoteFetches(t *testing.T) {
	t.Parallel()
	cluster, _ := startFixtureCluster(t)
	ssh, source := newSSHFixture(t), startUpstream(t)
	ssh.files.WriteFile("authorized_keys", `repositories="*" `+ssh.generateKey("alice"))
	server := ssh.startServer(t, cluster, "--allowed-remote-host", getHostOfURL(source.url))
	client := syncClient{apiClient: newAPIClient(t, cluster), name: "acme/app"}
	client.baseURL = server.URL + "/api/v1"
	remote, agent := formatSSHRemote(server, "acme/app"), ssh.useKey(InitRepository(t), "alice")
	agent.CommitFile("file", "content")
	agent.RunGit("push", remote, "main", "main:obsolete")
	agent.CommitFile("large", generateRandomBytes(2<<20))
	lfsAgent := initLFSRepository(t, generateRandomBytes(2<<20))
	source.commitAndPush("large", generateRandomBytes(2<<20))
	usage := client.get("/namespaces/acme/usage")

	for _, test := range []struct {
		settings jsonObject
		message  string
	}{
		{jsonObject{"read_only": true}, "namespace acme is read-only"},
		{jsonObject{"max_bytes": 1 << 20}, "namespace acme would exceed its quota"},
	} {
		client.call(http.StatusOK, "PUT /namespaces/acme", test.settings)
		requireFailure(t, agent.TryGit("push", remote, "main"), test.message)
		requireFailure(t, agent.TryGit("push", formatSSHRemote(server, "acme/new"), "main"), test.message)
		lfsPush := lfsAgent.TryGit("push", FormatRemote(server.URL, cluster.Token, "acme/app"), "main:lfs")
		assert.Contains(t, lfsPush.Stdout+lfsPush.Stderr, test.message)
		client.requireTransferError(http.StatusForbidden, test.message, "fetch", source.newBody("main:refs/heads/fetched"))
		ssh.useKey(NewWorkspace(t), "alice").RunGit("clone", remote, ".")
		assert.Equal(t, test.settings["read_only"] == nil, agent.TryGit("push", remote, ":obsolete").ExitCode == 0)
	}
	assert.Equal(t, usage, client.get("/namespaces/acme/usage"))
	assert.NoDirExists(t, filepath.Join(cluster.StoreDirectory, devcluster.Bucket, "lfs", "acme"))
}

func TestOnlyAnAdministratorSeesTheCredentialsInAWebhookURL(t *testing.T) {
	t.Parallel()
	url := startLoopbackServer(t, writeOK) + "/events"
	cluster, client, _ := startTenantServer(t, "--allowed-remote-host", getHostOfURL(url))
	urlWithPassword := strings.Replace(url, "//", "//user:password@", 1)
	client.call(http.StatusOK, "PUT /namespaces/acme", jsonObject{"webhook_url": urlWithPassword})
	for scope, expectedURL := range map[string]string{"admin": urlWithPassword, "write": url} {
		assert.Equal(t, expectedURL, client.withToken(cluster.CreateToken(t, "--repository", "acme/*", "--scope", scope)).get("/namespaces/acme")["webhook_url"])
	}
}
