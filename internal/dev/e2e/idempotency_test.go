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
