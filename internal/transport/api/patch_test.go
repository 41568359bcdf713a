package api

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// commitPatch returns the tree that the API makes of patch on parent, or "" and the refusal.
func (p repositoryPair) commitPatch(parent, patch string) (tree, response string) {
	body, err := json.Marshal(map[string]any{"ref": fmt.Sprint("b", rand.Uint64()), "old": "", "parents": []string{parent}, "message": "m", "patch": patch})
	require.NoError(p.t, err)
	recorded := sendRequest(p.t.Context(), p.instance, http.MethodPost, "/commits", string(body))
	require.Contains(p.t, []int{http.StatusCreated, http.StatusBadRequest, http.StatusConflict}, recorded.Code, recorded.Body.String())
	var result struct{ Commit struct{ Tree string } }
	require.NoError(p.t, json.Unmarshal(recorded.Body.Bytes(), &result))
	return result.Commit.Tree, recorded.Body.String()
}

var mailSeparator = regexp.MustCompile(`(?m)^From [0-9a-f]{40} Mon Sep 17 00:00:00 2001\n`)

// applyWithGit is commitPatch for "git apply", which gets the commits of a series one by one.
func (p repositoryPair) applyWithGit(parent, patch string) (tree, diagnostics string) {
	p.runGit("read-tree", parent)
	for _, commit := range mailSeparator.Split(patch, -1) {
		if _, diagnostics, err := p.git.TryRun(p.t, commit, "apply", "--cached"); err == nil {
			tree = strings.TrimSpace(p.runGit("write-tree"))
		} else if !strings.Contains(diagnostics, "No valid patches in input") {
			return "", diagnostics
		}
	}
	return tree, ""
}

func (p repositoryPair) assertPatchAgreesWithGit(parent, patch string) (isApplied bool) {
	p.t.Helper()
	expected, diagnostics := p.applyWithGit(parent, patch)
	actual, response := p.commitPatch(parent, patch)
	assert.Equal(p.t, expected, actual, "%.3000s\ngit: %s\nAPI: %.300s", patch, diagnostics, response)
	return expected != ""
}

func formatRepetitiveLines(random *rand.Rand, count int) []string {
	lines := make([]string, count)
	for index := range lines {
		lines[index] = []string{"a\n", "b\n", "\n", "-- c\n", fmt.Sprintln(index)}[random.IntN(5)]
	}
	return lines
}

