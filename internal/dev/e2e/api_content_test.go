package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAPIReadsAgreeWithGit(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), InitRepository(t)
	var commits []string
	for index, path := range []string{"a.txt", "a/b/c", "a-b", "a/b/c", "docs/page.html", "a/z", "a/b/c", "é ü"} {
		date := fmt.Sprintf("GIT_COMMITTER_DATE=%d +0530", 1700000000+index)
		commits = append(commits, source.WithEnv(date).CommitFile(path, fmt.Sprintf("<script>%d</script>", index)))
	}
	source.Run("", "ln", "-s", "a.txt", "link")
	source.Run("", "chmod", "+x", "a/z")
	source.RunGit("rm", "a-b")
	source.RunGit("add", ".")
	source.RunGit("commit", "-m", "Change modes")
	source.RunGit("tag", "-a", "-m", "tag", "v1", commits[2])
	source.RunGit("config", "core.quotePath", "false")
	source.RunGit("branch", "agent/1")
	source.RunGit("push", "--mirror", cluster.GetRemote(name))
	client := newAPIClient(t, cluster)

	for _, test := range []struct{ path, list, field, gitArguments string }{
		{"/refs?", "refs", "name", "for-each-ref --format=%(refname)"},
		{"/refs?prefix=refs/heads/", "refs", "id", "for-each-ref --format=%(objectname) refs/heads/"},
		{"/commits?", "commits", "id", "rev-list main"},
		{"/commits?revision=v1", "commits", "id", "rev-list v1"},
		{"/commits?path=a/b/", "commits", "id", "rev-list main -- a/b"},
		{"/tree?", "entries", "path", "ls-tree --name-only main"},
		{"/tree?path=/a/&revision=agent/1", "entries", "mode", "ls-tree --format=%(objectmode) main a/"},
		{"/tree?recursive=true", "entries", "path", "ls-tree -r --name-only main"},
		{"/tree?recursive&path=a", "entries", "path", "ls-tree -r --name-only main a/"},
		{"/changes?", "changes", "path", "diff --no-renames --name-only main~1 main"},
		{"/changes?from=v1&to=main", "changes", "path", "diff --no-renames --name-only v1 main"},
	} {
		actual := listField(client.listPages("/"+name+test.path+"&limit=1", test.list), test.field)
		require.Equal(t, source.RunGit(strings.Fields(test.gitArguments)...), strings.Join(actual, "\n"), test.path)
	}
	require.Equal(t, []string{"deleted", "modified", "added"}, listField(client.get("/"+name+"/changes").getItems("changes"), "status"))
	require.Equal(t, commits[2], client.get("/" + name + "/refs/tags/v1")["peeled"])
	require.Equal(t, "2023-11-15T03:43:22+05:30", client.get("/"+name+"/commits/v1").getValue("committer", "time"))

	raw := client.sendRequest("GET /"+name+"/raw?path=docs/page.html", "")
	require.Equal(t, "<script>4</script>", raw.body)
	require.Equal(t, "application/octet-stream", raw.header.Get("Content-Type"))
	require.Equal(t, "nosniff", raw.header.Get("X-Content-Type-Options"))

	extracted := InitRepository(t)
	extracted.Run(client.sendRequest("GET /"+name+"/archive?prefix=top/", "").body, "tar", "-xz", "--strip-components=1")
	extracted.RunGit("add", ".")
	require.Equal(t, source.RunGit("rev-parse", "main^{tree}"), extracted.RunGit("write-tree"))

	etags := map[string]string{}
	for _, path := range []string{"/refs", "/commits", "/tree", "/raw?path=a.txt", "/archive", "/changes"} {
		etags[path] = client.sendRequest("GET /"+name+path, "").header.Get("ETag")
		require.Equal(t, http.StatusNotModified, client.sendRequest("GET /"+name+path, "", "If-None-Match", etags[path]).status, path)
	}
	client.commitFile(name, "main", source.RunGit("rev-parse", "main"), "a.txt", "changed")
	for path, etag := range etags {
		require.Equal(t, http.StatusOK, client.sendRequest("GET /"+name+path, "", "If-None-Match", etag).status, path)
	}
}

