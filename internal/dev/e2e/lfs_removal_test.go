package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManualRemovesOnlyTheLFSFileThatNoRefReaches(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
	manual, err := os.ReadFile("../../../docs/purge.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(manual), -1)
	const copyIndex, checkIndex, purgeIndex, renameIndex = 0, 1, 2, 3
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	remote := cluster.GetRemote(name)
	source := initLFSRepository(t, "on main")
	source.CommitFile(".lfsconfig", fmt.Sprintf("[lfs]\n\turl = %[1]s/info/lfs\n\tpushurl = %[1]s/info/lfs\n", remote))
	lostOID := strings.Repeat("1", 64)
	source.CommitFile("fixture.txt", "version https://git-lfs.github.com/spec/v1\noid sha256:"+lostOID+"\nsize 5\n")
	source.RunGit("config", "lfs.allowincompletepush", "true")
	source.RunGit("remote", "add", "origin", remote)
	source.RunGit("push", "origin", "main")
	source.CommitFile("pull.bin", "on a pull request")
	source.RunGit("push", "origin", "HEAD:refs/pull/1/head")
	source.CommitFile("replaced.bin", "replaced")
	source.RunGit("rm", "replaced.bin")
	source.CommitFile("README", "text")
	source.RunGit("push", "origin", "HEAD:refs/heads/grafted")
	source.RunGit("replace", "--graft", "HEAD")
	source.RunGit("push", "origin", "refs/replace/*")
	source.CommitFile("secret.bin", "secret")
	source.RunGit("push", "origin", "HEAD:refs/heads/leak")
	source.RunGit("push", "origin", ":refs/heads/leak")
	operator := source.WithEnv(cluster.FormatEnvironment()...)
	runBlock := func(index int, copyName string) Result {
		replacer := strings.NewReplacer("$URL/acme/web.git", remote, "$URL/acme/web-copy.git", cluster.GetRemote(copyName),
			"acme/web-copy", copyName, "acme/web", name, "packlog ", GetBinary(t)+" ", "--all-unreachable", "--all-unreachable --no-wait")
		return operator.TryRun("", "sh", "-c", replacer.Replace(blocks[index][1]))
	}

	// The check must fail for a copy without the objects, although .lfsconfig leads to a repository that has them.
	operator.Directory = t.TempDir()
	operator.RunGit("clone", "--mirror", remote, "web.git")
	operator.RunGit("-C", "web.git", "push", "--mirror", "--no-verify", cluster.GetRemote(name+"-empty"))
	incomplete := runBlock(checkIndex, name+"-empty")
	require.NotZero(t, incomplete.ExitCode)
	require.Contains(t, incomplete.Stdout, fmt.Sprintf("%x", sha256.Sum256([]byte("replaced"))))

	for round, indexes := range [][]int{{copyIndex, checkIndex, purgeIndex, renameIndex}, {copyIndex, checkIndex}} {
		if operator.Directory = t.TempDir(); round > 0 {
			require.NotZero(t, runBlock(checkIndex, name+"-copy").ExitCode, "the name of the copy is a redirect")
		}
		require.NoError(t, os.WriteFile(operator.Directory+"/lost.txt", []byte(lostOID+"\n"), 0o600))
		for _, index := range indexes {
			result := runBlock(index, name+"-copy")
			require.Zero(t, result.ExitCode, result.Stderr)
		}
		fetchedPaths := operator.Run("", "find", "check.git/lfs/objects", "-type", "f")
		for content, isExpected := range map[string]bool{"on main": true, "on a pull request": true, "replaced": true, "secret": false} {
			require.Equal(t, isExpected, strings.Contains(fetchedPaths, fmt.Sprintf("%x", sha256.Sum256([]byte(content)))), content)
		}
	}
	requireLFSClone(t, source.WithEnv("GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=lfs.url", "GIT_CONFIG_VALUE_0="+cluster.GetRemote(name+"-copy")+"/info/lfs"),
		cluster.GetRemote(name+"-copy"), "on main")
}
