package e2e

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

const resentFileSize = 2 << 20

func listLargeKeys(t *testing.T, store objstore.Store, prefix string) (largeKeys []string) {
	for info, err := range objstore.ListAll(t.Context(), store, objstore.ListQuery{Prefix: prefix}) {
		require.NoError(t, err)
		if info.Size > resentFileSize {
			largeKeys = append(largeKeys, info.Key)
		}
	}
	return largeKeys
}

func TestLimitedAgentsStoreSharedDependenciesOnce(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, dependency := NewRepositoryName(), generateRandomBytes(resentFileSize)
	owner := pushInitialCommit(t, cluster.GetRemote(name))
	token := cluster.CreateToken(t, "--repository", name, "--scope", "write", "--max-push-size", "10kB", "--deny-path", "*.pem")
	agent := CloneRepository(t, FormatRemote(cluster.URL, token, name))
	owner.CommitFile("vendor/library", dependency)
	owner.RunGit("push", cluster.GetRemote(name), "HEAD:owner")

	agent.CommitFile("third-party/library", dependency)
	agent.RunGit("push", "origin", "HEAD:agent")
	require.Len(t, listLargeKeys(t, store, "uploads/"), 1)
	agent.CommitFile("key.pem", dependency)
	requireFailure(t, agent.TryGit("push", "origin", "HEAD:agent"), "deny-path")
	CloneRepository(t, cluster.GetRemote(name), "--mirror")
}

func TestLargePushReplacesADamagedPackOnARunningInstance(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name := NewRepositoryName()
	remote, source, operator := cluster.GetInstanceRemote(0, name), InitRepository(t), cluster.NewWorkspace(t)
	source.CommitFile("large", generateRandomBytes(resentFileSize))
	source.RunGit("push", remote, "main")
	operator.RunPacklog("gc", name, "--grace", "0s")
	CloneRepository(t, remote)
	for _, key := range listLargeKeys(t, store, "") {
		stored, err := store.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		stored[resentFileSize/2]++
		require.NoError(t, store.Put(t.Context(), key, io.NewSectionReader(bytes.NewReader(stored), 0, int64(len(stored)))))
	}
	require.NotZero(t, operator.TryPacklog("verify", name).ExitCode)

	operator.RunPacklog("repo", "set-default-branch", name, "unborn")
	source.RunGit("push", "--delete", remote, "main")
	source.RunGit("push", remote, "main")
	operator.RunPacklog("repo", "set-default-branch", name, "main")
	operator.RunPacklog("gc", name, "--grace", "1s", "--retention", "0s")
	operator.RunPacklog("gc", name, "--grace", "0s")
	operator.RunPacklog("verify", name)
}

func TestOmittedObjectsOfAForkSurvivePurges(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, forkName, operator, dependency := NewRepositoryName(), NewRepositoryName(), cluster.NewWorkspace(t), generateRandomBytes(resentFileSize)
	owner := pushInitialCommit(t, cluster.GetRemote(name))
	agent := CloneRepository(t, cluster.GetRemote(name))
	owner.CommitFile("vendor/library", dependency)
	owner.RunGit("push", cluster.GetRemote(name), "HEAD:owner")
	operator.RunPacklog("repo", "fork", name, forkName)
	owner.RunGit("push", "--delete", cluster.GetRemote(name), "owner")
	owner.RunGit("push", "--delete", cluster.GetRemote(forkName), "owner")

	agent.CommitFile("third-party/library", dependency)
	agent.RunGit("push", cluster.GetRemote(forkName), "HEAD:agent")
	require.Len(t, listLargeKeys(t, store, "uploads/"), 1)
	require.Contains(t, operator.TryPacklog("purge", name, "--all-unreachable", "--no-wait").Stdout, "kept by the repository "+forkName)
	operator.RunPacklog("purge", forkName, "--all-unreachable", "--no-wait")
	operator.RunPacklog("verify", forkName)
	CloneRepository(t, cluster.GetRemote(forkName), "--mirror")
}
