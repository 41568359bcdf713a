package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mergeIntoMain requires status 200, and returns the results.
func (c *apiClient) mergeIntoMain(name string, fields jsonObject, sources ...string) []jsonObject {
	c.t.Helper()
	body := jsonObject{"ref": "main", "sources": sources}
	maps.Copy(body, fields)
	return c.call(http.StatusOK, "POST /"+name+"/merges", body).getItems("results")
}

func createMergeTarget(t *testing.T) (client *apiClient, name, baseID string) {
	client, name = newAPIClient(t, GetSharedCluster(t)), NewRepositoryName()
	client.call(http.StatusCreated, "POST ", jsonObject{"name": name})
	return client, name, client.commitFile(name, "main", "", "list", "1\n2\n3\n")
}

func TestMergeSkipsOnlyTheConflictingSource(t *testing.T) {
	t.Parallel()
	client, name, baseID := createMergeTarget(t)
	client.call(http.StatusOK, "PATCH /"+name, jsonObject{"protect": []string{"main"}})
	for branch, content := range map[string]string{"first": "a\n2\n3\n", "rival": "b\n2\n3\n", "last": "1\n2\nc\n"} {
		client.commitFile(name, branch, "", "list", content)
	}
	results := client.mergeIntoMain(name, nil, "first", "rival", "last", "first")
	require.Equal(t, []string{"merged", "conflict", "merged", "up_to_date"}, listField(results, "status"))
	require.Equal(t, []any{"list"}, results[1]["paths"])
	tip := results[2]["id"].(string)
	require.Equal(t, []string{"conflict"}, listField(client.mergeIntoMain(name, nil, "rival"), "status"))

	client.commitFile(name, "notes", "", "notes", "text")
	client.requireError(http.StatusConflict, "stale", "POST /"+name+"/merges", jsonObject{"ref": "main", "sources": []string{"notes"}, "old": baseID})
	results = client.mergeIntoMain(name, jsonObject{"old": tip, "method": "squash", "message": "Add notes"}, "notes", "notes")
	require.Equal(t, []string{"merged", "up_to_date"}, listField(results, "status"))

	clone := CloneRepository(t, GetSharedCluster(t).GetRemote(name))
	clone.RunGit("fsck", "--strict")
	require.Equal(t, "a\n2\nc\n", clone.ReadFile("list"))
	require.Equal(t, fmt.Sprint(results[0]["id"], " ", tip, " Add notes"), clone.RunGit("log", "-1", "--format=%H %P %s"))
	require.Equal(t, "Merge last into main\nMerge first into main", clone.RunGit("log", "--merges", "--format=%s"))
}

func TestConcurrentMergesAllLand(t *testing.T) {
	t.Parallel()
	const branchCount = 30
	client, name, _ := createMergeTarget(t)
	var calls sync.WaitGroup
	for index := range branchCount {
		calls.Go(func() {
			branch := fmt.Sprint("agent-", index)
			client.commitFile(name, branch, "", branch, "work")
			assert.Equal(t, "merged", client.mergeIntoMain(name, nil, branch)[0]["status"])
		})
	}
	calls.Wait()
	clone := CloneRepository(t, GetSharedCluster(t).GetRemote(name))
	require.Len(t, strings.Fields(clone.RunGit("ls-files", "agent-*")), branchCount)
	require.Equal(t, strconv.Itoa(branchCount), clone.RunGit("rev-list", "--count", "--merges", "main"))
	GetSharedCluster(t).NewWorkspace(t).RunPacklog("verify", name)
}

func TestMergeNeedsWriteAccessToTheRefAndReadAccessToTheFork(t *testing.T) {
	t.Parallel()
	client, name, _ := createMergeTarget(t)
	cluster, fork := GetSharedCluster(t), NewRepositoryName()
	client.call(http.StatusCreated, "POST /"+name+"/fork", jsonObject{"name": fork})
	client.commitFile(fork, "work", client.commitFile(fork, "work", "", "a/b", "old"), "a/b", "new")
	withToken := func(flags ...string) *apiClient {
		return client.withToken(cluster.CreateToken(t, append(flags, "--scope", "write", "--repository", name)...))
	}
	body := jsonObject{"ref": "main", "sources": []string{fork + ":work"}}
	withToken().requireError(http.StatusForbidden, "forbidden", "POST /"+name+"/merges", body)
	withToken("--repository", fork, "--ref", "agent/*").requireError(http.StatusForbidden, "forbidden", "POST /"+name+"/merges", body)
	require.Equal(t, "merged", withToken("--repository", fork, "--ref", "main").mergeIntoMain(name, nil, fork+":work")[0]["status"])

	client.sendRequest("DELETE /"+fork, "")
	cluster.NewWorkspace(t).RunPacklog("gc", fork, "--grace", "0s", "--retention", "0s")
	require.Equal(t, "new", CloneRepository(t, cluster.GetRemote(name)).ReadFile("a/b"))
	require.Equal(t, []string{"create", "push", "push"}, listField(client.get("/"+name+"/events").getItems("events"), "kind"))
}

