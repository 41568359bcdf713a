package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPICreatesConfiguresAndProtects(t *testing.T) {
	t.Parallel()
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	client, remote := newAPIClient(t, cluster), cluster.GetRemote(name)
	client.requireError(http.StatusNotFound, "not_found", "GET /"+name, nil)
	created := client.call(http.StatusCreated, "POST ", jsonObject{"name": strings.ToUpper(name) + ".git", "default_branch": "trunk", "object_format": "sha256"})
	require.Equal(t, created, client.get("/"+name+"/"))
	client.requireError(http.StatusConflict, "already_exists", "POST ", jsonObject{"name": name})

	first := client.commitFile(name, "trunk", "", "file", "1")
	second := client.commitFile(name, "trunk", first, "file", "2")
	configured := client.call(http.StatusOK, "PATCH /"+name, jsonObject{"protect": []string{"trunk", "refs/tags/*"}})
	require.Equal(t, []any{"refs/heads/trunk", "refs/tags/*"}, configured["protected_refs"])

	clone := CloneRepository(t, remote)
	require.Equal(t, second, clone.RunGit("rev-parse", "trunk"))
	clone.RunGit("push", "origin", first+":refs/tags/v1")
	requireFailure(t, clone.TryGit("push", "--force", "origin", first+":trunk"), "only fast-forward")
	requireFailure(t, clone.TryGit("push", "--force", "origin", second+":refs/tags/v1"), "only fast-forward")
	requireFailure(t, clone.TryGit("push", "origin", ":v1"), "cannot be deleted")
	clone.CommitFile("file", "3")
	clone.CommitFile("file", "4")
	clone.RunGit("push", "origin", "trunk:staging")
	clone.RunGit("push", "origin", "trunk") // The pack is empty, so the proof needs the stored history.

	client.call(http.StatusOK, "PATCH /"+name, jsonObject{"unprotect": []string{"trunk"}, "default_branch": "staging"})
	clone.RunGit("push", "--force", "origin", first+":trunk")
	require.Equal(t, "staging", CloneRepository(t, remote).RunGit("branch", "--show-current"))
}

func TestForkCopiesOnlyTheSelectedRefs(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	template, source := pushNewRepository(t, cluster)
	source.RunGit("push", cluster.GetRemote(template), "HEAD:refs/heads/agent/1", "HEAD:refs/tags/v1")
	apiFork, commandFork, client := NewRepositoryName(), NewRepositoryName(), newAPIClient(t, cluster)
	for _, refs := range []any{[]string{}, []string{"mian"}, []string{""}, "main"} {
		client.call(http.StatusBadRequest, "POST /"+template+"/fork", jsonObject{"name": apiFork, "refs": refs})
	}
	client.call(http.StatusCreated, "POST /"+template+"/fork", jsonObject{"name": apiFork, "refs": []string{"main", "tags/*"}})
	require.Equal(t, "refs/remotes/origin/main\nrefs/tags/v1",
		CloneRepository(t, cluster.GetRemote(apiFork)).RunGit("for-each-ref", "--format=%(refname)", "refs/remotes/origin/[a-z]*", "refs/remotes/origin/agent", "refs/tags"))
	cluster.NewWorkspace(t).RunPacklog("repo", "fork", template, commandFork, "--refs", "agent/*")
	require.Equal(t, "agent/1", CloneRepository(t, cluster.GetRemote(commandFork)).RunGit("branch", "--show-current"))
}

func TestGitUsesAForkWithARefFile(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	template, source := pushNewRepository(t, cluster)
	arguments := []string{"push", "--quiet", cluster.GetRemote(template)}
	for index := range 1100 {
		arguments = append(arguments, fmt.Sprint("HEAD:refs/heads/agent/", index))
	}
	source.RunGit(arguments...)
	fork := NewRepositoryName()
	newAPIClient(t, cluster).call(http.StatusCreated, "POST /"+template+"/fork", jsonObject{"name": fork})
	require.Equal(t, source.RunGit("ls-remote", cluster.GetRemote(template)), source.RunGit("ls-remote", cluster.GetRemote(fork)))

	clone := CloneRepository(t, cluster.GetRemote(fork))
	clone.CommitFile("work", "1")
	for _, name := range []string{fork, template} {
		clone.RunGit("push", cluster.GetRemote(name), "HEAD:agent/7", ":agent/8", "HEAD:refs/heads/new")
	}
	require.Equal(t, source.RunGit("ls-remote", cluster.GetRemote(template)), source.RunGit("-c", "protocol.version=0", "ls-remote", cluster.GetRemote(fork)))
	cluster.NewWorkspace(t).RunPacklog("verify", fork)
}

