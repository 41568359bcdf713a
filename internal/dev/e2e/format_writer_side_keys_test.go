package e2e

import (
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/exitcode"
)

// writeErasedSourceOfAFork leaves the key that names the log of a purged fork in another namespace.
func (w *fixtureWriter) writeErasedSourceOfAFork() {
	const namespace, name, fork = "erased-source", "erased-source/app", "other-tenant/purged-fork"
	w.pushNewRepository(name)
	delete(w.expected.Refs, name)
	w.operator.RunPacklog("repo", "fork", name, fork)
	w.operator.RunPacklog("namespace", "purge", "other-tenant", "--yes", "--no-wait")
	w.operator.RunPacklog("namespace", "purge", namespace, "--yes", "--no-wait")
	requireExitCode(w.t, exitcode.Conflict, w.operator.TryPacklog("namespace", "erase-logs", namespace, "--yes"))
}

// writeLimitedWrites leaves rate tickets, a push with a ref quota, and an annotated tag with the check of its commit.
func (w *fixtureWriter) writeLimitedWrites() {
	const name = "fixture/limited"
	source := w.pushNewRepository(name, name)
	commitID := source.RunGit("rev-parse", "main")
	w.operator.RunPacklog("repo", "set-rule", name, "refs/tags/*", "--require-check=ci")
	source.RunGit("update-ref", "refs/checks/"+commitID+"/ci", commitID)
	w.pushMirror(source, name)
	source.RunGit("tag", "--annotate", "--message=Release", "v1")
	w.pushMirror(source, name)

	token := w.cluster.CreateToken(w.t, "--repository", name, "--scope=write", "--ref=agent/*", "--max-refs=2", "--max-writes-per-minute=60")
	source.RunGit("checkout", "-b", "agent/task")
	source.CommitFile("task", "content")
	source.RunGit("push", FormatRemote(w.cluster.URL, token, name), "agent/task")
	w.expected.Refs[name] = source.ListRefs(".")
}

// writeKeyedMerges leaves the keys of a merge that deletes its source, of one from a fork, of one that changes nothing, and of a revert.
func (w *fixtureWriter) writeKeyedMerges() {
	const name, fork = "fixture/landed", "fixture/landed-fork"
	w.pushNewRepository(name, name)
	w.operator.RunPacklog("repo", "fork", name, fork)
	client := newAPIClient(w.t, w.cluster)
	client.commitFile(name, "topic", "", "topic", "content")
	client.commitFile(fork, "contribution", "", "contribution", "content")
	for key, body := range map[string]string{
		"local": `{"ref": "main", "sources": ["topic"], "delete_sources": true}`,
		"fork":  `{"ref": "main", "sources": ["` + fork + `:contribution"], "method": "squash"}`,
	} {
		response := client.sendRequest("POST /"+name+"/merges", body, "Idempotency-Key", key)
		require.Equal(w.t, http.StatusOK, response.status, response.body)
	}
	for _, body := range []string{`{"ref": "main", "sources": ["main"]}`, `{"ref": "main", "sources": ["main"], "method": "revert"}`} {
		response := client.sendRequest("POST /"+name+"/merges", body, "Idempotency-Key", "later")
		require.Equal(w.t, http.StatusOK, response.status, response.body)
	}
	for _, merged := range []string{name, fork} {
		w.expected.Refs[merged] = CloneRepository(w.t, w.cluster.GetRemote(merged), "--mirror").ListRefs(".")
	}
	require.NotContains(w.t, w.expected.Refs[name], "refs/heads/topic")
}
