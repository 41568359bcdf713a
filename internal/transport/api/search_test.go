package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatEditedHistory edits, renames and merges files of code-like lines on two branches.
func formatEditedHistory(seed uint64) string {
	random, stream := rand.New(rand.NewPCG(seed, 0)), new(strings.Builder)
	newLines := func(count int) (lines []string) {
		for range count {
			text := []string{"", "}", "if err != nil {", "return Err", fmt.Sprintf("call%d(é)", random.IntN(300)), fmt.Sprint("x := ", random.Int())}[random.IntN(6)]
			lines = append(lines, strings.Repeat("\t", min(random.IntN(3), len(text)))+text+"\n")
		}
		return lines
	}
	files := map[string][]string{"a": newLines(200), "d/b": newLines(40), "d/e/c": newLines(80), "d.bin": {"\x00return\n"}, "last": {"return"}}
	branches := map[string]map[string][]string{"main": files, "side": maps.Clone(files)}
	for index := range 40 {
		name, parents := []string{"main", "side"}[index%2], ""
		if files = branches[name]; index == 1 {
			parents = "from refs/heads/main\n"
		} else if index%8 == 6 {
			parents = "merge refs/heads/side\n"
			files["a"] = slices.Concat(files["a"][:len(files["a"])/2], branches["side"]["a"][len(branches["side"]["a"])/2:])
		}
		fmt.Fprintf(stream, "commit refs/heads/%s\ncommitter C <c@example.com> %d +0000\ndata 0\n%sdeleteall\n", name, 1000+index+random.IntN(4), parents)
		for _, path := range slices.Sorted(maps.Keys(files)) {
			if lines := files[path]; len(lines) > 9 && random.IntN(2) == 0 {
				start := random.IntN(len(lines) - 5)
				files[path] = slices.Concat(lines[:start], lines[start:start+random.IntN(4)], newLines(random.IntN(4)), lines[start+random.IntN(2)*3:])
				if oldPath := path; path != "a" && random.IntN(5) == 0 {
					path = fmt.Sprintf("d/moved %d-%d", index, len(lines))
					files[path] = files[oldPath]
					delete(files, oldPath)
				}
			}
			stream.WriteString(formatImportedFile("644", path, strings.Join(files[path], "")))
		}
		stream.WriteString(formatImportedFile("120000", "link", "return"))
	}
	return stream.String()
}

// listItems returns the elements of field on every page.
func listItems[Item any](p repositoryPair, resource, field string) (items []Item) {
	for cursor := ""; ; {
		response := p.getResource(resource + cursor)
		require.Equal(p.t, http.StatusOK, response.Code, response.Body)
		var page map[string]json.RawMessage
		var pageItems []Item
		require.NoError(p.t, json.Unmarshal(response.Body.Bytes(), &page))
		require.NoError(p.t, json.Unmarshal(page[field], &pageItems))
		if items, cursor = append(items, pageItems...), "&cursor="+strings.Trim(string(page["next_cursor"]), `"`); page["next_cursor"] == nil {
			return items
		}
	}
}

func TestSearchEqualsGitGrep(t *testing.T) {
	t.Parallel()
	p := importHistory(t, formatEditedHistory(1))
	for _, pattern := range []string{"return", "^.$", "^}$", "Err$|nil", `call[0-9]{2}\(é`, "[0-9]+7$", "(absent)?x", "absent", "ERR"} {
		for parameters, flags := range map[string]string{"limit=7": "-E", "ignore_case": "-Ei", "fixed=true": "-F"} {
			for _, path := range []string{".", "d", "a", "absent", "*a*", "d/*c", "*/e"} {
				expected, _, _ := p.git.TryRun(t, "", "grep", "-In", flags, "-e", pattern, "main", "--", path)
				actual := ""
				for _, match := range listItems[map[string]any](p, fmt.Sprintf("/grep?%s&path=%s&pattern=%s", parameters, path, url.QueryEscape(pattern)), "matches") {
					actual += fmt.Sprintf("main:%s:%v:%s\n", match["path"], match["line"], match["text"])
				}
				require.Equal(t, expected, actual, "%s %s %s", flags, pattern, path)
			}
		}
	}
	for _, query := range []string{"", "pattern=", "pattern=(", "pattern=a%0Ab", "pattern=(abc){999}", "pattern=" + strings.Repeat("a", 1001)} {
		require.Equal(t, http.StatusBadRequest, p.getResource("/grep?"+query).Code, query)
	}
}

func TestSearchFoldsCaseByUnicode(t *testing.T) {
	t.Parallel()
	p := importHistory(t, importedCommit+formatImportedFile("644", "a", "as\u212a")+formatImportedFile("644", "b", "a\u017fk"))
	require.Len(t, listItems[any](p, "/grep?pattern=ask&ignore_case", "matches"), 2)
}

func TestSearchReportsWhatItOmits(t *testing.T) {
	t.Parallel()
	p := importHistory(t, importedCommit+formatImportedFile("644", "huge", strings.Repeat("x", 16<<20+1))+
		formatImportedFile("644", "long", strings.Repeat("x", 100_000)+"y"))
	body := p.getResource("/grep?pattern=xy$").Body.String()
	require.Contains(t, body, `"text":"`+strings.Repeat("x", 1000)+`","truncated":true}],"skipped":[{"path":"huge"}]`)
}

