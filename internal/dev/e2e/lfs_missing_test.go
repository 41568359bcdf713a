package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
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
	require.NoError(t, pushAfterURLChange(t, false))
}

func TestPushWithLFSObjectsOnAnotherServerSucceeds(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	name := NewRepositoryName()
	remote := cluster.GetRemote(name)
	workspace.RunGit("config", "--global", "lfs.url", cluster.GetRemote(NewRepositoryName())+"/info/lfs")
	workspace.RunGit("remote", "add", "origin", remote)
	requireFailure(t, workspace.TryGit("push", "origin", "main"), "missing_lfs_objects")
	workspace.RunGit("push", "-o", "allow-missing-lfs-objects", "origin", "main")
	requireLFSClone(t, workspace, remote, "model")

	admin := cluster.NewWorkspace(t)
	requireFailure(t, admin.TryPacklog("repo", "set-missing-lfs-objects", name, "yes"), `expected "reject" or "allow"`)
	admin.RunPacklog("repo", "set-missing-lfs-objects", name, "Allow")
	workspace.RunGit("-c", "lfs.url="+remote+"/info/lfs", "lfs", "push", "--all", "origin")
	workspace.CommitFile("model.bin", "second")
	result := workspace.TryGit("push", "origin", "main")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NotContains(t, result.Stderr, "remote: warning")
	requireLFSClone(t, workspace, remote, "second")
}

func TestRejectedLFSPushIsRejectedForAnotherSubject(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(NewRepositoryName()))
	workspace.RunGit("push", "origin", "main")
	workspace.RunGit("remote", "set-url", "origin", cluster.URL+"/"+NewRepositoryName()+".git")
	key, err := auth.LoadSigningKey(cluster.Env["PACKLOG_SIGNING_KEY"])
	require.NoError(t, err)
	for _, subject := range []string{"job-1", "job-2"} {
		token, err := auth.SignToken(key, &auth.Grant{Subject: subject, Scope: auth.ScopeWrite, Repositories: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		requireFailure(t, workspace.TryGit("-c", "http.extraHeader=Authorization: Bearer "+token, "push", "origin", "main"), "missing Git LFS objects")
	}
}

func TestPushWithTheOptionWarnsOfMissingLFSObjects(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	remote := cluster.GetRemote(NewRepositoryName())
	result := workspace.TryGit("push", "--no-verify", remote, "--all", "-o", "allow-missing-lfs-objects")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Regexp(t, "remote: warning: .*Git LFS(?s:.*)git lfs push --all", result.Stderr)
	workspace.RunGit("lfs", "push", "--all", remote)
	requireLFSClone(t, workspace, remote, "model")

	result = workspace.TryGit("push", cluster.GetRemote(NewRepositoryName()), "main")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NotContains(t, result.Stderr, "remote: warning")
}

func TestPushToAFormerNameRequiresItsLFSObjects(t *testing.T) {
	t.Parallel()
	cluster, workspace, name := GetSharedCluster(t), initLFSRepository(t, "model"), NewRepositoryName()
	workspace.RunGit("push", "--no-verify", cluster.GetRemote(name), "main~:refs/heads/main")
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", name, NewRepositoryName())
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(NewRepositoryName()))
	workspace.RunGit("push", "origin", "main")
	workspace.RunGit("remote", "set-url", "origin", cluster.GetRemote(name))
	requireFailure(t, workspace.TryGit("push", "origin", "main:refs/tags/v1", "main", "main:refs/pull/1/head"), "missing Git LFS objects")
}

func TestMirrorPushLeavesNoLFSObjectMissing(t *testing.T) {
	t.Parallel()
	workspace, remote := initLFSRepository(t, "model"), GetSharedCluster(t).GetRemote(NewRepositoryName())
	requireFailure(t, workspace.TryGit("push", "--no-verify", "--mirror", remote), "missing Git LFS objects")
	workspace.RunGit("lfs", "push", "--all", remote)
	workspace.RunGit("push", "--no-verify", "--mirror", remote)
	requireLFSClone(t, workspace, remote, "model")
}

func TestPushAfterAnUnappliedOneToAnotherRefRequiresItsLFSObjects(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(NewRepositoryName()))
	workspace.RunGit("push", "origin", "main")
	workspace.RunGit("remote", "set-url", "origin", cluster.URL+"/"+NewRepositoryName()+".git")
	workspace.RunGit("config", "http.extraHeader", "Authorization: Bearer "+cluster.Token)
	workspace.RunGit("push", "--dry-run", "origin", "main")
	require.Contains(t, workspace.RunGit("config", "--get-regexp", "locksverify"), "false")
	token := workspace.WithEnv("PACKLOG_SIGNING_KEY="+cluster.Env["PACKLOG_SIGNING_KEY"]).RunPacklog("token", "create", "--subject", "other", "--scope", "write", "--repository", "*")
	other := InitRepository(t)
	other.CommitFile("README", "another history")
	other.RunGit("-c", "http.extraHeader=Authorization: Bearer "+token, "push", workspace.RunGit("remote", "get-url", "origin"), "main")
	requireFailure(t, workspace.TryGit("push", "origin", "main:import"), "missing Git LFS objects")
}
