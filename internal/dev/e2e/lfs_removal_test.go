package e2e

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestPurgeRemovesOnlyTheLFSFileThatNoRefReaches(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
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
	listServedContents := func() (served []string) {
		operator.Directory = t.TempDir()
		operator.RunGit("clone", "--mirror", "-c", "core.useReplaceRefs=false", remote, ".")
		operator.TryRun("", "git", "-c", "lfs.url="+remote+"/info/lfs", "lfs", "fetch", "--all") // It fails for lostOID.
		fetchedPaths := operator.Run("", "find", "lfs/objects", "-type", "f")
		for _, content := range []string{"on main", "on a pull request", "replaced", "secret"} {
			if strings.Contains(fetchedPaths, fmt.Sprintf("%x", sha256.Sum256([]byte(content)))) {
				served = append(served, content)
			}
		}
		return served
	}

	kept := operator.TryPacklog("purge", name, "--no-wait", "--lfs-object", fmt.Sprintf("%x", sha256.Sum256([]byte("replaced"))))
	require.Equal(t, exitcode.Conflict, kept.ExitCode)
	require.Contains(t, kept.Stderr, ": refs/heads/grafted")

	require.Contains(t, operator.RunPacklog("purge", name, "--all-unreachable", "--no-wait"), "Removed 1 Git LFS objects")
	require.Equal(t, []string{"on main", "on a pull request", "replaced"}, listServedContents())

	source.RunGit("push", "origin", "HEAD:refs/heads/leak")
	require.Contains(t, listServedContents(), "secret", "git-lfs uploads the object again")
	operator.RunPacklog("verify", name)
}
