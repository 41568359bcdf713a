package e2e

import (
	"encoding/base64"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

func TestRefusedRequestsReachNeitherTheStoreNorTheLog(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{})
	server := cluster.StartServer(t, "--log-level", "debug", "--sweep-interval", "0s")
	token := cluster.CreateToken(t, "--repository", "acme/app", "--scope", "read")
	wrongToken := token[:len(token)-10]
	before := cluster.GetStoreStats(t)

	for _, test := range []struct {
		path, token string
		status      int
	}{
		{"/acme/app.git" + fetchAdvertisementPath, "", http.StatusUnauthorized},
		{"/acme/app.git" + fetchAdvertisementPath, wrongToken, http.StatusUnauthorized},
		{"/acme/app.git" + fetchAdvertisementPath + "&token=" + token, "", http.StatusUnauthorized},
		{"/acme/app.git/info/refs?service=git-receive-pack", token, http.StatusForbidden},
		{"/acme/app2.git" + fetchAdvertisementPath, token, http.StatusForbidden},
		{"/acme/ap.git" + fetchAdvertisementPath, token, http.StatusForbidden},
		{"/acme%2Fother.git" + fetchAdvertisementPath, token, http.StatusForbidden},
		{"/acme/app%2F..%2Fother.git" + fetchAdvertisementPath, token, http.StatusNotFound},
		{"/acme/app/../other.git" + fetchAdvertisementPath, token, http.StatusForbidden}, // After a redirect to the clean path.
		{"/acme/%2E%2E" + fetchAdvertisementPath, token, http.StatusNotFound},
		{"/acme/app%00.git" + fetchAdvertisementPath, token, http.StatusNotFound},
		{"/acme/app%252Fx.git" + fetchAdvertisementPath, token, http.StatusNotFound},
	} {
		response := sendHTTPRequest(t, "GET", server.URL+test.path, test.token, "")
		assert.Equal(t, test.status, response.status, test.path)
		assert.Equal(t, test.status == http.StatusUnauthorized, response.header.Get("WWW-Authenticate") != "", test.path)
	}
	requireFailure(t, NewWorkspace(t).TryGit("ls-remote", FormatRemote(server.URL, wrongToken, "acme/app")), "authentication failed: the token is")

	assert.Equal(t, before.Requests, cluster.GetStoreStats(t).Requests)
	for _, secret := range []string{strings.Split(wrongToken, ".")[2], base64.StdEncoding.EncodeToString([]byte("test:" + wrongToken)), devcluster.SecretKey} {
		assert.NotContains(t, server.ReadLog(), secret)
	}
}

func TestReadScopeAndRefPatterns(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	expected := workspace.ListRefs(".")
	reader := FormatRemote(cluster.URL, cluster.CreateToken(t, "--repository", name, "--scope", "read"), name)
	agent := FormatRemote(cluster.URL, cluster.CreateToken(t, "--repository", name, "--scope", "write", "--ref", "refs/heads/agent-7/*"), name)
	CloneRepository(t, reader)
	expected["refs/heads/agent-7/task"] = workspace.CommitFile("file", "content")

	requireFailure(t, workspace.TryGit("push", reader, "main"), "requires scope write")
	for _, refspecs := range [][]string{{"main"}, {":main"}, {"main:agent-70/task"}, {"main:agent-7/other", "main:refs/tags/v1"}} {
		requireFailure(t, workspace.TryGit(append([]string{"push", agent}, refspecs...)...), "may update only refs/heads/agent-7/*")
	}
	workspace.RunGit("push", agent, "main:agent-7/task")
	assert.Equal(t, expected, workspace.ListRefs(reader))
}

// One instance serves both repositories, so its caches hold the other one's objects.
func TestObjectsOfAnotherRepositoryAreUnreachable(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	other, otherRemote := InitRepository(t), cluster.GetInstanceRemote(0, NewRepositoryName())
	content := strings.Repeat("a line that only the other repository has\n", 200)
	otherCommit := other.CommitFile("file", content)
	other.RunGit("push", otherRemote, "main")
	CloneRepository(t, otherRemote)
	name, workspace := pushNewRepository(t, cluster)
	token := cluster.CreateToken(t, "--repository", name, "--scope", "write")
	remote := FormatRemote(cluster.InstanceURLs[0], token, name)

	for _, id := range []string{otherCommit, other.RunGit("rev-parse", "HEAD:file")} {
		requireFailure(t, workspace.TryGit("fetch", remote, id), "not our ref")
	}

	// Each pack refers to the other repository: as a ref's value, and as a parent and delta base.
	child := other.CommitFile("file", content+"one more line\n")
	for newID, revisions := range map[string]string{otherCommit: "", child: child + "\n^" + otherCommit + "\n"} {
		pack := other.TryRun(revisions, "git", "pack-objects", "--revs", "--thin", "--stdout").Stdout
		response := sendHTTPRequest(t, "POST", cluster.InstanceURLs[0]+"/"+name+"/git-receive-pack", token,
			formatCreateCommand("refs/heads/copy", newID)+pack, "Content-Type", pushRequestType)
		require.Contains(t, response.body, "ng refs/heads/copy")
	}
	assert.Equal(t, workspace.ListRefs("."), workspace.ListRefs(remote))
}

func TestKeyRotationAndAnonymousReads(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	newKey := filepath.Join(t.TempDir(), "key")
	workspace.RunPacklog("key", "generate", newKey)
	newToken := cluster.CreateToken(t, "--signing-key", newKey, "--repository", name, "--scope", "write")
	server := cluster.StartServer(t, "--anonymous-access", "read",
		"--verification-key", cluster.Env["PACKLOG_VERIFICATION_KEY"], "--verification-key", newKey+".pub")

	workspace.RunGit("push", FormatRemote(server.URL, cluster.Token, name), "main:old-key")
	workspace.RunGit("push", FormatRemote(server.URL, newToken, name), "main:new-key")
	requireFailure(t, workspace.TryGit("ls-remote", FormatRemote(cluster.URL, newToken, name)), "not signed by an active")
	assert.Len(t, workspace.ListRefs(server.URL+"/"+name), 3)
	requireFailure(t, workspace.TryGit("push", server.URL+"/"+name, "main:anonymous"), "could not read Username")
}
