package writelimit

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
)

func newValidMatcher(t *testing.T, pattern string) PathMatcher {
	limits := Limits{DeniedPaths: []string{pattern}}
	require.NoError(t, limits.Validate())
	return limits.NewPathMatcher()
}

// isDenied also requires that a comparison would descend to a denied path.
func isDenied(t *testing.T, matcher PathMatcher, path string, mode object.Mode) bool {
	err := matcher.CheckEntry(path, mode)
	if err != nil {
		require.ErrorIs(t, err, ErrExceeded)
		for index, character := range path {
			require.True(t, character != '/' || matcher.MayMatchBelow(path[:index]), "%s %s", matcher[0].text, path[:index])
		}
	}
	return err != nil
}

func TestPathPatterns(t *testing.T) {
	// deniedLinks holds the paths at which a regular file is allowed, and a symbolic link or a submodule is not.
	for _, test := range []struct{ patterns, denied, deniedLinks, allowed string }{
		{".github/workflows /.github/workflows ./.github/workflows",
			".github/workflows/ci.yml .github/Workflows/a/b .github/workflows", ".github", ".github/workflows2/a .github/a a/.github/workflows/b .git"},
		{".github/workflows/ .github/workflows/* .GitHub/workflows/**",
			".github/workflows/ci.yml .github/Workflows/a/b", ".github .github/workflows", ".github/workflows2/a .github/a a/.github/workflows/b .git"},
		{"*.pem **/*.pem", "key.pem a/b/KEY.PEM a.pem/b", "", "pem key.pem2 a/key"},
		{".env **/.env **/**/.env", ".env a/.env", "", "a.env .env2"},
		{"/Makefile", "makefile", "", "a/Makefile"},
		{"services/*/deploy", "services/a/deploy/b", "services services/a", "services/a/b/deploy services/a/b"},
		{"services/*/deploy/*.yml", "services/a/deploy/b.yml", "services/a/deploy", "services/a/deploy/b"},
		{"**/.github/workflows", "a/.github/workflows/b", ".github a/.GITHUB", "a a/.github/b"},
		{"a/**/b", "a/b a/x/y/b/c", "a a/x", "b"},
		{"{{project}}/ci", "{{project}}/ci", "{{project}}", "project/ci"},
		{"Übung", "übung a/ÜBUNG", "", "ubung"},
	} {
		for pattern := range strings.FieldsSeq(test.patterns) {
			matcher := newValidMatcher(t, pattern)
			for path := range strings.FieldsSeq(test.denied + " " + test.deniedLinks + " " + test.allowed) {
				for _, mode := range []object.Mode{object.ModeFile, object.ModeExecutable, object.ModeSymlink, object.ModeSubmodule} {
					expected := slices.Contains(strings.Fields(test.denied), path) || !mode.IsRegularFile() && slices.Contains(strings.Fields(test.deniedLinks), path)
					assert.Equal(t, expected, isDenied(t, matcher, path, mode), "%s %s %o", pattern, path, mode)
				}
			}
		}
	}
	assert.False(t, newValidMatcher(t, ".github/workflows").MayMatchBelow("src"))
	for _, pattern := range []string{
		"", "/", " ", "!a", " !a", "a//b", "../a", "[a", `a\`, "[[:none:]]", "a\nb", `"a"`, "'a'", "*.{pem,key}", strings.Repeat("a", maxPathPatternLength+1),
	} {
		assert.Error(t, Limits{DeniedPaths: []string{pattern}}.Validate(), pattern)
	}
}

func TestPathPatternsAgreeWithGitCheckIgnore(t *testing.T) {
	random, git := rand.New(rand.NewPCG(1, 2)), gittest.Git{Directory: t.TempDir()}
	git.Run(t, "", "init", "--template=")
	generatePath := func(elements ...string) string {
		components := make([]string, 1+random.IntN(3))
		for index := range components {
			for range 1 + random.IntN(3)/2 {
				components[index] += elements[random.IntN(len(elements))]
			}
		}
		return strings.Join(components, "/")
	}
	var paths []string
	for range 300 {
		paths = append(paths, generatePath("a", "A", "b", "1", "_", "{a}", "a,b", "é", "a ", "*"))
	}
	for range 150 {
		pattern := generatePath("a", "B", "*", "*", "**", "***", "?", "[a-c]", "[!a]", "[A-z]", "[[:digit:]]", "[[:upper:]]", "{a}", "a,b", "é", `a\ `, `\*`)
		pattern = []string{"", "", "/"}[random.IntN(3)] + pattern + []string{"", "", "/", " "}[random.IntN(4)]
		if slices.ContainsFunc(strings.Split(pattern, "/"), func(glob string) bool { return strings.HasSuffix(glob, "**") && strings.Trim(glob, "*") != "" }) {
			continue // Against its manual, git 2.39 lets the "**" of "a**/b" match slashes.
		}
		require.NoError(t, os.WriteFile(filepath.Join(git.Directory, ".gitignore"), []byte(pattern+"\n"), 0o600))
		output, diagnostics, _ := git.TryRun(t, "./"+strings.Join(paths, "\x00./"), "-c", "core.ignoreCase=true", "check-ignore", "--no-index", "--stdin", "-z")
		require.Empty(t, diagnostics)
		matcher, ignored := newValidMatcher(t, pattern), strings.Split(output, "\x00")
		for _, path := range paths {
			require.Equal(t, slices.Contains(ignored, "./"+path), isDenied(t, matcher, path, object.ModeFile), "pattern %q, path %q", pattern, path)
		}
	}
}
