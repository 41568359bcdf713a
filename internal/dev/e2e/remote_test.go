package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type outcomes = map[string]string

func TestRemoteFetchCreatesARepositoryAndIsIncremental(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"sha1", "sha256"} {
		source := startUpstream(t, "--initial-branch=trunk", "--object-format="+format)
		client := startSyncClient(t, source.url)
		require.Empty(t, client.runTransfer("fetch", source.newBody()))
		large := generateRandomBytes(200_000)
		source.commitAndPush("large", large)
		source.work.RunGit("tag", "--annotate", "--message=Release", "v1")
		source.work.RunGit("push", "origin", "v1", "trunk:main")

		require.Equal(t, outcomes{"trunk": "updated", "main": "updated", "refs/tags/v1": "updated"}, client.runTransfer("fetch", source.newBody()))
		require.Equal(t, "trunk", CloneRepository(t, client.remote).RunGit("branch", "--show-current"))

		source.sentSize.Store(0)
		source.commitAndPush("large", large+"appended")
		body := source.newBody()
		body["url"] = source.url + "/"
		require.Equal(t, outcomes{"trunk": "updated", "main": "up_to_date", "refs/tags/v1": "up_to_date"}, client.runTransfer("fetch", body))
		require.Less(t, source.sentSize.Load(), int64(5000))
		require.Equal(t, source.bare.ListRefs("."), CloneRepository(t, client.remote, "--mirror").ListRefs("."))
	}
}

func TestRemoteFetchDecidesEachRef(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	source.commitAndPush("file", "first")
	source.commitAndPush("file", "second")
	source.work.RunGit("push", "origin", "main:rewritten", "main:kept", "main:gone", "main:refs/tags/v1")
	client.runTransfer("fetch", source.newBody())
	client.call(http.StatusOK, "PATCH /"+client.name, jsonObject{"protect": []string{"kept"}})
	client.cluster.NewWorkspace(t).RunPacklog("repo", "set-rule", client.name, "checked", "--require-check=ci")
	source.commitAndPush("file", "third")
	source.work.RunGit("checkout", "-b", "rewritten", "main~2")
	source.commitAndPush("file", "other")
	source.work.RunGit("push", "--force", "origin", "rewritten:kept", "main:checked", "main:refs/tags/v1", ":gone")

	for range 2 { // In the second fetch, main has the commit of the tag.
		results := client.runTransfer("fetch", source.newBody("refs/heads/*", "tags/*", "absent"))
		delete(results, "main")
		require.Equal(t, outcomes{
			"rewritten": "non_fast_forward", "kept": "non_fast_forward", "refs/tags/v1": "non_fast_forward", "checked": "protected", "absent": "not_found",
		}, results)
	}
	body := source.newBody("+refs/*", "HEAD:refs/upstream/default")
	body["prune"] = true
	require.Equal(t, outcomes{
		"main": "up_to_date", "rewritten": "updated", "kept": "protected", "refs/tags/v1": "updated", "checked": "protected", "gone": "updated",
		"refs/upstream/default": "updated",
	}, client.runTransfer("fetch", body))
	require.NotContains(t, CloneRepository(t, client.remote, "--mirror").ListRefs("."), "refs/heads/gone")

	client.requireTransferError(http.StatusBadRequest, "invalid refspec", "fetch", source.newBody("a:*"))
	client.requireTransferError(http.StatusBadRequest, "map both", "fetch", source.newBody("main:a", "kept:a"))
	client.requireTransferError(http.StatusBadRequest, "refspecs", "push", source.newBody())
	client.call(http.StatusOK, "POST /"+client.name+"/rename", jsonObject{"name": client.name + "-new"})
	client.requireTransferError(http.StatusNotFound, "renamed to", "fetch", source.newBody())
}