func TestAPIForkOutlivesItsSource(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	template, source := pushNewRepository(t, cluster)
	fork, secondFork, client := NewRepositoryName(), NewRepositoryName(), newAPIClient(t, cluster)
	require.Equal(t, template, client.call(http.StatusCreated, "POST /"+template+"/fork", jsonObject{"name": fork})["forked_from"])
	client.requireError(http.StatusConflict, "already_exists", "POST /"+template+"/fork", jsonObject{"name": fork})
	client.requireError(http.StatusNotFound, "not_found", "POST /"+secondFork+"/fork", jsonObject{"name": NewRepositoryName()})

	tip := client.commitFile(fork, "main", source.RunGit("rev-parse", "HEAD"), "file", "only in the fork")
	client.requireError(http.StatusNotFound, "not_found", "GET /"+template+"/commits/"+tip, nil)
	client.call(http.StatusCreated, "POST /"+fork+"/fork", jsonObject{"name": secondFork})
	for _, name := range []string{template, fork} {
		client.call(http.StatusOK, "DELETE /"+name, nil)
		requireIncompletePurge(t, cluster.NewWorkspace(t), name, secondFork)
	}
	coldRemote := FormatRemote(cluster.StartServer(t).URL, cluster.Token, secondFork)
	require.Equal(t, tip, CloneRepository(t, coldRemote).RunGit("rev-parse", "HEAD"))
	client.requireError(http.StatusNotFound, "not_found", "POST /"+template+"/restore", nil)
}

func TestAPIRenameRedirectsWithoutGrantingAccess(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	oldName, source := pushNewRepository(t, cluster)
	newName, client := NewRepositoryName(), newAPIClient(t, cluster)
	oldToken := cluster.CreateToken(t, "--scope", "admin", "--repository", oldName)
	client.withToken(oldToken).requireError(http.StatusForbidden, "forbidden", "POST /"+oldName+"/rename", jsonObject{"name": newName})
	for range 2 {
		require.Equal(t, oldName, client.call(http.StatusOK, "POST /"+oldName+"/rename", jsonObject{"name": newName})["renamed_from"])
	}
	source.CommitFile("file", "after the rename")
	source.RunGit("push", cluster.GetRemote(oldName), "main")
	require.Equal(t, source.RunGit("rev-parse", "HEAD"), client.get("/" + newName + "/refs/heads/main")["id"])

	oldRemote := FormatRemote(cluster.URL, oldToken, oldName)
	requireFailure(t, source.TryGit("-c", "protocol.version=0", "ls-remote", oldRemote), "403")
	// In protocol v2, an instance that has not seen the rename reports it in place of the redirect.
	listing := source.TryGit("ls-remote", oldRemote)
	require.Regexp(t, "403|was renamed", listing.Stderr)
	require.Empty(t, listing.Stdout)
	client.withToken(oldToken).requireError(http.StatusConflict, "renamed", "GET /"+oldName+"/raw?path=name", nil)
	client.withToken(oldToken).requireError(http.StatusNotFound, "not_found", "POST /"+oldName+"/restore", nil)
	client.withToken(oldToken).call(http.StatusOK, "DELETE /"+oldName, nil)
	CloneRepository(t, cluster.GetRemote(newName))
}

