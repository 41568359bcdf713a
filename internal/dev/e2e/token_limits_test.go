package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// limitedAgent is a workspace with a pushed repository, and a token with limits for every repository.
type limitedAgent struct {
	*Workspace
	name, remote, ownerRemote string
	api, owner                *apiClient
}

func newLimitedAgent(t *testing.T, tokenFlags ...string) limitedAgent {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	token := cluster.CreateToken(t, append([]string{"--repository", "*", "--scope", "write", "--subject", name}, tokenFlags...)...)
	owner := newAPIClient(t, cluster)
	return limitedAgent{workspace, name, FormatRemote(cluster.URL, token, name), cluster.GetRemote(name), owner.withToken(token), owner}
}

func (a limitedAgent) requireRestricted(route string, body jsonObject, expectedPattern string) {
	a.api.t.Helper()
	response := a.api.call(http.StatusForbidden, "POST /"+a.name+route, body)
	assert.Equal(a.api.t, "restricted", response["code"])
	assert.Regexp(a.api.t, expectedPattern, response["message"])
}

func (a limitedAgent) createFork() string {
	fork := NewRepositoryName()
	a.owner.call(http.StatusCreated, "POST /"+a.name+"/fork", jsonObject{"name": fork})
	return fork
}

func describeBranchCommit(branch, path, content string) jsonObject {
	return jsonObject{"ref": branch, "old": "", "parents": []string{"main"}, "message": "Write", "changes": []jsonObject{{"path": path, "content": content}}}
}

func describeMerge(branch, source string) jsonObject {
	return jsonObject{"ref": branch, "sources": []string{source}}
}

func TestTokenLimitsTheSizeOfNewBlobs(t *testing.T) {
	agent, atLimit := newLimitedAgent(t, "--max-blob-size", "5000"), strings.Repeat("text\n", 1000)
	agent.CommitFile("data/file", atLimit)
	agent.RunGit("push", agent.remote, "main")
	agent.CommitFile("data/file", atLimit+"x") // It arrives as a delta.
	requireFailure(t, agent.TryGit("push", agent.remote, "main"), `at "data/file" has 5001 bytes, and at most 5000 are allowed`)
	const expected = `max-blob-size: blob \w+ at "a/b" has 5001 bytes`
	agent.requireRestricted("/commits", describeBranchCommit("large", "a/b", atLimit+"y"), expected)
	fork := agent.createFork()
	agent.owner.call(http.StatusCreated, "POST /"+fork+"/commits", describeBranchCommit("large", "a/b", atLimit+"y"))
	agent.requireRestricted("/merges", describeMerge("main", fork+":large"), expected)

	agent.RunGit("push", agent.ownerRemote, "main")
	agent.CommitFile("data/file", atLimit[5:]) // Its delta base exceeds the limit, and is not new.
	agent.RunGit("push", agent.remote, "main")
}

func TestTokenLimitsThePackSize(t *testing.T) {
	agent := newLimitedAgent(t, "--max-push-size", "10000")
	agent.CommitFile("small", generateRandomBytes(9000))
	agent.RunGit("push", agent.remote, "main")
	agent.CommitFile("large", generateRandomBytes(20000)[10000:])
	requireFailure(t, agent.TryGit("push", agent.remote, "main"), "max-push-size: the pack of the new objects has 10")
}

func TestTokenLimitsTheCountOfItsRefs(t *testing.T) {
	agent := newLimitedAgent(t, "--max-refs", "2", "--ref", "agent/*", "--ref", "agent/a*")
	agent.RunGit("push", agent.remote, "main:agent/a")
	requireFailure(t, agent.TryGit("push", agent.remote, "main:agent/b", "main:agent/c"), "max-refs")
	agent.RunGit("push", agent.remote, "main:agent/b")
	agent.requireRestricted("/refs", jsonObject{"updates": []jsonObject{{"ref": "agent/c", "old": "", "new": agent.RunGit("rev-parse", "HEAD")}}}, "max-refs")
	agent.CommitFile("file", "second")
	agent.RunGit("push", agent.remote, "main:agent/a", ":agent/b", "main:agent/c")
}