func TestRemoteFetchObeysTokenLimits(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	source.commitAndPush("README", "first")
	client.withTokenFlags("--scope", "read").requireTransferError(http.StatusForbidden, "scope write", "fetch", source.newBody())
	client.withTokenFlags("--scope", "write", "--deny-create").requireTransferError(http.StatusForbidden, "deny-create", "fetch", source.newBody())
	client.runTransfer("fetch", source.newBody())
	source.commitAndPush("ci/workflow", generateRandomBytes(5000))

	for _, limit := range [][]string{{"--max-blob-size", "1000"}, {"--max-push-size", "1000"}, {"--deny-path", "ci"}, {"--max-refs", "1"}} {
		limited := client.withTokenFlags(append([]string{"--scope", "write"}, limit...)...)
		limited.requireTransferError(http.StatusForbidden, limit[0][2:], "fetch", source.newBody("main", "main:other"))
	}
	limited := client.withTokenFlags("--scope", "write", "--ref", "refs/upstream/*")
	require.Equal(t, outcomes{"main": "forbidden", "refs/upstream/main": "updated"}, limited.runTransfer("fetch", source.newBody("main", "*:refs/upstream/*")))
}

func TestRemotePushDecidesEachRef(t *testing.T) {
	t.Parallel()
	target := startUpstream(t)
	client := startSyncClient(t, target.url)
	local := pushInitialCommit(t, client.remote)
	local.RunGit("tag", "--annotate", "--message=Release", "v1")
	local.RunGit("push", client.remote, "v1", "main:gone", "main:diverged")
	require.Equal(t, outcomes{"main": "updated", "gone": "updated", "diverged": "updated", "refs/tags/v1": "updated"}, client.runTransfer("push", target.newBody("refs/*")))
	require.Equal(t, local.ListRefs(client.remote), target.bare.ListRefs("."))

	target.work.RunGit("checkout", "-b", "diverged")
	target.commitAndPush("file", "unrelated")
	local.CommitFile("file", "second")
	local.RunGit("push", client.remote, "main")
	hook := "#!/bin/sh\ntest $1 != refs/heads/refused\n"
	require.NoError(t, os.WriteFile(filepath.Join(target.bare.Directory, "hooks/update"), []byte(hook), 0o700))
	require.Equal(t, outcomes{"main": "updated", "diverged": "non_fast_forward", "gone": "updated", "refused": "remote_rejected", "refs/tags/v1": "up_to_date"},
		client.runTransfer("push", target.newBody("main", "diverged", ":gone", "main:refused", "tags/v1")))
	require.Equal(t, outcomes{"diverged": "updated"}, client.runTransfer("push", target.newBody("+diverged")))
	require.Equal(t, outcomes{"diverged": "updated"}, client.runTransfer("push", target.newBody(":diverged")))
	require.Len(t, target.bare.ListRefs("."), 2)
	target.bare.RunGit("fsck", "--full")
}

// Neither side has the value of any ref of the other, so only a negotiation finds the common history.
func TestTransfersAreIncrementalAfterBothSidesHaveMoved(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	source.commitAndPush("large", generateRandomBytes(300_000))
	for _, operation := range []string{"fetch", "push"} {
		client.name = NewRepositoryName()
		client.runTransfer("fetch", source.newBody("main"))
		local := CloneRepository(t, client.cluster.GetRemote(client.name))
		var stream strings.Builder
		for index := range 100 {
			fmt.Fprintf(&stream, "commit refs/heads/local\ncommitter Test <test@example.com> now\ndata <<END\n%d\nEND\n", index)
			if index == 0 {
				stream.WriteString("from refs/heads/main^0\n")
			}
		}
		local.Run(stream.String(), "git", "fast-import", "--quiet", "--date-format=now")
		local.RunGit("push", "origin", "local:main")
		source.commitAndPush("file", operation)
		source.sentSize.Store(0)
		source.receivedSize.Store(0)
		require.Equal(t, outcomes{"copy": "updated"}, client.runTransfer(operation, source.newBody("main:copy")))
		require.Less(t, source.sentSize.Load()+source.receivedSize.Load(), int64(50_000), operation)
	}
	source.bare.RunGit("fsck", "--full")
}