func TestFetchFollowsRenamesThatTheInstanceHasNotSeen(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	oldName, source := pushNewRepository(t, cluster)
	oldToken := cluster.CreateToken(t, "--repository", oldName)
	authorizedRemote, unauthorizedRemote := cluster.GetInstanceRemote(0, oldName), FormatRemote(cluster.InstanceURLs[1], oldToken, oldName)
	clone := CloneRepository(t, authorizedRemote)
	source.RunGit("ls-remote", unauthorizedRemote)

	middleName, newName := NewRepositoryName(), NewRepositoryName()
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", oldName, middleName)
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", middleName, newName)
	tip := source.CommitFile("file", "after the renames")
	source.RunGit("push", cluster.GetRemote(newName), "main")

	clone.RunGit("-c", "protocol.version=2", "pull")
	require.Equal(t, tip, clone.RunGit("rev-parse", "HEAD"))
	listing := source.TryGit("-c", "protocol.version=2", "ls-remote", unauthorizedRemote)
	require.NotZero(t, listing.ExitCode)
	require.Empty(t, listing.Stdout)
}

func TestAPIRestoresRefsAndRepositories(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	client, remote, first := newAPIClient(t, cluster), cluster.GetRemote(name), source.RunGit("rev-parse", "HEAD")
	firstSlot := client.get("/" + name)["slot"]
	second := source.CommitFile("file", "work")
	source.RunGit("push", remote, "main", "main:topic")
	secondSlot := client.get("/" + name)["slot"]
	source.RunGit("push", "--force", remote, first+":main", ":topic")

	for _, branch := range []string{"main", "topic"} {
		require.Equal(t, second, client.call(http.StatusOK, "POST /"+name+"/restore-ref", jsonObject{"ref": branch, "slot": secondSlot})["new"])
	}
	client.requireError(http.StatusNotFound, "not_found", "POST /"+name+"/restore-ref", jsonObject{"ref": "topic", "slot": firstSlot})
	client.requireError(http.StatusBadRequest, "invalid", "POST /"+name+"/restore-ref", jsonObject{"ref": "main", "slot": 1 << 40})
	client.requireError(http.StatusConflict, "already_exists", "POST /"+name+"/restore", nil)

	beforeDeletion := source.ListRefs(remote)
	client.call(http.StatusOK, "DELETE /"+name, nil)
	require.NotZero(t, source.TryGit("ls-remote", remote).ExitCode)
	client.call(http.StatusOK, "POST /"+name+"/restore", nil)
	require.Equal(t, beforeDeletion, source.ListRefs(remote))

	client.call(http.StatusOK, "DELETE /"+name, nil)
	client.call(http.StatusOK, "POST /"+name+"/restore", jsonObject{"slot": firstSlot})
	require.Equal(t, first, CloneRepository(t, remote).RunGit("rev-parse", "HEAD"))
}

func TestAPIListsOnlyWhatTheTokenMayRead(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	client, prefix := newAPIClient(t, cluster), strings.ReplaceAll(NewRepositoryName(), "/", "-")+"."
	var names []string
	for _, suffix := range []string{"a-b/x", "a/x-y", "a/x", "a/x0", "b/deleted", "b/x"} {
		names = append(names, prefix+suffix)
		client.call(http.StatusCreated, "POST ", jsonObject{"name": prefix + suffix})
	}
	client.call(http.StatusOK, "DELETE /"+names[4], nil)
	for limit := 1; limit <= 3; limit++ {
		listed := client.listPages(fmt.Sprintf("?limit=%d&prefix=%s", limit, strings.ToUpper(prefix)), "repositories")
		require.Equal(t, []string{names[0], names[1], names[2], names[3], names[5]}, listField(listed, "name"))
	}
	limited := client.withToken(cluster.CreateToken(t, "--repository", names[2], "--repository", prefix+"b/*"))
	require.Equal(t, []string{names[2], names[5]}, listField(limited.listPages("?limit=1", "repositories"), "name"))
	require.Empty(t, limited.listPages("?prefix=other", "repositories"))
}