func TestInvalidMergesAreRefused(t *testing.T) {
	t.Parallel()
	client, name, _ := createMergeTarget(t)
	main := []string{"main"}
	for _, body := range []jsonObject{
		{"sources": main}, {"ref": "main"}, {"ref": "main", "sources": []string{""}}, {"ref": "main", "sources": []string{"x:main"}},
		{"ref": "main", "sources": main, "method": "octopus"}, {"ref": "main", "sources": main, "old": ""},
		{"ref": "main", "sources": main, "message": "\x00"}, {"ref": "main", "sources": slices.Repeat(main, 1001)},
	} {
		client.requireError(http.StatusBadRequest, "invalid", "POST /"+name+"/merges", body)
	}
	for _, body := range []jsonObject{{"ref": "absent", "sources": main}, {"ref": "main", "sources": []string{"absent"}}} {
		client.requireError(http.StatusNotFound, "not_found", "POST /"+name+"/merges", body)
	}
}

func TestGitAppliesTheDiffFromTheMergeBase(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), InitRepository(t)
	source.Run("", "bash", "-ec", `
		seq 100 > text; echo x > script; echo x > becomes-link; echo x > becomes-directory; : > empty-deleted
		printf 'a\0b' > binary; printf '\0' > binary-deleted; printf x > 'no newline'
		git add .; git commit -m base; git checkout -b work
		seq 100 | sed '5d; 11s/$/\r/; 90a new' > text; chmod +x script; ln -sf text becomes-link; : > empty-added
		rm becomes-directory empty-deleted binary-deleted; mkdir becomes-directory; echo y > becomes-directory/file
		seq 9000 | gzip > binary; printf y > 'no newline'; echo z > $'é "quoted"\tname'
		git add .; git update-index --add --cacheinfo "160000,$(git rev-parse HEAD),module"; git commit -m work
		git checkout main`)
	source.CommitFile("later", "only on main")
	source.RunGit("push", "--mirror", cluster.GetRemote(name))
	client, query := newAPIClient(t, cluster), "?from=main&to=work&merge_base=true"

	paths := listField(client.listPages("/"+name+"/changes"+query+"&limit=2", "changes"), "path")
	require.Equal(t, source.RunGit("diff", "-z", "--no-renames", "--name-only", "main...work"), strings.Join(paths, "\x00")+"\x00")
	source.RunGit("read-tree", "main~")
	source.Run(client.sendRequest("GET /"+name+"/diff"+query, "").body, "git", "apply", "--cached")
	require.Equal(t, source.RunGit("rev-parse", "work^{tree}"), source.RunGit("write-tree"))
}

func TestCopiesOfAMergeGetTheAnswerToTheFirst(t *testing.T) {
	t.Parallel()
	client, name, baseID := createMergeTarget(t)
	client.commitFile(name, "work", "", "file", "work")
	sendCopy := func() httpResponse {
		return client.sendRequest("POST /"+name+"/merges", `{"ref": "main", "sources": ["work"], "old": "`+baseID+`"}`, "Idempotency-Key", "key")
	}
	var copies sync.WaitGroup
	var responses [8]httpResponse
	for index := range responses {
		copies.Go(func() { responses[index] = sendCopy() })
	}
	copies.Wait()
	tip := client.get("/" + name + "/refs/heads/main")["id"].(string)
	for _, response := range append(responses[:], sendCopy()) {
		require.Contains(t, response.body, `"status":"merged","id":"`+tip)
	}
	client.call(http.StatusOK, "POST /"+name+"/refs", jsonObject{"updates": []jsonObject{{"ref": "main", "old": tip, "new": baseID}}})
	require.Equal(t, http.StatusGatewayTimeout, sendCopy().status)
	require.Equal(t, baseID, client.get("/" + name + "/refs/heads/main")["id"])
}
