package gitmodules_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gitmodules"
	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
)

const section = "[submodule \"a\"]\n"

func TestValidateNamesTheSetting(t *testing.T) {
	for content, expected := range map[string]string{
		section + "url = -oProxyCommand=x":            "submodule url",
		section + "url = https://example.com/%0ahost": "submodule url",
		section + "url = git://example.com/%0A":       "submodule url",
		section + "url = https:///example.com":        "submodule url",
		section + "url = https://user@/path":          "submodule url",
		section + "url = http::example.com":           "submodule url",
		section + "url = ../../:example.com":          "submodule url",
		section + "path = -f":                         "submodule path",
		section + "update = !command":                 "submodule update",
		`[submodule "a/../b"] path = b`:               "submodule name",
		"[submodule \"a.url\x00\"] key = -x":          "submodule url",
		section + strings.Repeat("k", 2000):           "limit of 1024 bytes",
	} {
		assert.ErrorContains(t, gitmodules.Validate([]byte(content)), expected, "%q", content)
	}
	for _, url := range []string{"https://user@[::1]:8443/a.git", "git@example.com:a/b.git", "../../a.git", "./a", "http::https://example.com"} {
		assert.NoError(t, gitmodules.Validate([]byte(section+"url = "+url)))
	}
}

func generateFile(random *rand.Rand) string {
	headers := []string{section, section, `[Submodule.a]`, `[submodule  "\.."]`, `[submodule ""]`, "[other \"a\"]\r\n", `[submodule"a"]`, "[]", "# "}
	keys := []string{"url=", "\tURL = ", "path =", "update= ", "url\r=", "key", "1=", ""}
	fragments := []string{"-", "!", "x", " ", "\r", `"`, `""`, "\\\n", "\\\r\n", `\n`, `\q`, "#", ";", "\x00", "../", "./", ":", "/", "%0a"}
	var file strings.Builder
	for range 1 + random.IntN(2) {
		file.WriteString(headers[random.IntN(len(headers))] + keys[random.IntN(len(keys))])
		for range random.IntN(5) {
			file.WriteString(fragments[random.IntN(len(fragments))])
		}
		file.WriteString("\n")
	}
	return file.String()
}

func TestRandomFilesGetTheVerdictOfGitFsck(t *testing.T) {
	random, files := rand.New(rand.NewPCG(1, 1)), make([]string, 5000)
	var stream strings.Builder
	for index := range files {
		files[index] = generateFile(random)
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> 0 +0000\ndata 0\nM 644 inline .gitmodules\ndata %d\n%s\n", len(files[index]), files[index])
	}
	git := gittest.InitGit(t, object.SHA1)
	git.Run(t, stream.String(), "fast-import", "--quiet")
	_, report, _ := git.TryRun(t, "", "fsck")
	isRefused := map[string]bool{}
	for _, match := range regexp.MustCompile(`error in blob (\w+): gitmodules`).FindAllStringSubmatch(report, -1) {
		isRefused[match[1]] = true
	}
	require.Greater(t, len(isRefused), 100)

	for _, file := range files {
		id := object.SHA1.HashObject(object.TypeBlob, []byte(file))
		require.Equal(t, isRefused[id.String()], gitmodules.Validate([]byte(file)) != nil, "%q", file)
	}
}

func FuzzValidate(f *testing.F) {
	f.Add(section + "\tpath = a ; comment\n\turl = \"../a\\\n.git\"\n")
	f.Fuzz(func(t *testing.T, content string) {
		if gitmodules.Validate([]byte(content)) == nil {
			require.Error(t, gitmodules.Validate([]byte(section+"path = -f\n"+content)), "later text hides no dangerous setting")
		}
	})
}
