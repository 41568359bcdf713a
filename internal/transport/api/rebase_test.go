package api

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatDivergedHistory gives main and topic random edits, some empty. topic may merge side branches and main.
func formatDivergedHistory(seed uint64) string {
	random, stream, count := rand.New(rand.NewPCG(seed, 0)), "", 0
	addCommit := func(branch, parents string) {
		count++
		stream += fmt.Sprintf("commit refs/heads/%s\ncommitter C%d <c@example.com> %d +0000\ndata 3\n%03[2]d\n%[4]s", branch, count, 1000+count, parents)
		if random.IntN(8) > 0 {
			stream += formatImportedFile("644", fmt.Sprint("file", random.IntN(9)), fmt.Sprintln(count))
		}
	}
	addCommit("main", "")
	addCommit("topic", "from refs/heads/main\n")
	for range random.IntN(6) {
		switch random.IntN(6) {
		case 0, 1:
			addCommit("main", "")
		case 2:
			addCommit("side", "from refs/heads/topic\n")
			addCommit("topic", "")
			addCommit("topic", "merge refs/heads/side\n")
		case 3:
			addCommit("main", "")
			addCommit("topic", "merge refs/heads/main\n")
		default:
			addCommit("topic", "")
		}
	}
	return stream
}

func (p repositoryPair) mergeTopic(fields string) mergeResult {
	response := sendRequest(p.t.Context(), p.instance, http.MethodPost, "/merges", `{"ref": "main", "sources": ["topic"], `+fields+`}`)
	require.Equal(p.t, http.StatusOK, response.Code, response.Body)
	var merged mergeResponse
	require.NoError(p.t, json.Unmarshal(response.Body.Bytes(), &merged))
	return merged.Results[0]
}

func TestRebaseEqualsGitRebase(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireRebaseEqualsGit(t, formatDivergedHistory(seed))
		})
	}
}

// Agents that run one script make commits with the same author, author time and subject.
func TestRebaseSkipsOnlyTheSameChangeOfTheSamePath(t *testing.T) {
	formatCommit := func(branch, subject, changes string) string {
		return fmt.Sprintf("commit refs/heads/%s\ncommitter C <c@example.com> 1000 +0000\ndata %d\n%s\n%s", branch, len(subject), subject, changes)
	}
	formatEdits := func(branch, path string) string {
		return formatCommit(branch, "Add "+path, formatImportedFile("644", path, "1\n")) + formatCommit(branch, "Edit", formatImportedFile("644", path, "1\n2\n"))
	}
	root := formatCommit("main", "Root", formatImportedFile("644", "root", "")) + "reset refs/heads/topic\nfrom refs/heads/main\n"
	root += formatEdits("topic", "topic.txt") + formatCommit("main", "Diverge", formatImportedFile("644", "root", "main"))
	for name, mainCommits := range map[string]string{
		"another path": formatEdits("main", "main.txt"),
		"same path":    formatEdits("main", "topic.txt"),
		"empty commit": formatCommit("main", "Add", formatImportedFile("644", "topic.txt", "1\n2\n")) + formatCommit("main", "Edit", "") +
			formatCommit("main", "Delete", "D topic.txt\n"),
	} {
		t.Run(name, func(t *testing.T) { requireRebaseEqualsGit(t, root+mainCommits) })
	}
}

func requireRebaseEqualsGit(t *testing.T, history string) {
	p, workTree := importHistory(t, history), t.TempDir()
	p.runGit("worktree", "add", "--quiet", workTree, "topic")
	p.git.Directory = workTree
	_, _, gitErr := p.git.TryRun(t, "", "-c", "user.name=C", "-c", "user.email=c@example.com", "rebase", "main")

	preview, result := p.mergeTopic(`"method": "rebase", "dry_run": true`), p.mergeTopic(`"method": "rebase"`)
	preview.ID = result.ID
	require.Equal(t, result, preview)
	if gitErr != nil {
		require.Equal(t, strings.Fields(p.runGit("diff", "--name-only", "--diff-filter=U")), result.Paths)
		require.Equal(t, p.runGit("rev-list", "main"), p.listCommits("limit=100"))
		return
	}
	var page struct {
		Commits []struct {
			Tree, Message string
			Author        struct{ Name string }
		}
	}
	require.NoError(t, json.Unmarshal(p.getResource("/commits").Body.Bytes(), &page))
	actual := ""
	for _, commit := range page.Commits {
		actual += fmt.Sprintln(commit.Tree, commit.Author.Name, commit.Message)
	}
	require.Equal(t, p.runGit("log", "--format=%T %an %s"), actual)
	require.Equal(t, "up_to_date", p.mergeTopic(`"method": "rebase"`).Status)
}