func TestConcurrentWritesShareTheRefLimit(t *testing.T) {
	agent := newLimitedAgent(t, "--max-refs", "3", "--ref", "agent/*")
	var writes sync.WaitGroup
	statuses := make([]int, 12)
	for index := range statuses {
		body := fmt.Sprintf(`{"ref": "agent/%d", "old": "", "message": "%[1]d"}`, index)
		writes.Go(func() { statuses[index] = agent.api.sendRequest("POST /"+agent.name+"/commits", body).status })
	}
	writes.Wait()
	assert.ElementsMatch(t, append(slices.Repeat([]int{http.StatusCreated}, 3), slices.Repeat([]int{http.StatusForbidden}, 9)...), statuses)
	assert.Equal(t, 3, strings.Count(agent.RunGit("ls-remote", agent.remote), "refs/heads/agent/"))
	GetSharedCluster(t).NewWorkspace(t).RunPacklog("verify", agent.name)
}

func TestTokenMayNotCreateRepositories(t *testing.T) {
	agent, absent := newLimitedAgent(t, "--deny-create"), NewRepositoryName()
	agent.RunGit("push", agent.remote, "main:other")
	requireFailure(t, agent.TryGit("push", strings.Replace(agent.remote, agent.name, absent, 1), "main"), "deny-create")
	agent.requireRestricted("/fork", jsonObject{"name": absent}, "deny-create")
	agent.api.requireError(http.StatusForbidden, "restricted", "POST ", jsonObject{"name": absent})
	batch := sendHTTPRequest(t, "POST", GetSharedCluster(t).URL+"/"+absent+"/info/lfs/objects/batch", agent.api.token, `{"operation":"upload"}`)
	assert.Contains(t, batch.body, "deny-create")
	agent.owner.requireError(http.StatusNotFound, "not_found", "GET /"+absent, nil)
}

func TestTokenLimitsTheSizeOfLFSObjects(t *testing.T) {
	agent, workspace := newLimitedAgent(t, "--max-blob-size", "1000"), initLFSRepository(t, generateRandomBytes(1000))
	workspace.RunGit("remote", "add", "origin", agent.remote)
	workspace.RunGit("push", "origin", "main:lfs")
	workspace.CommitFile("model.bin", generateRandomBytes(1001))
	result := workspace.TryGit("push", "origin", "main:lfs")
	require.NotZero(t, result.ExitCode)
	assert.Contains(t, result.Stdout+result.Stderr, "max-blob-size: Git LFS object")
	token := GetSharedCluster(t).CreateToken(t, "--repository", "*", "--scope", "write", "--max-blob-size", "1000", "--max-lfs-object-size", "1001")
	workspace.RunGit("remote", "set-url", "origin", strings.Replace(agent.remote, agent.api.token, token, 1))
	workspace.RunGit("push", "origin", "main:lfs")
}

func TestPushesAndAPIWritesShareOneRate(t *testing.T) {
	agent, instanceURL := newLimitedAgent(t, "--max-writes-per-minute", "1"), GetSharedCluster(t).InstanceURLs[0]
	remote := FormatRemote(instanceURL, agent.api.token, agent.name)
	agent.api.baseURL = instanceURL + "/api/v1"
	agent.RunGit("push", remote, "main:first")
	requireFailure(t, agent.TryGit("push", remote, "main:second"), "max-writes-per-minute")
	response := agent.api.sendRequest("POST /"+agent.name+"/refs", "{}")
	assert.Equal(t, http.StatusTooManyRequests, response.status)
	assert.NotEmpty(t, response.header.Get("Retry-After"))
	upload := sendHTTPRequest(t, "PUT", instanceURL+"/"+agent.name+"/info/lfs/objects/"+strings.Repeat("0", 64), agent.api.token, "")
	assert.Equal(t, http.StatusTooManyRequests, upload.status)
	agent.api.get("/" + agent.name)
}

const (
	workflowPath      = ".github/workflows/ci.yml"
	workflowRejection = `deny-path: "` + workflowPath + `" matches ".github/workflows"`
)

func TestTokenMayNotChangeDeniedPaths(t *testing.T) {
	agent := newLimitedAgent(t, "--deny-path", ".github/workflows")
	agent.CommitFile(".github/README", "allowed")
	agent.RunGit("push", agent.remote, "main", "main:agent")
	agent.requireRestricted("/commits", describeBranchCommit("api", workflowPath, "1"), workflowRejection)
	fork := agent.createFork()
	agent.owner.call(http.StatusCreated, "POST /"+fork+"/commits", describeBranchCommit("denied", workflowPath, "1"))
	agent.requireRestricted("/merges", describeMerge("agent", fork+":denied"), workflowRejection)

	agent.CommitFile(workflowPath, "1")
	requireFailure(t, agent.TryGit("push", agent.remote, "main:new"), workflowRejection)
	agent.RunGit("revert", "--no-edit", "HEAD")
	requireFailure(t, agent.TryGit("push", agent.remote, "main"), workflowRejection)

	// A commit that the repository already has is not a way around the limit.
	agent.RunGit("push", agent.ownerRemote, "main~:refs/heads/unreviewed")
	for _, branch := range []string{"main", "agent"} {
		requireFailure(t, agent.TryGit("push", agent.remote, "main~:"+branch), workflowRejection)
		agent.requireRestricted("/merges", describeMerge(branch, "unreviewed"), workflowRejection)
	}
	agent.owner.call(http.StatusCreated, "POST /"+fork+"/commits", describeBranchCommit("allowed", "other", "1"))
	assert.Equal(t, "merged", agent.api.mergeIntoMain(agent.name, nil, fork+":allowed")[0]["status"])
}

