package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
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

func TestPushOfAnotherCloneDoesNotMakeLFSObjectsRequired(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(NewRepositoryName()))
	workspace.RunGit("push", "origin", "main~:refs/heads/main", "main~:refs/heads/documentation")
	workspace.RunGit("-c", "lfs.url="+cluster.GetRemote(NewRepositoryName())+"/info/lfs", "push", "origin", "main")
}

func TestPushWithoutTheLFSHookWarnsOfMissingObjects(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	for _, options := range [][]string{{"--mirror"}, {"--all", "-o", "allow-missing-lfs-objects"}} {
		remote := cluster.GetRemote(NewRepositoryName())
		result := workspace.TryGit(append([]string{"push", "--no-verify", remote}, options...)...)
		require.Zero(t, result.ExitCode, result.Stderr)
		require.Regexp(t, "remote: warning: .*Git LFS(?s:.*)git lfs push --all", result.Stderr)
		workspace.RunGit("lfs", "push", "--all", remote)
		requireLFSClone(t, workspace, remote, "model")
	}
	result := workspace.TryGit("push", cluster.GetRemote(NewRepositoryName()), "main")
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

// Its requests equal those of a mirror whose objects follow; see journal/bug-first-push-omits-lfs-objects-again.md.
func TestMirrorPushLeavesNoLFSObjectMissing(t *testing.T) {
	t.Parallel()
	workspace, remote := initLFSRepository(t, "model"), GetSharedCluster(t).GetRemote(NewRepositoryName())
	var violation error
	if workspace.TryGit("push", "--no-verify", "--mirror", remote).ExitCode == 0 && workspace.TryGit("clone", remote, t.TempDir()).ExitCode != 0 {
		violation = errors.New("accepted without its object")
	}
	knownbug.ExpectFailure(t, violation, "^accepted without its object$")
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

func TestDeletedBranchOfAnotherCloneDoesNotMakeLFSObjectsRequired(t *testing.T) {
	t.Parallel()
	cluster, workspace := GetSharedCluster(t), initLFSRepository(t, "model")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(NewRepositoryName()))
	workspace.RunGit("push", "--no-verify", "origin", "main~:refs/heads/main")
	workspace.RunGit("push", "origin", "main~:refs/heads/documentation")
	workspace.RunGit("push", "--no-verify", "origin", ":documentation")
	workspace.RunGit("-c", "lfs.url="+cluster.GetRemote(NewRepositoryName())+"/info/lfs", "push", "origin", "main")
}