func TestTransfersWithAnotherPacklogIncludeLFSObjects(t *testing.T) {
	t.Parallel()
	cluster, sourceName, targetName := GetSharedCluster(t), NewRepositoryName(), NewRepositoryName()
	client, work := startSyncClient(t, cluster.URL), InitRepository(t)
	newBody := func(name string) jsonObject {
		return jsonObject{"url": cluster.GetRemote(name), "refspecs": []string{"main"}}
	}
	var contents []string
	for round := range 2 {
		for range 2 { // The second commit replaces the first object.
			contents = append(contents, generateRandomBytes(2000))
			require.Equal(t, http.StatusOK, sendLFSRequest(t, http.MethodPut, cluster.URL, cluster.Token, sourceName, contents[len(contents)-1]).status)
			commitLFSPointer(work, "model.bin", contents[len(contents)-1])
		}
		work.RunGit("push", cluster.GetRemote(sourceName), "main")
		if round == 1 {
			client.withTokenFlags("--scope", "write", "--max-lfs-object-size", "1000").requireTransferError(http.StatusForbidden, "max-lfs-object-size", "fetch", newBody(sourceName))
		}
		require.Equal(t, outcomes{"main": "updated"}, client.runTransfer("fetch", newBody(sourceName)))
		require.Equal(t, outcomes{"main": "updated"}, client.runTransfer("push", newBody(targetName)))
	}
	importedName := NewRepositoryName()
	imported := cluster.NewWorkspace(t).TryPacklog("repo", "import", importedName, cluster.GetRemote(sourceName), "--allowed-remote-host", getHostOfURL(cluster.URL))
	require.Zero(t, imported.ExitCode, imported.Stderr)
	require.NotContains(t, imported.Stderr+imported.Stdout+client.server.ReadLog(), cluster.Token)
	require.NotContains(t, imported.Stderr, "warning")
	for _, name := range []string{client.name, targetName, importedName} {
		require.Equal(t, work.ListRefs("."), CloneRepository(t, cluster.GetRemote(name), "--mirror").ListRefs("."))
		for _, content := range contents {
			require.Equal(t, content, sendLFSRequest(t, http.MethodGet, cluster.URL, cluster.Token, name, content).body)
		}
	}
}

func TestRemoteFetchWithoutLFSObjectsIsRejectedLikeAPush(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	commitLFSPointer(source.work, "model.bin", "content that no server has")
	source.work.RunGit("push", "origin", "main")
	body := source.newBody()
	client.requireTransferError(http.StatusBadRequest, "missing Git LFS objects", "fetch", body)
	body["push_options"] = []string{"allow-missing-lfs-objects"}
	require.Equal(t, outcomes{"main": "updated"}, client.runTransfer("fetch", body))
}

