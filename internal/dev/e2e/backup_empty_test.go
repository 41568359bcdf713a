package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestPruneOfAPrefixWithoutASnapshotFails(t *testing.T) {
	t.Parallel()
	cluster, _ := startFixtureCluster(t)

	result := cluster.NewWorkspace(t).TryPacklog("backup", "prune", "--keep-last", "1",
		"--backup-store", "s3://"+devcluster.Bucket+"/mistyped", "--backup-s3-endpoint", cluster.Env["PACKLOG_S3_ENDPOINT"])

	require.Equal(t, exitcode.NotFound, result.ExitCode, result.Stderr)
}