// formatPatchHistory returns four commits on main, which edit, add, delete and rename files, and change their modes.
func formatPatchHistory(random *rand.Rand) string {
	paths := []string{"top", "src/a", "src/b c", `src/back\`, "é\t", "src/deep/d"}
	files, stream := map[string][]string{}, importedCommit+formatImportedFile("120000", "link", "top")
	for _, path := range paths[:4] {
		files[path] = formatRepetitiveLines(random, 40)
		stream += formatImportedFile("644", path, strings.Join(files[path], ""))
	}
	for range 3 {
		stream += importedCommit
		for range 3 {
			path, other := paths[random.IntN(len(paths))], paths[random.IntN(len(paths))]
			switch lines, action := slices.Clone(files[path]), random.IntN(8); {
			case lines == nil:
				files[path] = formatRepetitiveLines(random, 5)
			case action == 0:
				delete(files, path)
				stream += fmt.Sprintf("D %q\n", path)
				continue
			case action == 1 && files[other] == nil:
				delete(files, path)
				stream += fmt.Sprintf("D %q\n", path)
				files[other], path = lines, other
			default:
				for range 2 {
					lines[random.IntN(len(lines))] = fmt.Sprintln("edit", random.IntN(100))
				}
				files[path] = lines
			}
			stream += formatImportedFile([]string{"644", "644", "755"}[random.IntN(3)], path, strings.Join(files[path], ""))
		}
	}
	return stream
}

var (
	extendedHeaderLines = regexp.MustCompile(`(?m)^(diff --git|index|new file mode|deleted file mode|old mode|new mode) .*\n`)
	nameLines           = regexp.MustCompile(`(?m)^(---|\+\+\+) ("?)[ab]/(.*?)\t?$`)
	hunkHeaders         = regexp.MustCompile(`(?m)^@@ .*$`)
	lineNumbers         = regexp.MustCompile(`(?m)^@@ -\d+(\S*) \+\d+`)
)

// replaceSomeMatches replaces each match of pattern with a probability of one half, or all of them.
func replaceSomeMatches(random *rand.Rand, text string, pattern *regexp.Regexp, template string) string {
	replacesAll := random.IntN(2) == 0
	return pattern.ReplaceAllStringFunc(text, func(match string) string {
		if replacesAll || random.IntN(2) == 0 {
			return pattern.ReplaceAllString(match, template)
		}
		return match
	})
}

// rearrangeParts swaps, repeats or removes one of the parts of text that start with prefix.
func rearrangeParts(random *rand.Rand, text, prefix string) string {
	parts := strings.Split("\n"+strings.TrimSuffix(text, "\n"), "\n"+prefix)
	if len(parts) < 2 {
		return text
	}
	switch first, second := 1+random.IntN(len(parts)-1), 1+random.IntN(len(parts)-1); random.IntN(3) {
	case 0:
		parts[first], parts[second] = parts[second], parts[first]
	case 1:
		parts = slices.Insert(parts, second, parts[first])
	default:
		parts = slices.Delete(parts, first, first+1)
	}
	return strings.TrimPrefix(strings.Join(parts, "\n"+prefix), "\n") + "\n"
}

func mutatePatch(random *rand.Rand, patch string) string {
	switch random.IntN(11) {
	case 0:
		return extendedHeaderLines.ReplaceAllString(patch, "")
	case 1:
		return replaceSomeMatches(random, patch, nameLines, "$1 $2$3")
	case 2:
		suffix := []string{"\r", "\t2024-01-02 03:04:05.123 +0100", "  2024-01-02 03:04:05 +01:00", "\t1970-01-01 01:00:00.000 +0100", ".orig"}[random.IntN(5)]
		return replaceSomeMatches(random, extendedHeaderLines.ReplaceAllString(patch, ""), nameLines, "$1 ${2}x/$3"+suffix)
	case 3:
		return replaceSomeMatches(random, patch, hunkHeaders, "@@")
	case 4:
		return replaceSomeMatches(random, patch, lineNumbers, fmt.Sprintf("@@ -%d${1} +%d", random.IntN(40), random.IntN(40)))
	case 5:
		lines := slices.Collect(strings.Lines(patch))
		return strings.Join(lines[:random.IntN(len(lines)+1)], "")
	case 6:
		return strings.ReplaceAll(patch, "\n \n", "\n\n")
	case 7:
		return replaceSomeMatches(random, extendedHeaderLines.ReplaceAllString(patch, ""), regexp.MustCompile(`(?m)^--- /dev/null`), "--- a/new")
	default:
		return rearrangeParts(random, patch, []string{"", "@@ ", "diff --git "}[random.IntN(3)])
	}
}

// emptyGitHeader matches what git skips in some versions, and refuses in later ones.
var emptyGitHeader = regexp.MustCompile(`(?m)^diff --git .*\n(\z|[^-+a-z]|diff|-[^-]|-- |\+[^+])`)

func TestMutatedPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt(t *testing.T) {
	t.Parallel()
	seedCount := uint64(1)
	if os.Getenv("TEST_LONG") != "" {
		seedCount = 6
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			p, appliedCount := importHistory(t, formatPatchHistory(random)), 0
			patches := []string{
				p.runGit("diff", "--find-copies-harder", "main~3", "main"), p.runGit("diff", "--no-renames", "main~3", "main~2"),
				p.runGit("format-patch", "--stdout", "--no-signature", "--find-renames", "main~3..main"),
			}
			for range 40 {
				patch := patches[random.IntN(len(patches))]
				for range random.IntN(3) {
					patch = mutatePatch(random, patch)
				}
				if !emptyGitHeader.MatchString(patch) && p.assertPatchAgreesWithGit("main~3", patch) {
					appliedCount++
				}
			}
			require.NotZero(t, appliedCount)
		})
	}
}

func TestUnusualPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt(t *testing.T) {
	t.Parallel()
	const hunk, addition = "@@ -1 +1 @@\n-old\n+new\n", "@@ -0,0 +1 @@\n+added\n"
	const edit, moduleID = "--- a/first\n+++ b/first\n" + hunk, "1111111111111111111111111111111111111111"
	p := importHistory(t, importedCommit+formatImportedFile("644", "first", "old\n")+formatImportedFile("644", "src/second", "old\n")+
		formatImportedFile("644", "nul", "\x00\nold\n")+formatImportedFile("644", "unterminated", "old")+formatImportedFile("120000", "link", "first")+
		formatImportedFile("644", "long", strings.Repeat("\n", 510_000)+"old\n")+"M 160000 "+moduleID+" module\n")
	for patch, isApplied := range map[string]bool{
		"diff --git a/first b/first\n" + edit + "--- /dev/null\n+++ b/src/new\n" + addition:                                                        true,
		"--- first\n+++ first\n" + hunk + "--- /dev/null\n+++ src/new\n" + addition:                                                                true,
		"diff --git a/first b/third\nindex 1..2 100644\n--- a/first\n+++ b/third\n" + hunk:                                                         true,
		"--- a/new\n+++ b/new\n" + addition:                                                                                                        true,
		"--- /dev/null\r\n+++ b/new\r\n" + addition:                                                                                                true,
		"--- a/nul\n+++ b/nul\n@@ -2 +2 @@\n-old\n+new\n":                                                                                          true,
		"--- a/long\n+++ b/long\n@@ -510000,2 +510000,2 @@\n \n-old\n+new\n":                                                                       true,
		"--- a/unterminated\n+++ b/unterminated\n@@ -1 +1 @@\n-old\n\\ No newline at end of file\n+new\n":                                          true,
		"--- a/module\n+++ b/module\n@@ -1 +1 @@\n-Subproject commit " + moduleID + "\n+Subproject commit " + strings.Repeat("2", 40) + "-dirty\n": true,
		edit + "diff --git a/src/second b/src/second\n--- a/src/second\n+++ b/src/second\n@@\n-old\n+new\n":                                        false,
		edit + "diff --git a/src/second b/src/second\n--- a/src/second\n+++ b/src/second\n":                                                        false,
		"diff --git a/link b/link\nold mode 100644\nnew mode 100755\n":                                                                             false,
		"diff --git a/first b/first\nold mode 100644\nnew mode 120000\n":                                                                           false,
		"--- /dev/null\n+++ b/link/new\n" + addition:                                                                                               false,
		"--- /dev/null\n+++ b/src\n" + addition:                                                                                                    false,
		"--- /dev/null\n+++ b/./new\n" + addition:                                                                                                  false,
	} {
		assert.Equal(t, isApplied, p.assertPatchAgreesWithGit("main", patch), patch)
	}
}

