package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// pushAfterURLChange returns an error if a push that extends a repository without Git LFS objects succeeds and leaves it incomplete.
func pushAfterURLChange(t *testing.T, verifiesLocks bool) error {
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	remote := cluster.GetRemote(NewRepositoryName())
	if !verifiesLocks {
		workspace.RunGit("config", "lfs.locksverify", "false")
	}
	workspace.RunGit("push", "--no-verify", remote, "main~:refs/heads/base")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(NewRepositoryName()))
	workspace.RunGit("push", "origin", "main")
	workspace.RunGit("remote", "set-url", "origin", remote)
	for range 2 { // git-lfs contacts the server only in the first attempt.
		if result := workspace.TryGit("push", "origin", "main"); result.ExitCode != 0 {
			requireFailure(t, result, "git lfs push --all")
		} else if workspace.TryGit("clone", "--branch", "main", remote, t.TempDir()).ExitCode != 0 {
			return errors.New("accepted without its object")
		}
	}
	return nil
}

func TestPushToARepositoryWithoutLFSObjectsRequiresThem(t *testing.T) {
	t.Parallel()
	require.NoError(t, pushAfterURLChange(t, true))
	// This client sends the same requests as one with lfs.url; see journal/bug-lfs-check-rejects-complete-push.md.
	t.Run("without lock verification", func(t *testing.T) {
		knownbug.ExpectFailure(t, pushAfterURLChange(t, false), "^accepted without its object$")
	})
}

func TestPushWithLFSObjectsOnAnotherServerSucceeds(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	remote := cluster.GetRemote(NewRepositoryName())
	workspace.RunGit("config", "--global", "lfs.url", cluster.GetRemote(NewRepositoryName())+"/info/lfs")
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("push", "origin", "main")
	requireLFSClone(t, workspace, remote, "model")

	workspace.RunGit("-c", "lfs.url="+remote+"/info/lfs", "lfs", "push", "--all", "origin")
	workspace.CommitFile("model.bin", "second")
	var violation error
	if result := workspace.TryGit("push", "origin", "main"); result.ExitCode != 0 {
		violation = errors.New(result.Stderr)
	}
	t.Run("repository with objects", func(t *testing.T) { knownbug.ExpectFailure(t, violation, "missing Git LFS objects") })
}
