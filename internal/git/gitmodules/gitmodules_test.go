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

// runFsck reports for each of files whether git fsck refuses it.
func runFsck(t *testing.T, files []string) map[string]bool {
	t.Helper()
	var stream strings.Builder
	filesByID := map[string]string{}
	for _, file := range files {
		filesByID[object.SHA1.HashObject(object.TypeBlob, []byte(file)).String()] = file
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> 0 +0000\ndata 0\nM 644 inline .gitmodules\ndata %d\n%s\n", len(file), file)
	}
	git := gittest.InitGit(t, object.SHA1)
	git.Run(t, stream.String(), "fast-import", "--quiet")
	_, report, _ := git.TryRun(t, "", "fsck")
	isRefused := map[string]bool{}
	for _, match := range regexp.MustCompile(`error in blob (\w+): gitmodules`).FindAllStringSubmatch(report, -1) {
		isRefused[filesByID[match[1]]] = true
	}
	require.Greater(t, len(isRefused), 100)
	return isRefused
}

func TestRandomFilesGetTheVerdictOfGitFsck(t *testing.T) {
	random, files := rand.New(rand.NewPCG(1, 1)), make([]string, 5000)
	for index := range files {
		files[index] = generateFile(random)
	}
	isRefused := runFsck(t, files)

	for _, file := range files {
		require.Equal(t, isRefused[file], gitmodules.Validate([]byte(file)) != nil, "%q", file)
	}
}

// The verdict of git depends on its version and on whether char is signed, so Validate may refuse more.
func TestByte0xFFHidesNoSetting(t *testing.T) {
	for _, file := range []string{
		"\r\xff" + section + "url = -x", section + "url = \\\xff-x", "[submodule \"a.url\x00\"] k=x\xffk=-x", "# \xff\n" + section + "url = -x",
	} {
		assert.ErrorContains(t, gitmodules.Validate([]byte(file)), "submodule url", "%q", file)
	}
	assert.NoError(t, gitmodules.Validate([]byte("# \xff\n"+section+"path = \xff-a\nurl = ../a.git")))

	random, files := rand.New(rand.NewPCG(2, 2)), make([]string, 5000)
	for index := range files {
		files[index] = generateFile(random)
		for range 1 + random.IntN(2) {
			offset := random.IntN(len(files[index]))
			files[index] = files[index][:offset] + []string{"\xff", "\r\xff", "\\\xff"}[random.IntN(3)] + files[index][offset:]
		}
	}
	for file := range runFsck(t, files) {
		require.Error(t, gitmodules.Validate([]byte(file)), "%q", file)
	}
}

func TestRandomURLsGetTheVerdictOfGitFsck(t *testing.T) {
	const invalidPortFile = section + "url = https://example.com:acme/a.git"
	assert.ErrorContains(t, gitmodules.Validate([]byte(invalidPortFile)), "submodule url")

	schemes := []string{"https://", "https://host", "ftp://host/", "http::", "http::x+y://host"}
	fragments := []string{"a", "_", ":", ":", "@", "/", "/", "/..", "/.", "%2e", "%2F", "%", "%0", "0", "80", "65535", "65536", "[", "]", "?", "#", " ", "~", "+", "é"}
	random, files := rand.New(rand.NewPCG(3, 3)), []string{invalidPortFile}
	for range 5000 {
		parts := []string{schemes[random.IntN(len(schemes))]}
		for range random.IntN(6) {
			parts = append(parts, fragments[random.IntN(len(fragments))])
		}
		files = append(files, section+`url = "`+strings.Join(parts, "")+`"`)
	}
	isRefused := runFsck(t, files)

	for _, file := range files {
		if gitNormalizesURLs := isRefused[invalidPortFile]; gitNormalizesURLs || isRefused[file] {
			require.Equal(t, isRefused[file], gitmodules.Validate([]byte(file)) != nil, "%q", file)
		}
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
