package gitattributes_test

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/gittest"
)

func TestLFSFilterAgreesWithGit(t *testing.T) {
	paths := []string{"a.bin", "A.BIN", "a.txt", "a b", "a1", "é.bin", "sub/a.bin", "sub/a.txt", "sub/deep/a.bin", "other/sub/a.bin", "x.bin/a.txt"}
	files := [][2]string{
		{"*.bin filter=lfs\r\n", "*.bin -filter\n/*.txt filter=lfs"},
		{"* filter=lfs\n*.txt !filter\nsub/** filter=crypt\n*.bin -text", "deep/* filter=lfs"},
		{"*.txt large\n[attr]large filter=lfs -text\n# *.bin large", "*.bin\tlarge"},
		{"\ufeff*.bin filter=lfs", "[attr]large filter=lfs\n*.txt large"},
	}
	for _, pattern := range []string{
		"*", "**", "/*.bin", "sub", "sub/", "sub/*", "sub/**", "sub/**/*.bin", "**/sub/*", "**/deep/**", "a.bin/**", "*/a.bin",
		"a[[:space:]]b", `"a b"`, `"\303\251.bin"`, "a[[:digit:]]", "[!a]*", "*.[bB][iI][nN]", "?.txt", "[a", `a\.bin`, "**.bin",
	} {
		files = append(files, [2]string{pattern + " filter=lfs"})
	}
	git := gittest.Git{Directory: t.TempDir()}
	git.Run(t, "", "init")
	require.NoError(t, os.Mkdir(filepath.Join(git.Directory, "sub"), 0o750))
	for _, contents := range files {
		var rules *gitattributes.Rules
		for index, prefix := range []string{"", "sub/"} {
			require.NoError(t, os.WriteFile(filepath.Join(git.Directory, prefix, ".gitattributes"), []byte(contents[index]), 0o600))
			rules = rules.AddFile(prefix, []byte(contents[index]))
		}
		listFilters := func(setting string) string {
			return git.Run(t, strings.Join(paths, "\x00"), "-c", setting, "check-attr", "-z", "--stdin", "filter")
		}
		output := "\x00" + listFilters("core.ignoreCase=false") + listFilters("core.ignoreCase=true")
		for _, path := range paths {
			hasFilter, err := gitattributes.NewEvaluator(math.MaxInt64).HasLFSFilter(t.Context(), rules, path)
			require.NoError(t, err)
			assert.Equal(t, strings.Contains(output, "\x00"+path+"\x00filter\x00lfs\x00"), hasFilter, "path %q, files %q", path, contents)
		}
	}
}

func TestRandomRulesAgreeWithGit(t *testing.T) {
	paths := []string{"a", "b", "ab", "]", "-", "é", "a.c", "sub/a", "sub/b/a", "sub/b/a.c", "b.d/sub/a"}
	globs := []string{
		"a", "b", "*", "*", "?", "/", "/**", "**/", "sub/", ".c", "[a-b]", "[!a]", "[]a]", "[a-]", "[b-a]", "[[:alpha:]]",
		"[[:other:]]", "[", `\a`, `\`, "!",
	}
	assignments := []string{
		"merge", "-merge", "!merge", "merge=union", "binary", "-binary", "first", "-first", "first=text", "second", "in/valid",
	}
	subjects := []string{"[attr]first", "[attr]second", "[attr]binary", "*"}
	git, random := gittest.Git{Directory: t.TempDir()}, rand.New(rand.NewPCG(1, 1))
	git.Run(t, "", "init")
	require.NoError(t, os.Mkdir(filepath.Join(git.Directory, "sub"), 0o750))
	joinRandom := func(choices []string, maxCount int, separator string) (text string) {
		for range 1 + random.IntN(maxCount) {
			text += separator + choices[random.IntN(len(choices))]
		}
		return text
	}
	for range 300 {
		var rules *gitattributes.Rules
		var contents [2]string
		for index, prefix := range []string{"", "sub/"} {
			for range random.IntN(7) {
				subject := joinRandom(globs, 3, "")
				// Versions of git differ on "**" after a literal prefix.
				if random.IntN(3) == 0 || strings.Contains(subject[1:], "**") && !strings.Contains(subject, "/**") {
					subject = joinRandom(subjects, 1, "")
				}
				contents[index] += subject + joinRandom(assignments, 3, " ") + "\n"
			}
			require.NoError(t, os.WriteFile(filepath.Join(git.Directory, prefix, gitattributes.FileName), []byte(contents[index]), 0o600))
			rules = rules.AddFile(prefix, []byte(contents[index]))
		}
		fields := strings.Split(git.Run(t, strings.Join(paths, "\x00"), "check-attr", "-z", "--stdin", "merge"), "\x00")
		for index, path := range paths {
			values, err := gitattributes.NewEvaluator(math.MaxInt64).GetValues(t.Context(), rules, path, "merge")
			require.NoError(t, err)
			value := values["merge"]
			actual := [...]string{"unspecified", "set", "unset", value.Text}[value.State]
			require.Equal(t, fields[3*index+2], actual, "path %q, files %q", path, contents)
		}
	}
}