func TestAPIRefusesWrongTokensOnEveryRoute(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	client, before := newAPIClient(t, cluster), source.ListRefs(cluster.GetRemote(name))
	otherRepository := client.withToken(cluster.CreateToken(t, "--scope", "admin", "--repository", name+"x"))
	reader := client.withToken(cluster.CreateToken(t, "--repository", "*", "--scope", "read"))
	toPath := strings.NewReplacer("/repositories", "", "{namespace}/{name}", name, "{namespace}", "e2e", "{ref}", "heads/main", "{revision}", "main")
	for template, item := range client.description.Paths.Map() {
		for method := range item.Operations() {
			request, body := method+" "+toPath.Replace(template), jsonObject{"name": NewRepositoryName()}
			client.withToken("").requireError(http.StatusUnauthorized, "unauthenticated", request, body)
			client.withToken(cluster.Token+"x").requireError(http.StatusUnauthorized, "unauthenticated", request, body)
			if strings.Contains(template, "/admission/") { // No access token is a credential there, not even an administrator's.
				for _, holder := range []*apiClient{client, reader, otherRepository} {
					holder.requireError(http.StatusUnauthorized, "unauthenticated", request, body)
				}
			} else if request != "GET " {
				otherRepository.requireError(http.StatusForbidden, "forbidden", request, body)
			}
			if method != http.MethodGet {
				reader.requireError(http.StatusForbidden, "forbidden", request, body)
			}
		}
	}
	agent := client.withToken(cluster.CreateToken(t, "--repository", "*", "--scope", "write", "--ref", "refs/heads/agent/*"))
	for request, body := range map[string]jsonObject{
		"DELETE /" + name:                nil,
		"PATCH /" + name:                 {"unprotect": []string{"main"}},
		"POST /" + name + "/fork":        {"name": NewRepositoryName()},
		"POST /" + name + "/restore-ref": {"ref": "main", "slot": 1},
		"POST /" + name + "/refs":        {"updates": []jsonObject{{"ref": "other", "old": "", "new": before["HEAD"]}}},
		"POST /" + name + "/commits":     {"ref": "other", "old": "", "message": "message"},
	} {
		agent.requireError(http.StatusForbidden, "forbidden", request, body)
	}
	require.Equal(t, http.StatusForbidden, client.sendRequest("DELETE /"+name, "", "Sec-Fetch-Site", "cross-site").status)
	require.Equal(t, before, source.ListRefs(cluster.GetRemote(name)))
	agent.commitFile(name, "agent/task", "", "file", "allowed")
}

func TestRepoCommands(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	shell, name := cluster.NewWorkspace(t), NewRepositoryName()+"-cli"
	require.Contains(t, shell.RunPacklog("repo", "create", strings.ToUpper(name)+".git", "--default-branch", "main"), "name            "+name)
	source := InitRepository(t)
	first := source.CommitFile("file", "1")
	source.RunGit("push", cluster.GetRemote(name), "main")
	var shown struct{ Slot json.Number }
	require.NoError(t, json.Unmarshal([]byte(shell.RunPacklog("repo", "show", name, "--json")), &shown))
	source.CommitFile("file", "2")
	source.RunGit("push", cluster.GetRemote(name), "main")

	restoreMain := []string{"repo", "restore", name, "--ref", "main", "--slot", shown.Slot.String()}
	shell.RunPacklog("repo", "protect", name, "main")
	require.Equal(t, 4, shell.TryPacklog(restoreMain...).ExitCode)
	shell.RunPacklog("repo", "protect", name, "main", "--remove")
	require.Contains(t, shell.RunPacklog(restoreMain...), "refs/heads/main is at "+first)

	shell.RunPacklog("repo", "fork", name, name+"-fork")
	shell.RunPacklog("repo", "rename", name+"-fork", name+"-renamed")
	shell.RunPacklog("repo", "delete", name, "--yes")
	require.Equal(t, name+"-renamed", shell.RunPacklog("repo", "list", name))
	for arguments, expectedExitCode := range map[string]int{
		"show " + name: 3, "create " + name + "-renamed": 4, "delete " + name + "-renamed": 2, "show a/b/c": 2,
		"list a/b/c": 2, "set-default-branch " + name + "-renamed a..b": 2,
	} {
		require.Equal(t, expectedExitCode, shell.TryPacklog(strings.Fields("repo "+arguments)...).ExitCode, arguments)
	}
	shell.RunPacklog("repo", "restore", name)
	require.Equal(t, first, CloneRepository(t, cluster.GetRemote(name)).RunGit("rev-parse", "HEAD"))
}