func TestNewRefTakesDeniedPathsOnlyFromATrustedBranch(t *testing.T) {
	agent := newLimitedAgent(t, "--deny-path", ".github/workflows")
	agent.CommitFile(workflowPath, "1")
	agent.RunGit("push", agent.ownerRemote, "main:refs/heads/release/1")
	agent.RunGit("tag", "--message=Stored", "annotated")
	agent.CommitFile("feature", "1")
	refspecs := []string{"main~:refs/heads/stored", "main:refs/heads/child", "main:refs/tags/light", "annotated"}
	for _, refspec := range refspecs {
		requireFailure(t, agent.TryGit("push", agent.remote, refspec), workflowRejection)
	}
	agent.RunGit("push", agent.remote, "main~:refs/checks/id/ci", "main^{tree}:refs/tags/new-tree", "main~^{tree}:refs/tags/stored-tree")
	agent.owner.call(http.StatusOK, "PATCH /"+agent.name, jsonObject{"protect": []string{"release/*"}})
	agent.RunGit(append([]string{"push", agent.remote}, refspecs...)...)
	for _, branch := range []string{"main", "refs/heads/release/2"} {
		requireFailure(t, agent.TryGit("push", agent.remote, "main:"+branch), workflowRejection)
	}
}

func TestMergeDoesNotFollowARenameIntoADeniedPath(t *testing.T) {
	agent := newLimitedAgent(t, "--deny-path", "*.yml")
	agent.CommitFile("draft", "1")
	agent.RunGit("switch", "-c", "topic")
	agent.CommitFile("draft", "2")
	agent.RunGit("push", agent.remote, "topic")
	agent.RunGit("switch", "main")
	agent.RunGit("mv", "draft", "ci.yml")
	agent.RunGit("commit", "--message=Rename")
	agent.RunGit("push", agent.ownerRemote, "main")
	for _, method := range []string{"merge", "squash", "rebase"} {
		result := agent.api.mergeIntoMain(agent.name, jsonObject{"method": method}, "topic")[0]
		assert.Equal(t, []any{"ci.yml"}, result["paths"], method)
		assert.Contains(t, result["reason"], "deny-path", method)
	}
	assert.Equal(t, "merged", agent.owner.mergeIntoMain(agent.name, nil, "topic")[0]["status"])
}

func TestBranchTakesDeniedPathsFromTheDefaultBranch(t *testing.T) {
	agent := newLimitedAgent(t, "--deny-path", ".github/workflows")
	agent.RunGit("switch", "-c", "topic")
	agent.CommitFile("feature", "1")
	agent.RunGit("push", agent.remote, "topic", "topic:merged", "topic:rebased", "topic:api")
	agent.RunGit("switch", "main")
	agent.CommitFile(workflowPath, "1")
	agent.CommitFile(workflowPath, "2")
	agent.RunGit("push", agent.ownerRemote, "main")
	requireFailure(t, agent.TryGit("push", agent.remote, "+main~:main"), workflowRejection)

	agent.RunGit("switch", "-c", "merged", "topic")
	agent.RunGit("merge", "--no-edit", "main~")
	agent.RunGit("branch", "discarding")
	agent.RunGit("merge", "--no-edit", "main")
	agent.RunGit("switch", "discarding")
	agent.RunGit("merge", "--no-edit", "--strategy=ours", "main")
	requireFailure(t, agent.TryGit("push", agent.remote, "discarding"), workflowRejection)
	agent.RunGit("switch", "-c", "rebased", "topic")
	agent.RunGit("rebase", "main")
	agent.RunGit("push", agent.remote, "merged", "+rebased")
	agent.api.call(http.StatusOK, "POST /"+agent.name+"/merges", describeMerge("api", "main"))
	assert.Equal(t, []string{"merged", "merged"}, listField(agent.api.mergeIntoMain(agent.name, nil, "topic", "merged"), "status"))
}

