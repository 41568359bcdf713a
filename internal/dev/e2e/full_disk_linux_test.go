package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// limitFileSize makes the writes of a process fail as on a full disk, without the privilege to mount one.
func limitFileSize(t *testing.T, pid int, size uint64) {
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

func TestFullCacheDiskLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2})
	repository := NewRepositoryName()
	healthy, full := cluster.GetInstanceRemote(0, repository), cluster.GetInstanceRemote(1, repository)
	source := pushInitialCommit(t, healthy)
	source.RunGit("config", "core.compression", "0")
	source.CommitFile("first", generateRandomBytes(20<<20))
	source.RunGit("push", healthy, "main")
	limitFileSize(t, cluster.InstancePIDs[1], 8<<10)

	acknowledged := source.CommitFile("small", "a small push needs no disk")
	source.RunGit("push", full, "main")
	assert.Equal(t, acknowledged, CloneRepository(t, full, "--bare").RunGit("rev-parse", "main"))

	source.CommitFile("second", generateRandomBytes(20<<20))
	result := source.TryGit("push", full, "main")
	require.Positive(t, result.ExitCode)
	assert.Contains(t, result.Stderr, "no temporary space")
	assert.Equal(t, acknowledged, source.ListRefs(healthy)["refs/heads/main"])

	limitFileSize(t, cluster.InstancePIDs[1], unix.RLIM_INFINITY)
	source.RunGit("push", full, "main")
	assert.Equal(t, source.ListRefs("."), CloneRepository(t, full, "--mirror").ListRefs("."))
}