func TestAPICommitsAndUpdatesRefs(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), InitRepository(t)
	for _, path := range []string{"keep/file", "removed/a/b", "emptied/only", "file-to-directory", "directory-to-file/a"} {
		source.CommitFile(path, path)
	}
	source.RunGit("push", cluster.GetRemote(name), "main")
	client, base := newAPIClient(t, cluster), source.RunGit("rev-parse", "HEAD")
	body := jsonObject{"ref": "agent/1", "old": "", "message": "Edit", "author": jsonObject{"name": "Agent", "email": "agent@example.com"}, "changes": []jsonObject{
		{"path": "/new/deep/run.sh", "content": "echo", "mode": "100755"},
		{"path": "binary", "content_base64": "AP8="},
		{"path": "empty", "content": ""},
		{"path": "copy", "id": source.RunGit("rev-parse", "main:keep/file")},
		{"path": "removed", "delete": true},
		{"path": "emptied/only", "delete": true},
		{"path": "file-to-directory/a", "content": "a"}, {"path": "file-to-directory", "delete": true},
		{"path": "directory-to-file", "content": "a"}, {"path": "directory-to-file/a", "delete": true},
	}}
	tip := client.call(http.StatusCreated, "POST /"+name+"/commits", body).getValue("commit", "id").(string)
	client.requireError(http.StatusConflict, "stale", "POST /"+name+"/commits", body)

	clone := CloneRepository(t, cluster.GetRemote(name), "--branch", "agent/1")
	require.Equal(t, base+" Agent", clone.RunGit("log", "-1", "--format=%P %an"))
	require.Equal(t, "binary copy directory-to-file empty file-to-directory/a keep/file new/deep/run.sh", strings.Join(strings.Fields(clone.RunGit("ls-files")), " "))
	require.Equal(t, "\x00\xff", clone.ReadFile("binary"))
	client.commitFile(name, "agent/2", "", "file", "2")

	updates := []jsonObject{{"ref": "agent/1", "old": tip, "new": ""}, {"ref": "main", "old": tip, "new": tip}}
	require.Equal(t, "refs/heads/main", client.call(http.StatusConflict, "POST /"+name+"/refs", jsonObject{"updates": updates})["ref"])
	updates[1]["old"] = base
	client.call(http.StatusOK, "POST /"+name+"/refs", jsonObject{"updates": updates})
	client.requireError(http.StatusNotFound, "not_found", "GET /"+name+"/refs/heads/agent/1", nil)
	client.commitFile(name, "main", tip, "new/deep/run.sh", "changed")
	require.Equal(t, "100755", client.get("/" + name + "/tree?path=new/deep").getItems("entries")[0]["mode"])
}

func TestAPICommitStoresLongFilesExactly(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), InitRepository(t)
	source.CommitFile("file", "1")
	source.RunGit("push", cluster.GetRemote(name), "main")
	text, binary := strings.Repeat("\"\\<\U0001f600\n", 50_000), strings.Repeat("\x00\xff", 200_000)
	newAPIClient(t, cluster).call(http.StatusCreated, "POST /"+name+"/commits", jsonObject{"ref": "long", "old": "", "message": "Add", "changes": []jsonObject{
		{"path": "text", "content": text}, {"path": "binary", "content_base64": []byte(binary)}, {"path": "copy", "content": text}, {"path": "file", "content": "2"},
	}})
	clone := CloneRepository(t, cluster.GetRemote(name), "--branch", "long")
	for path, expected := range map[string]string{"text": text, "binary": binary, "copy": text, "file": "2"} {
		require.Equal(t, expected, clone.ReadFile(path), path)
	}
}

func TestAPICommitKeepsTheModeOfASubmodule(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), InitRepository(t)
	source.RunGit("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat("1", 40)+",library")
	source.RunGit("commit", "-m", "Add a submodule")
	source.RunGit("push", cluster.GetRemote(name), "main")
	client, target := newAPIClient(t, cluster), strings.Repeat("2", 40)
	client.call(http.StatusCreated, "POST /"+name+"/commits", jsonObject{
		"ref": "main", "old": source.RunGit("rev-parse", "main"), "message": "Update", "changes": []jsonObject{{"path": "library", "id": target}},
	})
	entry := client.get("/" + name + "/tree").getItems("entries")[0]
	require.Equal(t, []any{"160000", target}, []any{entry["mode"], entry["id"]})
}

func TestAPIRefusesBadInputAndChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	client, unknownID := newAPIClient(t, cluster), strings.Repeat("1", 40)
	before := client.get("/" + name + "/refs")["refs"]
	for _, changes := range [][]jsonObject{
		{{"path": "../escape", "content": ""}},
		{{"path": "a/.GIT/config", "content": ""}},
		{{"path": "", "content": ""}},
		{{"path": "a\x00b", "content": ""}},
		{{"path": "name/below-a-file", "content": ""}},
		{{"path": "absent", "delete": true}},
		{{"path": "a"}},
		{{"path": "a", "content": "", "delete": true}},
		{{"path": "a", "content": "", "mode": "40000"}},
		{{"path": "a", "content_base64": "?"}},
		{{"path": "a", "id": unknownID}},
		{{"path": "a", "id": source.RunGit("rev-parse", "HEAD")}},
		{{"path": "a", "content": "1"}, {"path": "./a", "content": "2"}},
		{{"path": "a", "content": ""}, {"path": "a/b", "content": ""}},
	} {
		client.requireError(http.StatusBadRequest, "invalid", "POST /"+name+"/commits", jsonObject{"ref": "new", "old": "", "message": "m", "changes": changes})
	}
	for _, test := range []struct {
		request string
		body    jsonObject
	}{
		{"POST /commits", jsonObject{"ref": "main", "message": "has no guard"}},
		{"POST /commits", jsonObject{"ref": "new", "old": "", "message": "m", "parent": "misspelled"}},
		{"POST /commits", jsonObject{"ref": "new", "old": "", "message": "m", "author": jsonObject{"name": "a\nparent x"}}},
		{"POST /commits", jsonObject{"ref": "a..b", "old": "", "message": "m"}},
		{"POST /refs", jsonObject{"updates": []jsonObject{{"ref": "new", "old": "", "new": unknownID}}}},
		{"POST /refs", jsonObject{"updates": []jsonObject{{"ref": "main", "old": source.RunGit("rev-parse", "HEAD")}}}},
		{"POST /refs", nil},
		{"POST /fork", jsonObject{"name": "../x"}},
		{"POST /rename", jsonObject{"name": name}},
		{"PATCH /", jsonObject{"protect": []string{"a b"}}},
		{"GET /refs?limit=0", nil},
		{"GET /commits?cursor=x", nil},
		{"GET /tree?path=name", nil},
		{"GET /raw", nil},
		{"GET /archive?prefix=../up", nil},
		{"GET /events?after=999999", nil},
	} {
		client.requireError(http.StatusBadRequest, "invalid", strings.Replace(test.request, " ", " /"+name, 1), test.body)
	}
	for _, path := range []string{"/commits/absent", "/commits/" + unknownID, "/raw?path=absent", "/raw?path=name/below", "/changes?from=absent"} {
		client.requireError(http.StatusNotFound, "not_found", "GET /"+name+path, nil)
	}
	require.Equal(t, http.StatusBadRequest, client.sendRequest("POST /"+name+"/refs", "{} {}").status)
	require.Equal(t, "GET, POST", client.sendRequest("PUT /"+name+"/refs", "").header.Get("Allow"))
	require.Equal(t, http.StatusNotFound, client.sendRequest("GET /"+name+"/unknown", "").status)

	client.baseURL = cluster.StartServer(t, "--max-api-request-size", "100").URL + "/api/v1"
	client.requireError(http.StatusRequestEntityTooLarge, "limit_exceeded", "POST /"+name+"/commits", jsonObject{"message": strings.Repeat("x", 100)})
	require.Equal(t, before, client.get("/" + name + "/refs")["refs"])
}

// openEventStream returns a function that reads the ID of the next event, or "" at the end of the stream.
func openEventStream(t *testing.T, serverURL, token, name, lastEventID string) func() string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, serverURL+"/api/v1/repositories/"+name+"/events/stream", nil)
	require.NoError(t, err)
	request.SetBasicAuth("user", token)
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := (&http.Client{Timeout: commandTimeout}).Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	lines := bufio.NewReader(response.Body)
	return func() (id string) {
		for {
			line, err := lines.ReadString('\n')
			if err != nil {
				require.Equal(t, io.EOF, err)
				return ""
			}
			if value, found := strings.CutPrefix(line, "id: "); found {
				id = strings.TrimSpace(value)
			} else if strings.HasPrefix(line, "data: ") {
				return id
			}
		}
	}
}

func TestAPIEventFeedIsGapFreeAndResumable(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	client, server := newAPIClient(t, cluster), cluster.StartServer(t, "--drain-delay", "0s")
	readEventID := openEventStream(t, server.URL, cluster.Token, name, "")
	streamed := []string{readEventID()}

	var pushes sync.WaitGroup
	for _, branch := range source.CreateBranches("agent-", 8) {
		pushes.Go(func() { assert.Zero(t, source.TryGit("push", cluster.GetRemote(name), branch).ExitCode) })
	}
	pushes.Wait()
	for range 3 {
		streamed = append(streamed, readEventID())
	}
	server.StartDraining()
	for id := readEventID(); id != ""; id = readEventID() {
		streamed = append(streamed, id)
	}
	require.Zero(t, server.Wait())
	readEventID = openEventStream(t, cluster.InstanceURLs[0], cluster.Token, name, streamed[len(streamed)-1])
	client.call(http.StatusOK, "DELETE /"+name, nil)
	for len(streamed) < 10 {
		streamed = append(streamed, readEventID())
	}

	var events []jsonObject
	for page := (jsonObject{"next": "", "has_more": true}); page["has_more"].(bool); {
		page = client.get(fmt.Sprintf("/%s/events?limit=3&after=%s", name, page["next"]))
		events = append(events, page.getItems("events")...)
	}
	require.Equal(t, streamed, listField(events, "id"))
	require.Equal(t, append(slices.Repeat([]string{"push"}, 9), "delete"), listField(events, "kind"))
	require.Empty(t, client.get("/" + name + "/events?after=now")["events"])

}
