package e2e

import (
	"crypto/rand"
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// startBackupStore returns the variables that name a backup in a store of its own.
func startBackupStore(t *testing.T) []string {
	return getBackupVariables(StartCluster(t, devcluster.Options{InstanceCount: 1}))
}

func requireExitCode(t *testing.T, expected int, result Result) Result {
	t.Helper()
	require.Equal(t, expected, result.ExitCode, result.Stdout+result.Stderr)
	return result
}

func TestSnapshotIsRestoredInAnotherStoreByTwoWorkersAfterAKill(t *testing.T) {
	t.Parallel()
	RunOnEachStore(t, devcluster.Options{InstanceCount: 1}, func(t *testing.T, source *Cluster) {
		backupEnv := startBackupStore(t)
		operator, client := source.NewWorkspace(t).WithEnv(backupEnv...), InitRepository(t)
		large := make([]byte, 20<<20) // It needs ranged reads and a multipart upload.
		_, _ = rand.Read(large)
		client.CommitFile("large", string(large))
		client.RunGit("push", source.GetRemote("acme/web"), "main")
		assert.Contains(t, operator.RunPacklog("backup", "create"), "created snapshot 1")
		operator.RunPacklog("repo", "fork", "acme/web", "acme/fork")
		client.CommitFile("file", "content")
		client.RunGit("push", source.GetRemote("acme/fork"), "main")
		assert.Contains(t, operator.RunPacklog("backup", "create", "--json"), `"changed_repositories":2`)
		operator.RunPacklog("backup", "prune", "--keep-last", "1")
		operator.RunPacklog("backup", "verify")
		var listed struct {
			Snapshots []struct{ Snapshot, Repositories int }
		}
		require.NoError(t, json.Unmarshal([]byte(operator.RunPacklog("backup", "list", "--json")), &listed))
		assert.Equal(t, []struct{ Snapshot, Repositories int }{{2, 2}}, listed.Snapshots)
		revokedToken := source.CreateToken(t, "--repository", "*", "--scope", "read")
		operator.RunPacklog("token", "revoke", revokedToken)

		target, targetStore := startFixtureCluster(t)
		targetFlags := []string{"--store", target.Env["PACKLOG_STORE"] + "/restored", "--s3-endpoint", target.Env["PACKLOG_S3_ENDPOINT"]}
		runOnTarget := func(arguments ...string) Result { return operator.TryPacklog(slices.Concat(arguments, targetFlags)...) }
		target.SetFaults(t, faultproxy.Faults{HeldReplyPrefix: "restored/log/"})
		killed := operator.NewCommand(t.Context(), GetBinary(t), append([]string{"backup", "restore"}, targetFlags...)...)
		require.NoError(t, killed.Start())
		require.Eventually(t, func() bool { return len(maintenancetest.ListKeys(t, targetStore, "restored/log/")) > 0 }, time.Minute, 20*time.Millisecond)
		require.NoError(t, killed.Process.Kill())
		require.Error(t, killed.Wait())
		target.SetFaults(t, faultproxy.Faults{})
		for _, command := range []string{"serve --listen 127.0.0.1:0", "gc", "repo create acme/new", "backup create"} {
			assert.Contains(t, requireExitCode(t, exitcode.Conflict, runOnTarget(strings.Fields(command)...)).Stderr, "unfinished restore")
		}

		var workers sync.WaitGroup
		for range 2 {
			workers.Go(func() { assert.Zero(t, runOnTarget("backup", "restore").ExitCode) })
		}
		workers.Wait()
		server := source.StartServer(t, targetFlags...)
		clone := CloneRepository(t, FormatRemote(server.URL, source.Token, "acme/fork"))
		assert.Equal(t, client.RunGit("rev-parse", "HEAD"), clone.RunGit("rev-parse", "HEAD"))
		clone.CommitFile("file", "after the restore")
		clone.RunGit("push")
		assert.NotZero(t, client.TryGit("ls-remote", FormatRemote(server.URL, revokedToken, "acme/web")).ExitCode)
	})
}

func TestBucketsOfReleasedFormatsAreBackedUpAndRestored(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/bucket-format-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			source, store := startFixtureCluster(t)
			expected, backupEnv := loadBucketFixture(t, path, store), startBackupStore(t)
			source.NewWorkspace(t).WithEnv(backupEnv...).RunPacklog("backup", "create")

			serving, _ := startFixtureCluster(t)
			operator := serving.NewWorkspace(t).WithEnv(backupEnv...)
			operator.RunPacklog("backup", "verify")
			existing := bucketExpectation{Refs: maps.Clone(expected.Refs), LFSObjects: expected.LFSObjects}
			for name := range expected.Refs {
				if result := operator.TryPacklog("backup", "restore", name); strings.Contains(result.Stderr, "is renamed to") {
					delete(existing.Refs, name)
				} else {
					requireExitCode(t, exitcode.Success, result)
				}
			}
			requireExpectedContent(t, serving, existing)

			requireBackupIsRestoredAndContinued(t, backupEnv, expected)
		})
	}
}