func TestRemoteHostsAndCredentialsAreConfined(t *testing.T) {
	t.Parallel()
	const content = "the content of a Git LFS object"
	var deniedRequestCount, leakCount atomic.Int64
	source := startUpstream(t)
	deniedURL := startLoopbackServer(t, func(http.ResponseWriter, *http.Request) { deniedRequestCount.Add(1) })
	storageURL := startLoopbackServer(t, func(response http.ResponseWriter, request *http.Request) {
		if strings.Contains(fmt.Sprint(request.Header), "upstream-secret") {
			leakCount.Add(1)
		}
		_, _ = response.Write([]byte(content))
	})
	client := startSyncClient(t, source.url, storageURL)
	commitLFSPointer(source.work, "model.bin", content)
	source.work.RunGit("push", "origin", "main")

	newAPIClient(t, client.cluster).requireError(http.StatusForbidden, "forbidden", "POST /"+client.name+"/fetch", source.newBody())
	for _, operation := range []string{"fetch", "push"} {
		client.requireTransferError(http.StatusForbidden, "--allowed-remote-host", operation, jsonObject{"url": deniedURL, "refspecs": []string{"main"}})
	}
	client.requireTransferError(http.StatusFailedDependency, "status 401", "fetch", jsonObject{"url": source.url})

	// setUpstream redirects the advertisement to redirectURL, and offers the Git LFS object at downloadURL.
	setUpstream := func(redirectURL, downloadURL string) {
		source.setIntercept(func(response http.ResponseWriter, request *http.Request) bool {
			switch oid, _ := formatLFSPointer(content); {
			case request.URL.Path == "/moved/info/refs":
				http.Redirect(response, request, redirectURL+"/info/refs?"+request.URL.RawQuery, http.StatusFound)
			case request.URL.Path == "/download":
				http.Redirect(response, request, storageURL, http.StatusTemporaryRedirect)
			case strings.HasSuffix(request.URL.Path, "/objects/batch"):
				action := jsonObject{"href": downloadURL, "header": jsonObject{"Authorization": request.Header.Get("Authorization")}}
				_ = json.NewEncoder(response).Encode(jsonObject{"objects": []jsonObject{{"oid": oid, "actions": jsonObject{"download": action}}}})
			default:
				return false
			}
			return true
		})
	}
	movedBody := source.newBody()
	movedBody["url"] = strings.Replace(source.url, "app.git", "moved", 1)
	setUpstream(deniedURL, "")
	client.requireTransferError(http.StatusForbidden, "--allowed-remote-host", "fetch", movedBody)
	setUpstream(storageURL, "")
	client.requireTransferError(http.StatusFailedDependency, "not that of a repository", "fetch", movedBody)
	setUpstream(source.url, deniedURL)
	client.requireTransferError(http.StatusForbidden, "--allowed-remote-host", "fetch", movedBody)
	for _, downloadURL := range []string{storageURL, strings.Replace(source.url, "app.git", "download", 1)} {
		client.name = NewRepositoryName()
		setUpstream(source.url, downloadURL)
		require.Equal(t, outcomes{"main": "updated"}, client.runTransfer("fetch", movedBody))
	}
	require.Zero(t, deniedRequestCount.Load())
	require.Zero(t, leakCount.Load())

	source.setIntercept(func(response http.ResponseWriter, request *http.Request) bool {
		line := "ERR invalid credential " + request.Header.Get("Authorization")
		response.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
		_, _ = fmt.Fprintf(response, "%04x%s", len(line)+4, line)
		return true
	})
	client.requireTransferError(http.StatusFailedDependency, "invalid credential Bearer [redacted]", "fetch", source.newBody())
	client.server.WaitForLogLine("[redacted]")
	require.NotContains(t, client.server.ReadLog()+client.cluster.NewWorkspace(t).RunPacklog("log", client.name, "--json"), "upstream-secret")
}

// abandonTransfer closes its connection while source handles the request with the pack, and lets that continue once the instance has logged
// the disconnection. The result counts such requests.
func (c syncClient) abandonTransfer(source *upstream, operation string, body jsonObject) *atomic.Int64 {
	ctx, closeConnection := context.WithCancel(c.t.Context())
	defer closeConnection()
	requestCount, isClosed := new(atomic.Int64), make(chan struct{})
	defer close(isClosed)
	source.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		path := map[string]string{"fetch": "/git-upload-pack", "push": "/git-receive-pack"}[operation]
		if strings.HasSuffix(request.URL.Path, path) && requestCount.Add(1) == 1 {
			closeConnection()
			<-isClosed
		}
		return false
	})
	encoded, _ := json.Marshal(body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.baseURL+"/repositories/"+c.name+"/"+operation, strings.NewReader(string(encoded)))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	_, err = http.DefaultClient.Do(request) //nolint:bodyclose // It has no response.
	require.ErrorIs(c.t, err, context.Canceled)
	c.server.WaitForLogLine(c.name + "/" + operation + `","status":499`)
	return requestCount
}

