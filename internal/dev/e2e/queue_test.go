package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/logevent"
)

func TestCommandsLandAnEntryThatGitCannotPush(t *testing.T) {
	t.Parallel()
	client, name, _ := createMergeTarget(t)
	cluster := GetSharedCluster(t)
	user := cluster.NewWorkspace(t)
	for _, branch := range []string{"a", "b"} {
		client.commitFile(name, branch, "", "file-"+branch, branch)
	}
	runQueueCommand := func(command string, arguments ...string) (entry logevent.QueueEntry) {
		require.NoError(t, json.Unmarshal([]byte(user.RunPacklog(append([]string{"queue", command, "--json", name}, arguments...)...)), &entry))
		return entry
	}
	require.Contains(t, user.RunPacklog("repo", "set-rule", name, "main", "--require-check=ci", "--merge-queue", "--check-timeout=30m"), "merge queue; checks time out after 30m")
	canceled := runQueueCommand("add", "main", "a")
	runQueueCommand("add", "main", "b", "--method=squash", "--message=Land b")
	require.Equal(t, "canceled", runQueueCommand("cancel", canceled.ID).State)
	landed := runQueueCommand("list", "main")
	require.Equal(t, "testing", landed.State)

	user.RunGit("clone", cluster.GetRemote(name), "clone")
	user.RunGit("-C", "clone", "fetch", "origin", "refs/merge-queue/"+landed.ID+"/candidate")
	require.Equal(t, landed.Candidate+" Land b", strings.TrimSpace(user.RunGit("-C", "clone", "log", "-1", "--format=%H %s", "FETCH_HEAD")))
	user.RunGit("-C", "clone", "push", "origin", "FETCH_HEAD:refs/checks/"+landed.Candidate+"/ci")
	require.Contains(t, user.TryGit("-C", "clone", "push", "origin", "FETCH_HEAD:refs/heads/main").Stderr, "required check ci has not succeeded")
	require.Contains(t, user.TryGit("-C", "clone", "push", "origin", ":refs/merge-queue/"+landed.ID+"/source").Stderr, "only the merge queue updates this ref")

	user.RunPacklog("check", "report", name, landed.Candidate, "ci", "success", "--description=746 tests")
	require.Contains(t, user.RunPacklog("check", "list", name, landed.Candidate), "success  ci  746 tests")
	require.Equal(t, "merged", runQueueCommand("show", landed.ID).State)
	require.Contains(t, user.RunGit("-C", "clone", "ls-remote", "origin", "main"), landed.Candidate)
	require.Contains(t, user.RunPacklog("log", name, "--ref=main"), "cli  refs/heads/b")
	user.RunPacklog("verify", name)
}
