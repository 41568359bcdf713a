package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefLimitedTokenGetsANarrowedAdvertisement(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	workspace.RunGit("tag", "--annotate", "--message", "release", "v1")
	workspace.CommitFile("large", generateRandomBytes(100<<10))
	workspace.RunGit("push", cluster.GetRemote(name), "v1", "main:agent-8/task")
	token := cluster.CreateToken(t, "--repository", name, "--scope", "write", "--ref", "agent-7/*", "--ref", "tags/agent-7/*")
	workspace.RunGit("remote", "add", "agent", FormatRemote(cluster.URL, token, name))
	require.Contains(t, workspace.ListRefs("agent"), "refs/heads/agent-8/task")
	require.NotContains(t, sendHTTPRequest(t, http.MethodGet, cluster.URL+"/"+name+".git/info/refs?service=git-receive-pack", token, "").body, "agent-8")

	first := workspace.CommitFile("file", "first")
	workspace.RunGit("tag", "--annotate", "--message", "done", "agent-7/done")
	result := workspace.TryGit("push", "--progress", "--follow-tags", "agent", "main:agent-7/task")
	require.Contains(t, result.Stderr, "Total 4 ", "the pack omits the objects of agent-8/task")
	require.Contains(t, workspace.ListRefs("agent"), "refs/tags/agent-7/done")

	workspace.RunGit("commit", "--amend", "--message", "amended")
	workspace.RunGit("push", "--force-with-lease", "agent", "main:agent-7/task")
	requireFailure(t, workspace.TryGit("push", "--force-with-lease=agent-7/task:"+first, "agent", first+":agent-7/task"), "stale info")
	workspace.RunGit("push", "--delete", "agent", "agent-7/task")
}

// Each step starts on a cold instance, which has none of the refs' blocks.
func TestEveryOperationWorksOnDetachedRefs(t *testing.T) {
	t.Parallel()
	const branchCount = 17_000
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	client, shell, mainID := newAPIClient(t, cluster), cluster.NewWorkspace(t), workspace.RunGit("rev-parse", "HEAD")
	workspace.RunGit("tag", "--annotate", "--message", "release", "v1")
	workspace.RunGit("push", cluster.GetRemote(name), "v1")
	updates := make([]jsonObject, branchCount)
	for index := range updates {
		updates[index] = jsonObject{"ref": fmt.Sprint("old/", index), "old": "", "new": mainID}
	}
	client.call(http.StatusOK, "POST /"+name+"/refs", jsonObject{"updates": updates})
	shell.RunPacklog("gc", name, "--grace", "0s")
	token := cluster.CreateToken(t, "--repository", name, "--scope", "write", "--ref", "old/5*")
	getColdRemote := func() string { return FormatRemote(cluster.StartServer(t).URL, token, name) }
	getColdClient := func() *apiClient {
		cold := *client
		cold.baseURL = cluster.StartServer(t).URL + "/api/v1"
		return &cold
	}

	require.Equal(t, "v1", CloneRepository(t, getColdRemote(), "--depth", "1").RunGit("tag"))
	pushedID := workspace.CommitFile("file", "changed")
	workspace.RunGit("push", getColdRemote(), "main:old/5000", ":old/5999")
	requireFailure(t, workspace.TryGit("push", getColdRemote(), "main:old/5001/below"), "cannot be a directory")
	require.Equal(t, pushedID, getColdClient().get("/" + name + "/refs/heads/old/5000")["id"])
	require.Len(t, getColdClient().listPages("/"+name+"/refs?prefix=old/700", "refs"), 11)
	require.Len(t, getColdClient().get("/"+name+"/commits?revision=old/9000").getItems("commits"), 1)
	getColdClient().commitFile(name, "old/8000", mainID, "added", "content")
	getColdClient().call(http.StatusConflict, "POST /"+name+"/refs", jsonObject{"updates": updates[3000:3001]})

	for _, arguments := range [][]string{
		{"repo", "fork", name, name + "-fork"}, {"repo", "rename", name + "-fork", name + "-renamed"},
		{"repo", "delete", name + "-renamed", "--yes"}, {"repo", "restore", name + "-renamed"},
		{"gc", name, "--grace", "0s"}, {"verify", name}, {"verify", name + "-renamed"},
	} {
		shell.RunPacklog(arguments...)
	}
	listing := workspace.RunGit("-c", "protocol.version=0", "ls-remote", "--heads", cluster.GetRemote(name+"-renamed"))
	require.Equal(t, branchCount, strings.Count(listing, "refs/heads/"))
}

func TestAPIRefusesWhatGitCannotClone(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, _ := pushNewRepository(t, cluster)
	for ref, path := range map[string]string{"deep": strings.Repeat("d/", 2000) + "file", strings.Repeat("n", 251): "file"} {
		body := jsonObject{"ref": ref, "old": "", "message": "message", "changes": []jsonObject{{"path": path, "content": "content"}}}
		require.Contains(t, newAPIClient(t, cluster).call(http.StatusBadRequest, "POST /"+name+"/commits", body)["message"], "limit of")
	}
}
