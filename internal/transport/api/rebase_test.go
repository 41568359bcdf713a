package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

// formatDivergedHistory gives main and topic random edits, some empty. topic may merge side branches and main.
// With discardsChanges, each of its merge commits ignores the changes of its second parent.
func formatDivergedHistory(seed uint64, discardsChanges bool) string {
	random, stream, count := rand.New(rand.NewPCG(seed, 0)), "", 0
	versions := map[string][9]int{}
	addCommit := func(branch, keyword, parent string) {
		count++
		stream += fmt.Sprintf("commit refs/heads/%s\ncommitter C%d <c@example.com> %d +0000\ndata 3\n%03[2]d\n", branch, count, 1000+count)
		if parent != "" {
			stream += fmt.Sprintf("%s refs/heads/%s\n", keyword, parent)
		}
		tree := versions[branch]
		if keyword == "from" {
			tree = versions[parent]
		}
		if random.IntN(8) > 0 {
			if index := random.IntN(9); keyword != "merge" || discardsChanges {
				tree[index] = count
			}
		}
		for index := range tree {
			if keyword == "merge" && !discardsChanges {
				tree[index] = max(tree[index], versions[parent][index])
			}
			if tree[index] > 0 {
				stream += formatImportedFile("644", fmt.Sprint("file", index), fmt.Sprintln(tree[index]))
			}
		}
		versions[branch] = tree
	}
	addCommit("main", "", "")
	addCommit("topic", "from", "main")
	for range random.IntN(6) {
		switch random.IntN(6) {
		case 0, 1:
			addCommit("main", "", "")
		case 2:
			addCommit("side", "from", "topic")
			addCommit("topic", "", "")
			addCommit("topic", "merge", "side")
		case 3:
			addCommit("main", "", "")
			addCommit("topic", "merge", "main")
		default:
			addCommit("topic", "", "")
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
			requireRebaseEqualsGit(t, formatDivergedHistory(seed, false))
		})
	}
}

func TestRebaseDropsNoChangeOfAMergeCommit(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := importHistory(t, formatDivergedHistory(seed, true))
			mergedTree, _, _ := p.git.TryRun(t, "", "merge-tree", "--write-tree", "main", "topic")
			gitErr := p.rebaseWithGit()
			if gitErr != nil || p.runGit("rev-parse", "HEAD^{tree}") == mergedTree {
				p.requireRebaseResult(gitErr)
				return
			}
			result := p.mergeTopic(`"method": "rebase", "delete_sources": true`)
			require.Equal(t, "conflict", result.Status)
			require.Contains(t, result.Reason, "merge commit")
			require.False(t, result.Deleted)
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
	p := importHistory(t, history)
	gitErr := p.rebaseWithGit()
	p.requireRebaseResult(gitErr)
}

// rebaseWithGit rebases topic onto main in a work tree, in which p then runs git.
func (p *repositoryPair) rebaseWithGit() error {
	workTree := p.t.TempDir()
	p.runGit("worktree", "add", "--quiet", workTree, "topic")
	p.git.Directory = workTree
	_, _, err := p.git.TryRun(p.t, "", "-c", "user.name=C", "-c", "user.email=c@example.com", "rebase", "main")
	return err
}