func TestBackupOfTheReleasedFormatIsRestoredWhole(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"bucket-format-3.zip", "bucket-format-3b.zip"} {
		t.Run(file, func(t *testing.T) { requireBackupOfFixtureIsWhole(t, filepath.Join("testdata", file)) })
	}
}

func requireBackupOfFixtureIsWhole(t *testing.T, path string) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	expected := loadFixtureDirectory(t, path, fixtureBackupDirectory, store, fixtureBackupDirectory+"/")
	for _, snapshot := range []string{"1", "2"} {
		cluster.NewWorkspace(t).WithEnv(getBackupVariables(cluster)...).RunPacklog("backup", "verify", "--snapshot", snapshot)
	}
	requireBackupIsRestoredAndContinued(t, getBackupVariables(cluster), expected)
}

func requireBackupIsRestoredAndContinued(t *testing.T, backupEnv []string, expected bucketExpectation) {
	target, targetStore := startFixtureCluster(t)
	// The instances have recorded their location, and a restore needs an empty prefix.
	require.NoError(t, targetStore.Delete(t.Context(), maintenancetest.ListKeys(t, targetStore, keys.LocationRoot)...))
	operator := target.NewWorkspace(t).WithEnv(backupEnv...)
	// The original bucket of a stored backup no longer exists, and another process may listen on its port.
	operator.RunPacklog("backup", "restore", "--source-s3-endpoint", target.DirectStoreURL)
	for name, eventCount := range expected.EventCounts {
		assert.Equal(t, eventCount, countEvents(operator, name), name)
	}
	for name, refs := range expected.DeletedRefs {
		operator.RunPacklog("repo", "restore", name)
		expected.Refs[name] = refs
	}
	operator.RunPacklog("gc", "--grace", "0s", "--retention", "0s")
	requireExpectedContent(t, target, expected)
	operator.RunPacklog("backup", "create")
	operator.RunPacklog("backup", "verify")
}

func TestBackupCommandsNameEachFailureAndExitWithItsCode(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	operator, client := cluster.NewWorkspace(t).WithEnv(startBackupStore(t)...), InitRepository(t)
	assert.JSONEq(t, `{"snapshots": []}`, operator.RunPacklog("backup", "list", "--json"))
	client.CommitFile("file", "content")
	client.RunGit("push", cluster.GetRemote("acme/web"), "main")
	client.RunGit("push", cluster.GetRemote("acme/damaged"), "main")
	require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, keys.GetUploadsPrefix("acme/damaged", 0))...))
	for _, test := range []struct {
		command  string
		exitCode int
		message  string
	}{
		{"verify", exitcode.NotFound, "the backup is empty"},
		{"create", exitcode.CheckFailed, "acme/damaged: the store has lost 1 of its files"},
		{"list ACME/Web.git", exitcode.Success, "active"},
		{"verify --snapshot latest", exitcode.CheckFailed, "acme/damaged"},
		{"verify --snapshot 7", exitcode.NotFound, "no snapshot 7"},
		{"verify --snapshot 0", exitcode.Usage, "positive number"},
		{"prune", exitcode.Usage, "--keep-last"},
		{"restore", exitcode.Conflict, "expected an empty prefix"},
		{"restore --as acme/copy", exitcode.Usage, "--as needs"},
		{"restore acme/web", exitcode.Conflict, "choose a free name"},
		{"restore acme/absent", exitcode.NotFound, "acme/absent is absent"},
		{"restore acme/damaged --as acme/copy", exitcode.CheckFailed, "the snapshot lacks uploads/"},
		{"restore acme/web --as acme/copy", exitcode.Success, "1 refs"},
		{"restore acme/web --as acme/copy", exitcode.Success, "1 refs"},
		{"create --backup-s3-endpoint " + cluster.Env["PACKLOG_S3_ENDPOINT"], exitcode.Usage, "overlap"},
	} {
		result := requireExitCode(t, test.exitCode, operator.TryPacklog(strings.Fields("backup "+test.command)...))
		assert.Contains(t, result.Stdout+result.Stderr, test.message, test.command)
	}
}