func TestTokenMayMergeIntoARefButNotPushToIt(t *testing.T) {
	agent := newLimitedAgent(t, "--ref", "agent/*", "--merge-ref", "main")
	oldID := agent.RunGit("rev-parse", "HEAD")
	agent.CommitFile("file", "second")
	agent.RunGit("push", agent.remote, "main:agent/a", "main:agent/b")
	requireFailure(t, agent.TryGit("push", agent.remote, "main"), "may update refs/heads/main only by a merge")
	update := jsonObject{"updates": []jsonObject{{"ref": "main", "old": oldID, "new": agent.RunGit("rev-parse", "HEAD")}}}
	agent.api.requireError(http.StatusForbidden, "forbidden", "POST /"+agent.name+"/refs", update)
	assert.Equal(t, "merged", agent.api.mergeIntoMain(agent.name, jsonObject{"delete_sources": true}, "agent/a")[0]["status"])

	mergeOnly := GetSharedCluster(t).CreateToken(t, "--repository", "*", "--scope", "write", "--merge-ref", "main")
	agent.api.withToken(mergeOnly).mergeIntoMain(agent.name, nil, "agent/b")
	agent.api.withToken(mergeOnly).requireError(http.StatusForbidden, "forbidden", "POST /"+agent.name+"/merges", describeMerge("agent/b", "main"))
	requireFailure(t, agent.TryGit("push", strings.Replace(agent.remote, agent.api.token, mergeOnly, 1), "main:other"), "only by a merge")
}

func TestSSHKeyHasLimits(t *testing.T) {
	t.Parallel()
	cluster, fixture := GetSharedCluster(t), newSSHFixture(t)
	name, workspace := pushNewRepository(t, cluster)
	fixture.files.WriteFile("authorized_keys", `repositories="*",max-push-size="10kB",deny-paths="*.pem,.env",deny-create `+fixture.generateKey("agent"))
	server := fixture.startServer(t, cluster, "--max-object-size", "50000")
	push := func(name string) Result {
		return fixture.useKey(workspace, "agent").TryGit("push", formatSSHRemote(server, name), "main")
	}
	requireFailure(t, push(NewRepositoryName()), "deny-create")
	workspace.CommitFile("a/key.pem", "")
	requireFailure(t, push(name), `deny-path: "a/key.pem"`)
	workspace.CommitFile("a/text", strings.Repeat("x", 50001))
	requireFailure(t, push(name), `at "a/text" has 50001 bytes`)
	workspace.CommitFile("a/random", generateRandomBytes(10001))
	requireFailure(t, push(name), "max-push-size")
}

func TestPreviousReleaseRefusesATokenWithLimits(t *testing.T) {
	f := startMixedFleet(t, "0.3.0")
	for flag, claim := range map[string]string{"--deny-create": "limits", "--merge-ref=main": "merge_refs"} {
		token := f.cluster.CreateToken(t, "--repository", "*", "--scope", "write", flag)
		requireFailure(t, f.TryGit("push", FormatRemote(f.oldServer.URL, token, f.name), "main:other"), `unsupported claim "`+claim)
	}
}

func TestConfiguredServerLimitIsNotATokenLimit(t *testing.T) {
	t.Parallel()
	operator := GetSharedCluster(t).NewWorkspace(t).WithEnv("PACKLOG_MAX_PUSH_SIZE=1GiB", "PACKLOG_MAX_LFS_OBJECT_SIZE=1GiB")
	operator.RunPacklog("token", "create", "--repository", "*")
	requireFailure(t, operator.TryRun("", GetBinary(t), "token", "create", "--repository", "*", "--max-push-size", "1GiB"), "limits require scope write")
}

func TestTokenLimitsTheLFSObjectsThatAMergeCopies(t *testing.T) {
	SkipUnlessInstalled(t, "git-lfs")
	agent := newLimitedAgent(t, "--max-lfs-object-size", "1000")
	fork := agent.createFork()
	agent.RunGit("lfs", "install")
	agent.RunGit("remote", "add", "fork", GetSharedCluster(t).GetRemote(fork))
	agent.CommitFile(".gitattributes", "*.bin filter=lfs -text\n")
	allowed := agent.CommitFile("a.bin", generateRandomBytes(1000))
	agent.CommitFile("b.bin", generateRandomBytes(1001))
	agent.RunGit("push", "fork", "main")
	agent.api.mergeIntoMain(agent.name, nil, fork+":"+allowed)
	agent.requireRestricted("/merges", describeMerge("main", fork+":main"), `max-lfs-object-size: Git LFS object \w+ has 1001 bytes`)
}