// requireRebaseResult requires that the API's rebase equals that of rebaseWithGit, which returned gitErr.
func (p repositoryPair) requireRebaseResult(gitErr error) {
	t := p.t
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

// formatNumberedLines returns 20 lines, of which those in edits are replaced.
func formatNumberedLines(edits map[int]string) (text string) {
	for number := range 20 {
		text += cmp.Or(edits[number], fmt.Sprint(number)) + "\n"
	}
	return text
}

func TestRebaseSkipsTheSamePatchOfAnotherAuthor(t *testing.T) {
	formatCommit := func(branch, changes string) string {
		return fmt.Sprintf("commit refs/heads/%s\ncommitter %[1]s <c@example.com> 1000 +0000\ndata %d\n%[1]s\n%[3]s", branch, len(branch), changes)
	}
	formatText := func(edits map[int]string) string {
		return formatImportedFile("644", "a/text", formatNumberedLines(edits))
	}
	rootFiles := formatText(nil) + formatImportedFile("644", "binary", "\x00")
	root := formatCommit("main", rootFiles) + "reset refs/heads/topic\nfrom refs/heads/main\n"
	edit := formatText(map[int]string{15: "edit"})
	for name, changes := range map[string]struct{ topic, earlier, landed string }{
		"edit":              {topic: edit, landed: edit},
		"other line number": {edit, formatText(map[int]string{0: "0\nnew"}), formatText(map[int]string{0: "0\nnew", 15: "edit"})},
		"other edit":        {topic: edit, landed: formatText(map[int]string{15: "other"})},
		"other context":     {edit, formatText(map[int]string{13: "new"}), formatText(map[int]string{13: "new", 15: "edit"})},
		"larger commit":     {topic: edit, landed: edit + "D binary\n"},
		"deletion":          {topic: "D a\n", landed: "D a\n"},
		"binary":            {topic: formatImportedFile("644", "binary", "\x00\x01"), landed: formatImportedFile("644", "binary", "\x00\x01")},
		"other binary":      {topic: formatImportedFile("644", "binary", "\x00\x01"), landed: formatImportedFile("644", "binary", "\x00\x02")},
		"mode":              {topic: formatImportedFile("755", "binary", "\x00"), landed: formatImportedFile("755", "binary", "\x00")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topic := formatCommit("topic", changes.topic) + formatCommit("topic", formatImportedFile("644", "feature", "new\n"))
			revert := formatCommit("main", rootFiles)
			requireRebaseEqualsGit(t, root+topic+formatCommit("main", changes.earlier)+formatCommit("main", changes.landed)+revert)
		})
	}
}

func TestNewCommitsHaveTheDecodedAuthorOfTheirSource(t *testing.T) {
	const history = "commit refs/heads/main\ncommitter C <c@example.com> 1000 +0000\ndata 0\n" +
		"commit refs/heads/topic\ncommitter Andr\xe9 <a@example.com> 1001 +0000\nencoding ISO-8859-1\ndata 4\nCaf\xe9\nfrom refs/heads/main\nM 644 inline a\ndata 0\n" +
		"commit refs/heads/main\ncommitter C <c@example.com> 1002 +0000\ndata 0\nM 644 inline b\ndata 0\n"
	for _, fields := range []string{`"method": "rebase"`, `"method": "squash", "message": "Café"`} {
		p := importHistory(t, history)
		id, err := object.SHA1.ParseID(p.mergeTopic(fields).ID)
		require.NoError(t, err)
		_, content, err := p.instance.Open(testRepository).OpenObjects(p.instance.Sync(testRepository)).ReadObject(t.Context(), id)
		require.NoError(t, err)
		require.Regexp(t, `\nauthor André <a@example.com> [^\n]*\ncommitter [^\n]*\n\nCafé`, string(content))
	}
}

func TestRebaseKeepsTextThatIsInvalidInItsDeclaredEncoding(t *testing.T) {
	for encoding, text := range map[string]string{"GBK": "张三丰", "EUC-KR": "수정", "cp1251": "Иван", "Shift_JIS": "山田です", "ISO-2022-KR": "Kim", "UTF-16": "Even"} {
		p := importHistory(t, "commit refs/heads/main\ncommitter C <c@example.com> 1000 +0000\ndata 0\n"+
			fmt.Sprintf("commit refs/heads/topic\ncommitter %s <a@example.com> 1001 +0000\nencoding %s\ndata %d\n%[1]s\nfrom refs/heads/main\nM 644 inline a\ndata 0\n", text, encoding, len(text))+
			"commit refs/heads/main\ncommitter C <c@example.com> 1002 +0000\ndata 0\nM 644 inline b\ndata 0\n")
		id, err := object.SHA1.ParseID(p.mergeTopic(`"method": "rebase"`).ID)
		require.NoError(t, err)
		_, content, err := p.instance.Open(testRepository).OpenObjects(p.instance.Sync(testRepository)).ReadObject(t.Context(), id)
		require.NoError(t, err)
		assert.Regexp(t, `(?s)\nauthor `+text+` <a@example.com> .*\n\n`+text, string(content), encoding)
	}
}