func TestAPIResolvesShortNamesAndRefusesAmbiguousInput(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	client, tip := newAPIClient(t, cluster), source.RunGit("rev-parse", "HEAD")
	newUpdate := func(ref string) jsonObject {
		return jsonObject{"updates": []jsonObject{{"ref": ref, "old": "", "new": tip}}}
	}
	client.call(http.StatusOK, "POST /"+name+"/refs", newUpdate("tags/v1"))
	for _, prefix := range []string{"tags", "tags/"} {
		require.Equal(t, []string{"refs/tags/v1"}, listField(client.get("/"+name+"/refs?prefix="+prefix).getItems("refs"), "name"))
	}
	require.Equal(t, []any{"refs/tags/*"}, client.call(http.StatusOK, "PATCH /"+name, jsonObject{"protect": []string{"tags/*"}})["protected_refs"])
	require.Equal(t, "refs/heads/main", client.get("/" + name + "/refs/HEAD")["name"])

	client.requireError(http.StatusBadRequest, "invalid", "POST /"+name+"/refs", newUpdate("HEAD"))
	client.requireError(http.StatusBadRequest, "invalid", "POST /"+name+"/commits", jsonObject{"ref": "HEAD", "old": "", "message": "m"})
	client.requireError(http.StatusBadRequest, "invalid", "POST /"+name+"/commits", jsonObject{"ref": "new", "old": "", "message": "m", "parents": []string{""}})
	client.requireError(http.StatusBadRequest, "invalid", "PATCH /"+name, jsonObject{"protect": []string{"HEAD"}})
	client.requireError(http.StatusBadRequest, "invalid", "PATCH /"+name, jsonObject{"default_branch": "HEAD"})
	client.requireError(http.StatusBadRequest, "invalid", "POST ", jsonObject{"name": NewRepositoryName(), "default_branch": "HEAD"})
	requireFailure(t, cluster.NewWorkspace(t).TryPacklog("repo", "set-default-branch", name, ""), "the branch is empty")
	for path, expectedMessage := range map[string]string{
		"/commits?ref=topic":  `unknown query parameter "ref": expected revision`,
		"/tree?path=a&path=b": `"path" is repeated`,
		"/raw":                `missing query parameter "path"`,
	} {
		require.Contains(t, client.call(http.StatusBadRequest, "GET /"+name+path, nil)["message"], expectedMessage)
	}
	mismatch := client.call(http.StatusBadRequest, "POST /"+name+"/restore-ref", jsonObject{"ref": "main", "slot": "1"})
	require.Contains(t, mismatch["message"], `field "slot" is a JSON string, expected a non-negative integer`)
	require.Equal(t, http.StatusOK, sendHTTPRequest(t, "GET", cluster.InstanceURLs[0]+"/readyz/", "", "").status)
}

func TestRefLimitedTokenCannotChooseTheDefaultBranchByARestore(t *testing.T) {
	t.Parallel()
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	client := newAPIClient(t, cluster)
	agent := client.withToken(cluster.CreateToken(t, "--repository", name, "--scope", "write", "--ref", "agent/*"))
	client.call(http.StatusCreated, "POST ", jsonObject{"name": name})
	first := agent.commitFile(name, "agent/work", "", "file", "1")
	slot := client.get("/" + name + "/refs")["slot"]
	agent.commitFile(name, "agent/work", first, "file", "2")
	agent.call(http.StatusOK, "POST /"+name+"/restore-ref", jsonObject{"ref": "agent/work", "slot": slot})
	require.Equal(t, "main", client.get("/" + name)["default_branch"])
}

func TestAPIMergeReportsAMissingRepository(t *testing.T) {
	t.Parallel()
	cluster, missing := GetSharedCluster(t), NewRepositoryName()
	name, _ := pushNewRepository(t, cluster)
	client := newAPIClient(t, cluster)
	client.requireError(http.StatusNotFound, "not_found", "POST /"+missing+"/merges", jsonObject{"ref": "main", "sources": []string{"work"}})
	client.requireError(http.StatusNotFound, "not_found", "POST /"+name+"/merges", jsonObject{"ref": "main", "sources": []string{missing + ":work"}})
	client.call(http.StatusOK, "POST /"+name+"/rename", jsonObject{"name": missing})
	client.requireError(http.StatusConflict, "renamed", "POST /"+name+"/merges", jsonObject{"ref": "main", "sources": []string{"work"}})
}