func TestTransferContinuesAfterItsConnectionCloses(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	first, second := startSyncClient(t, source.url), startSyncClient(t, source.url)
	source.commitAndPush("file", "content")
	for _, operation := range []string{"fetch", "push"} {
		first.name = NewRepositoryName()
		if second.name = first.name; operation == "push" {
			source.work.RunGit("push", first.cluster.GetRemote(first.name), "main")
		}
		requestCount := first.abandonTransfer(source, operation, source.newBody("main:"+operation))
		require.Equal(t, outcomes{operation: "up_to_date"}, second.runTransfer(operation, source.newBody("main:"+operation)))
		require.EqualValues(t, 1, requestCount.Load())
	}
}

func TestFailureOfAnAbandonedFetchReachesOnlyTokensWithItsLimits(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	first, second := startSyncClient(t, source.url), startSyncClient(t, source.url)
	second.name = first.name
	source.commitAndPush("file", generateRandomBytes(5000))
	limitFlags := []string{"--scope", "write", "--max-blob-size", "1000"}
	first.withTokenFlags(limitFlags...).abandonTransfer(source, "fetch", source.newBody())
	second.withTokenFlags(limitFlags...).requireTransferError(http.StatusForbidden, "an earlier copy of this request failed", "fetch", source.newBody())

	second.withTokenFlags(limitFlags...).abandonTransfer(source, "fetch", source.newBody())
	require.Equal(t, outcomes{"main": "updated"}, second.withTokenFlags("--scope", "write").runTransfer("fetch", source.newBody()))
}

func TestRepetitionOfAPartlyRejectedPushSendsLaterCommits(t *testing.T) {
	t.Parallel()
	target := startUpstream(t)
	client := startSyncClient(t, target.url)
	local := pushInitialCommit(t, client.remote)
	hook := "#!/bin/sh\necho $1 >> updates\ntest $1 != refs/heads/refused\n"
	require.NoError(t, os.WriteFile(filepath.Join(target.bare.Directory, "hooks/update"), []byte(hook), 0o700))
	local.RunGit("push", client.remote, "main:refused")
	client.abandonTransfer(target, "push", target.newBody("main", "refused"))

	tip := local.CommitFile("file", "later")
	local.RunGit("push", client.remote, "main")
	require.Equal(t, outcomes{"main": "updated", "refused": "remote_rejected"}, client.runTransfer("push", target.newBody("main", "refused")))
	require.Equal(t, tip, target.bare.RunGit("rev-parse", "main"))
	require.Equal(t, 1, strings.Count(target.bare.ReadFile("updates"), "refused"), "the rejected update is sent once")
}

func TestPushThatAConcurrentCopyHasAppliedIsUpToDate(t *testing.T) {
	t.Parallel()
	target := startUpstream(t)
	client := startSyncClient(t, target.url)
	local := pushInitialCommit(t, client.remote)
	target.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost {
			local.TryGit("push", target.bare.Directory, "main")
		}
		return false
	})
	require.Equal(t, outcomes{"main": "up_to_date"}, client.runTransfer("push", target.newBody("main")))
}

func TestRefusalOfLFSDownloadsFailsOnlyAFetchThatNeedsThem(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	source.setIntercept(func(response http.ResponseWriter, request *http.Request) bool {
		isBatch := strings.HasSuffix(request.URL.Path, "/objects/batch")
		if isBatch {
			response.WriteHeader(http.StatusForbidden)
		}
		return isBatch
	})
	_, pointer := formatLFSPointer("a pointer without filter=lfs")
	source.commitAndPush("fixture.txt", pointer)
	body := source.newBody()
	require.Equal(t, outcomes{"main": "updated"}, client.runTransfer("fetch", body))

	commitLFSPointer(source.work, "model.bin", "content")
	source.work.RunGit("push", "origin", "main")
	client.requireTransferError(http.StatusFailedDependency, "status 403", "fetch", body)
	body["push_options"] = []string{"allow-missing-lfs-objects"}
	require.Equal(t, outcomes{"main": "updated"}, client.runTransfer("fetch", body))
}

