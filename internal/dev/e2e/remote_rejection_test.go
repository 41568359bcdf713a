package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The remote still has a secret that was purged from the repository, in refs that have therefore diverged.
func TestFetchStoresNoObjectOfARejectedRef(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	base := source.commitAndPush("file", "base")
	client.runTransfer("fetch", source.newBody())
	local := CloneRepository(t, client.remote)
	local.CommitFile("file", "rewritten")
	branches := []string{"main", "main:second", "main:third"}
	local.RunGit(append([]string{"push", "origin"}, branches...)...)
	rejectedIDs := []string{source.work.CommitFile("key", "secret"), source.work.RunGit("rev-parse", "HEAD:key")}
	source.work.RunGit(append([]string{"push", "origin"}, branches...)...)
	source.work.RunGit("checkout", "-b", "topic", base)
	source.commitAndPush("topic", "content")
	var requestCount atomic.Int64
	source.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost {
			requestCount.Add(1)
		}
		return false
	})

	require.Equal(t, outcomes{"main": "non_fast_forward", "second": "non_fast_forward", "third": "non_fast_forward", "topic": "updated"}, client.runTransfer("fetch", source.newBody()))
	for _, id := range rejectedIDs {
		require.NotZero(t, InitRepository(t).TryGit("fetch", client.remote, id).ExitCode)
	}
	require.EqualValues(t, 4, requestCount.Load(), "two downloads with one negotiation each, whatever the number of rejected refs")
}

func TestFetchStoresNoLFSObjectOfAProtectedRefThatHasDiverged(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	source.commitAndPush("file", "base")
	client.runTransfer("fetch", source.newBody())
	local := CloneRepository(t, client.remote)
	local.CommitFile("file", "rewritten")
	local.RunGit("push", "origin", "main")
	client.call(http.StatusOK, "PATCH /"+client.name, jsonObject{"protect": []string{"main"}})
	commitLFSPointer(source.work, "key.bin", "secret")
	source.work.RunGit("push", "origin", "main")
	oid, _ := formatLFSPointer("secret")
	responseByPath := map[string]string{
		"/app.git/info/lfs/objects/batch": fmt.Sprintf(`{"objects": [{"oid": %q, "actions": {"download": {"href": "%s/download"}}}]}`, oid, source.url),
		"/app.git/download":               "secret",
	}
	source.setIntercept(func(response http.ResponseWriter, request *http.Request) bool {
		text, found := responseByPath[request.URL.Path]
		if found {
			_, _ = fmt.Fprint(response, text)
		}
		return found
	})

	require.Equal(t, outcomes{"main": "protected"}, client.runTransfer("fetch", source.newBody("+main")))
	require.Equal(t, http.StatusNotFound, sendLFSRequest(t, http.MethodGet, client.server.URL, client.token, client.name, "secret").status)
}