// Git refuses its own patch here, since the header of an exact rename does not state that the file is a link.
func TestPatchThatReplacesARenamedLinkByADirectoryHasTheTreeThatItWasMadeFrom(t *testing.T) {
	t.Parallel()
	p := importHistory(t, importedCommit+formatImportedFile("120000", "a", "target")+importedCommit+"R a b\n"+formatImportedFile("644", "a/c", "new\n"))
	expected := strings.TrimSpace(p.runGit("rev-parse", "main^{tree}"))
	actual, response := p.commitPatch("main~", p.runGit("diff", "--find-renames", "main~", "main"))
	assert.Equal(t, expected, actual, response)

	actual, diagnostics := p.applyWithGit("main~", p.getResource("/diff?renames=true").Body.String())
	assert.Equal(t, expected, actual, diagnostics)
}

func TestSeriesHasTheTreeOfItsLastCommit(t *testing.T) {
	t.Parallel()
	lines := strings.Repeat("line\n", 20)
	edit := importedCommit + formatImportedFile("644", "a", lines+"edit\n")
	for _, series := range []string{
		importedCommit + formatImportedFile("644", ".env", "secret\n") + importedCommit + "D .env\n" + formatImportedFile("644", "b", "b\n"),
		edit + importedCommit + "D a\n",
		edit + importedCommit + "R a b\n" + importedCommit + "R b a/c\n" + importedCommit + formatImportedFile("644", "a/c", lines),
		edit + importedCommit + "C a b\n",
		importedCommit + "R a b\n" + importedCommit + "R b a\n" + formatImportedFile("644", "c", "c\n") + edit,
	} {
		p := importHistory(t, importedCommit+formatImportedFile("644", "a", lines)+formatImportedFile("644", "kept", "kept\n")+series)
		base := fmt.Sprint("main~", strings.Count(series, importedCommit))
		for _, command := range [][]string{{"format-patch", "--stdout"}, {"log", "--patch", "--reverse"}} {
			actual, response := p.commitPatch(base, p.runGit(append(command, "--find-copies-harder", base+"..main")...))
			assert.Equal(t, strings.TrimSpace(p.runGit("rev-parse", "main^{tree}")), actual, "%s\n%s", series, response)
		}
	}
}

func TestCopiesOfAnEditedFileCountTowardTheSizeOfASeries(t *testing.T) {
	t.Parallel()
	p := importHistory(t, importedCommit+formatImportedFile("644", "a", strings.Repeat("x", 1<<20)+"\nold\n"))
	patch := "--- a/a\n+++ b/a\n@@ -2 +2 @@\n-old\n+new\ncommit " + strings.Repeat("1", 40) + "\ndiff --git a/a b/b\nrename from a\nrename to b\ncommit " + strings.Repeat("2", 40) + "\n"
	for index := range 100 {
		patch += fmt.Sprintf("diff --git a/b b/c%d\ncopy from b\ncopy to c%[1]d\n", index)
	}
	_, response := p.commitPatch("main", patch)
	assert.Contains(t, response, "exceed the limit")
}

func TestPatchWithALongHeaderIsRefusedQuickly(t *testing.T) {
	t.Parallel()
	p := importHistory(t, importedCommit+formatImportedFile("644", "x", "x\n"))
	for _, header := range []string{strings.Repeat(" ", 2<<20) + "y", strings.Repeat(" ", 1<<20) + strings.Repeat("/", 1<<20)} {
		startedAt := time.Now()
		tree, _ := p.commitPatch("main", "diff --git a/x"+header+"\nold mode 100644\nnew mode 100755\n")
		assert.Empty(t, tree)
		assert.Less(t, time.Since(startedAt), time.Minute, "a quadratic search takes half an hour")
	}
}