func TestInvalidContentFromTheRemoteHasStatus424(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	client := startSyncClient(t, source.url)
	oid, _ := formatLFSPointer("content")
	commitLFSPointer(source.work, "model.bin", "content")
	source.work.RunGit("push", "origin", "main")
	for expectedMessage, responseByPath := range map[string]map[string]string{
		"invalid pack": {"/app.git/git-upload-pack": "0008NAK\n0009\x01PACK0000"},
		"invalid Git LFS object": {
			"/app.git/info/lfs/objects/batch": fmt.Sprintf(`{"objects": [{"oid": %q, "actions": {"download": {"href": "%s/download"}}}]}`, oid, source.url),
			"/app.git/download":               "damaged",
		},
	} {
		source.setIntercept(func(response http.ResponseWriter, request *http.Request) bool {
			text, found := responseByPath[request.URL.Path]
			if found {
				_, _ = fmt.Fprint(response, text)
			}
			return found
		})
		client.requireTransferError(http.StatusFailedDependency, expectedMessage, "fetch", source.newBody())
	}
}

func TestImportFromAURLFollowsTheSource(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), startUpstream(t, "--initial-branch=trunk")
	operator := cluster.NewWorkspace(t)
	operator.WriteFile("authorization", upstreamAuthorization+"\r\n")
	source.commitAndPush("large", generateRandomBytes(100_000))
	source.work.RunGit("push", "origin", "trunk:main", "trunk:refs/pull/1/head", "trunk:gone")
	arguments := []string{"repo", "import", name, source.url, "--authorization-file", "authorization"}
	requireFailure(t, operator.TryPacklog(arguments...), "--allowed-remote-host")
	arguments = append(arguments, "--allowed-remote-host", getHostOfURL(source.url))

	for round, change := range []func(){func() {}, func() { source.commitAndPush("file", "second") }, func() { source.work.RunGit("push", "origin", ":gone") }} {
		change()
		source.sentSize.Store(0)
		operator.RunPacklog(arguments...)
		require.Equal(t, round == 0, source.sentSize.Load() > 5000)
		mirror := CloneRepository(t, cluster.GetRemote(name), "--mirror")
		require.Equal(t, source.bare.ListRefs("."), mirror.ListRefs("."))
		require.Equal(t, "trunk", mirror.RunGit("branch", "--show-current"))
	}
}

func TestRepetitionOnAnotherInstanceAppliesTheFetchOnce(t *testing.T) {
	t.Parallel()
	source := startUpstream(t)
	first, second := startSyncClient(t, source.url), startSyncClient(t, source.url)
	second.name = first.name
	source.commitAndPush("file", "content")
	source.work.RunGit("push", "origin", "main:other")
	var requestCount atomic.Int64
	repeated := make(chan httpResponse, 1)
	source.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost && requestCount.Add(1) == 1 {
			body, _ := json.Marshal(source.newBody())
			repeated <- second.sendRequest("POST /"+second.name+"/fetch", string(body))
		}
		return false
	})
	require.Equal(t, outcomes{"main": "up_to_date", "other": "up_to_date"}, first.runTransfer("fetch", source.newBody()))
	require.Equal(t, 2, strings.Count((<-repeated).body, `"updated"`))
	require.EqualValues(t, 1, first.get("/" + first.name)["slot"])
}

func TestReadOnlyNamespaceAllowsARemotePushButNoDownload(t *testing.T) {
	t.Parallel()
	cluster, other := GetSharedCluster(t), startUpstream(t)
	namespace := strings.ReplaceAll(NewRepositoryName(), "/", "-")
	pushInitialCommit(t, cluster.GetRemote(namespace+"/app"))
	cluster.NewWorkspace(t).RunPacklog("namespace", "set", namespace, "--read-only")
	client := startSyncClient(t, other.url)
	client.name = namespace + "/app"
	other.commitAndPush("large", generateRandomBytes(100_000))

	client.requireTransferError(http.StatusForbidden, "read-only", "fetch", other.newBody("main:copy"))
	require.Less(t, other.sentSize.Load(), int64(5000))
	require.Equal(t, outcomes{"copy": "updated"}, client.runTransfer("push", other.newBody("main:copy")))
}