func TestBlameEqualsGitBlame(t *testing.T) {
	t.Parallel()
	lineSyntax := regexp.MustCompile(`(?ms)^([0-9a-f]{40} \d+ \d+).*?^filename ([^\n]*)`)
	for seed := range uint64(12) {
		p := importHistory(t, formatEditedHistory(seed))
		for path := range strings.SplitSeq(strings.TrimSpace(p.runGit("ls-tree", "-r", "--name-only", "main", "a", "d/", "link")), "\n") {
			var expected, actual []string
			for _, match := range lineSyntax.FindAllStringSubmatch(p.runGit("blame", "--line-porcelain", "main", "--", path), -1) {
				expected = append(expected, match[1]+" "+match[2])
			}
			for _, lines := range []string{"last_line=20", "first_line=21"} {
				for _, origin := range listItems[map[string]any](p, "/blame?"+lines+"&path="+url.QueryEscape(path), "ranges") {
					for index := 0.0; index < origin["line_count"].(float64); index++ {
						actual = append(actual, fmt.Sprint(origin["commit"], " ", origin["original_line"].(float64)+index, origin["line"].(float64)+index, " ", origin["path"]))
					}
				}
			}
			require.Equal(t, expected, actual, "seed %d, %s", seed, path)
		}
		require.Equal(t, http.StatusBadRequest, p.getResource("/blame?path=d.bin").Code)
	}
}

func TestChangesEqualGitDiffWithRenamesAndLineCounts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		p := importHistory(t, formatEditedHistory(seed))
		for _, from := range []string{"main~1", "main~6", "main~19", "side"} {
			for _, path := range []string{".", "d", "a", "d/e", "d/mo*"} {
				for parameter, flag := range map[string]string{"true": "--find-renames", "false": "--no-renames"} {
					actual := ""
					for _, change := range listItems[map[string]any](p, fmt.Sprintf("/changes?limit=1&line_counts&from=%s&path=%s&renames=%s", from, path, parameter), "changes") {
						if actual += fmt.Sprintf("%v\t%v\t", change["added_lines"], change["deleted_lines"]); change["status"] == "renamed" {
							actual += fmt.Sprintf("\x00%s\x00", change["old_path"])
						}
						actual += fmt.Sprintf("%s\x00", change["path"])
					}
					require.Equal(t, p.runGit("diff", "--numstat", "-z", flag, from, "main", "--", path), actual)
				}
			}
			require.Equal(t, p.runGit("rev-list", from+"..main"), p.listCommits("limit=3&exclude="+from))
			for _, path := range []string{"d", "a", "d/e", "last"} {
				require.Equal(t, p.runGit("rev-list", from+"..main", "--", path), p.listCommits("limit=3&exclude="+from+"&path="+path))
			}
		}
	}
}

func TestCommitOfAPatchHasTheTreeThatItWasMadeFrom(t *testing.T) {
	t.Parallel()
	p := importHistory(t, formatEditedHistory(1)+importedCommit+"R d.bin e.bin\nD last\nD link\nM 160000 "+strings.Repeat("1", 40)+" module\n"+
		formatImportedFile("755", "link", "run")+formatImportedFile("644", "last/é", "a\r\n")+formatImportedFile("644", "empty", ""))
	branchCount := 0
	commitPatch := func(parent, patch string) (int, string) {
		branchCount++
		body, err := json.Marshal(map[string]any{"ref": fmt.Sprint("b", branchCount), "old": "", "parents": []string{parent}, "message": "m", "patch": patch})
		require.NoError(t, err)
		response := sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", string(body))
		return response.Code, response.Body.String()
	}
	for _, pair := range [][2]string{{"main~1", "main"}, {"main", "main~1"}, {"main~15", "main"}, {"main", "side"}} {
		from, to := pair[0], pair[1]
		for _, patch := range []string{p.runGit("diff", "--find-renames", from, to), p.getResource("/diff?renames&from=" + from + "&to=" + to).Body.String()} {
			_, body := commitPatch(from, patch)
			require.Contains(t, body, `"tree":"`+p.runGit("rev-parse", to+"^{tree}")[:40])
			status, body := commitPatch(to, patch)
			require.Equal(t, http.StatusConflict, status, body)
			p.runGit("read-tree", from)
			p.git.Run(t, patch, "apply", "--cached")
			require.Equal(t, p.runGit("rev-parse", to+"^{tree}"), p.runGit("write-tree"))
		}
	}
	for _, patch := range []string{"", "text", "--- a/../x\n+++ b/../x\n@@ -1 +1 @@\n", "--- /dev/null\n+++ b/.git/x\n@@ -0,0 +1 @@\n+x\n"} {
		status, body := commitPatch("main", patch)
		require.Equal(t, http.StatusBadRequest, status, body)
	}
	require.Len(t, listItems[any](p, "/events?ref=b*", "events"), 8)
	require.Len(t, listItems[any](p, "/events?ref=main", "events"), 1)
	require.Empty(t, listItems[any](p, "/events?actor=nobody", "events"))
}
