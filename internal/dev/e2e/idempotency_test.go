package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopiesOfAnAPIWriteGetOneResponse(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	client := newAPIClient(t, cluster)
	name, workspace := pushNewRepository(t, cluster)
	firstID := workspace.RunGit("rev-parse", "HEAD")
	writes := []struct{ request, body string }{
		{"POST /" + name + "/commits", fmt.Sprintf(`{"ref": "main", "old": %q, "message": "Empty"}`, firstID)},
		{"POST /" + name + "/restore-ref", `{"ref": "main", "slot": 1}`},
		{"POST /" + name + "/refs", fmt.Sprintf(`{"updates": [{"ref": "topic", "old": "", "new": %q}]}`, firstID)},
		{"DELETE /" + name, ""},
	}
	for index, write := range writes {
		responses := make([]httpResponse, 4)
		var copies sync.WaitGroup
		for index := range responses {
			copies.Go(func() { responses[index] = client.sendRequest(write.request, write.body, "Idempotency-Key", "shared") })
		}
		copies.Wait()
		if index == 0 {
			time.Sleep(time.Second) // A new commit would get another ID.
		}
		expected := client.sendRequest(write.request, write.body, "Idempotency-Key", "shared")
		require.Less(t, expected.status, http.StatusMultipleChoices, expected.body)
		for _, response := range responses {
			assert.Equal(t, expected.body, response.body, write.request)
		}
	}
	client.call(http.StatusOK, "POST /"+name+"/restore", jsonObject{"slot": 1})
	for _, write := range writes {
		response := client.sendRequest(write.request, write.body, "Idempotency-Key", "shared")
		assert.Contains(t, response.body, "outcome_unknown", write.request)
	}
	assert.Len(t, client.get("/"+name+"/events?after=0").getItems("events"), len(writes)+2)
}

func TestGitSendsOneKeyWithManyPushes(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	remote := cluster.GetRemote(name)
	expected := workspace.ListRefs(remote)
	workspace.RunGit("config", "http.extraHeader", "Idempotency-Key: shared")
	workspace.CommitFile("file", "rolled back")
	workspace.RunGit("push", remote, "main")
	workspace.RunGit("push", remote, "+main~:main")
	requireFailure(t, workspace.TryGit("push", remote, "main"), "the outcome of this push is unknown")
	assert.Equal(t, expected, workspace.ListRefs(remote))
	workspace.RunGit("config", "http.extraHeader", "Idempotency-Key: other")
	workspace.RunGit("push", remote, "main")
}

func TestCopyOfAnAppliedCommitIsNotInvalid(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	client := newAPIClient(t, cluster)
	for _, fields := range []string{`"changes": [{"path": "name", "delete": true}]`, `"parents": ["base"]`} {
		name, workspace := pushNewRepository(t, cluster)
		workspace.RunGit("push", cluster.GetRemote(name), "main:base")
		sendCopy := func(key string) int {
			return client.sendRequest("POST /"+name+"/commits", `{"ref": "work", "old": "", "message": "Change", `+fields+`}`, "Idempotency-Key", key).status
		}
		require.Equal(t, http.StatusCreated, sendCopy("first"))
		workspace.RunGit("rm", "name")
		workspace.CommitFile("other", "content")
		workspace.RunGit("push", cluster.GetRemote(name), "main", ":work", ":base")
		assert.Equal(t, http.StatusGatewayTimeout, sendCopy("first"), fields)
		assert.Contains(t, []int{http.StatusBadRequest, http.StatusNotFound}, sendCopy("second"), fields)
	}
}

func TestCopyOfAnAppliedThinPushIsNotRejectedWithoutItsBase(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace, content := NewRepositoryName(), InitRepository(t), generateRandomBytes(10<<10)
	workspace.CommitFile("file", content)
	workspace.RunGit("push", cluster.GetRemote(name), "main")
	body := formatCreateCommand("refs/heads/topic", workspace.CommitFile("file", content+"suffix")) +
		workspace.TryRun("HEAD\n^HEAD~\n", "git", "pack-objects", "--revs", "--thin", "--stdout").Stdout
	sendCopy := func(key string) string {
		return sendHTTPRequest(t, "POST", cluster.GetInstanceRemote(0, name)+"/git-receive-pack", "", body, "Content-Type", pushRequestType, "Idempotency-Key", key).body
	}
	require.Contains(t, sendCopy("first"), "ok refs/heads/topic")
	require.Equal(t, http.StatusOK, sendHTTPRequest(t, "DELETE", cluster.InstanceURLs[0]+"/api/v1/repositories/"+name, cluster.Token, "").status)
	assert.Contains(t, sendCopy("first"), "the outcome of this push is unknown")
	assert.Contains(t, sendCopy("second"), "ng refs/heads/topic")
}
