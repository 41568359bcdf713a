package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeMethodsAuthorsAndSourceDeletion(t *testing.T) {
	client, name, baseID := createMergeTarget(t)
	repository := "/" + name
	ids := map[string]string{}
	for _, branch := range []string{"a", "b", "c", "kept"} {
		ids[branch] = client.call(http.StatusCreated, "POST "+repository+"/commits", jsonObject{
			"ref": branch, "old": "", "message": branch, "author": jsonObject{"name": "author-" + branch, "email": branch + "@example.com"},
			"changes": []jsonObject{{"path": "file-" + branch, "content": branch}},
		}).getValue("commit", "id").(string)
	}
	client.commitFile(name, "conflicting", "", "file-a", "other")

	preview := client.mergeIntoMain(name, jsonObject{"dry_run": true, "delete_sources": true}, "a", "conflicting")
	require.Equal(t, []jsonObject{{"source": "a", "status": "merged"}, {"source": "conflicting", "status": "conflict", "paths": []any{"file-a"}}}, preview)
	require.Equal(t, baseID, client.get(repository + "/refs/heads/main")["id"])

	results := client.mergeIntoMain(name, jsonObject{"method": "fast_forward"}, "a", "b", baseID)
	require.Equal(t, []string{"merged", "conflict", "up_to_date"}, listField(results, "status"))
	main := client.get(repository + "/refs/heads/main")
	require.Equal(t, ids["a"], main["id"])
	require.NotEmpty(t, main["updated_at"])
	require.NotEmpty(t, main["updated_by"])

	client.call(http.StatusOK, "PATCH "+repository, jsonObject{"protect": []string{"kept"}})
	results = client.call(http.StatusOK, "POST "+repository+"/merges", jsonObject{
		"ref": "main", "method": "squash", "delete_sources": true,
		"sources": []any{"a", "b", jsonObject{"revision": "c", "message": "Land c", "author": jsonObject{"name": "other"}}, "kept", "conflicting"},
	}).getItems("results")
	require.Equal(t, "author-b", client.get(repository+"/commits/main~2").getValue("author", "name"))
	require.Equal(t, "other", client.get(repository+"/commits/main~1").getValue("author", "name"))
	require.Equal(t, "Land c\n", client.get(repository + "/commits/main~1")["message"])
	for index, isDeleted := range []bool{true, true, true, false, false} {
		require.Equal(t, isDeleted, results[index]["deleted"] == true, index)
	}
	require.Equal(t, []string{"refs/heads/conflicting", "refs/heads/kept", "refs/heads/main"}, listField(client.get(repository+"/refs").getItems("refs"), "name"))

	for _, body := range []jsonObject{
		{"ref": "main", "sources": []any{jsonObject{"revision": "kept", "mesage": "typo"}}},
		{"ref": "main", "sources": []any{7}},
		{"ref": "main", "sources": []any{jsonObject{"revision": "kept", "message": "\x00"}}},
		{"ref": "main", "sources": []any{jsonObject{"revision": "kept", "author": jsonObject{"name": "a\nb"}}}},
		{"ref": "main", "sources": []any{"kept"}, "method": "rebase", "message": "unused"},
	} {
		client.requireError(http.StatusBadRequest, "invalid", "POST "+repository+"/merges", body)
	}
	limited := client.withToken(GetSharedCluster(t).CreateToken(t, "--repository", name, "--scope=write", "--ref=main"))
	limited.requireError(http.StatusForbidden, "forbidden", "POST "+repository+"/merges", jsonObject{"ref": "main", "sources": []any{"conflicting"}, "delete_sources": true})
}

func TestRequiredChecksBindPushesAndMerges(t *testing.T) {
	client, name, _ := createMergeTarget(t)
	cluster := GetSharedCluster(t)
	operator, agent := cluster.NewWorkspace(t), CloneRepository(t, cluster.GetInstanceRemote(0, name))
	require.Contains(t, operator.RunPacklog("repo", "set-rule", name, "main", "--require-check=ci", "--require-check=lint"), "refs/heads/main: requires ci lint")
	passCheck := func(id, check string) {
		agent.RunGit("push", cluster.GetInstanceRemote(1, name), id+":refs/checks/"+id+"/"+check)
	}

	id := agent.CommitFile("pushed", "content")
	passCheck(id, "ci")
	requireFailure(t, agent.TryGit("push", "origin", "main"), "refs/checks/"+id+"/lint does not exist")
	passCheck(id, "lint")
	agent.RunGit("push", "origin", "main")

	for _, method := range []string{"fast_forward", "merge", "squash", "rebase"} {
		id = agent.CommitFile(method, "content")
		agent.RunGit("push", "origin", "main:topic")
		passCheck(id, "lint")
		expected := jsonObject{"source": "topic", "status": "blocked", "missing_checks": []any{"refs/checks/" + id + "/ci"}}
		require.Equal(t, expected, client.mergeIntoMain(name, jsonObject{"method": method}, "topic")[0])
		passCheck(id, "ci")
		require.Equal(t, "merged", client.mergeIntoMain(name, jsonObject{"method": method}, "topic")[0]["status"])
	}
	client.requireError(http.StatusBadRequest, "invalid", "PATCH /"+name, jsonObject{"ref_rules": []jsonObject{{"pattern": "main", "required_checks": []string{"a b"}}}})
	require.NotContains(t, operator.RunPacklog("repo", "set-rule", name, "main", "--remove"), "requires")
	agent.CommitFile("unchecked", "content")
	agent.RunGit("push", "--force", "origin", "main")
}
