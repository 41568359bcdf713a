package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestStoreThatDoesNotSyncByDefaultNeedsAStatement(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	operator := cluster.NewWorkspace(t).WithEnv("PACKLOG_STORE_IS_DURABLE=false")
	for profile, advice := range map[string]string{"minio": "MINIO_FS_OSYNC=on", "minio-patched": "MINIO_FS_OSYNC=on", "versitygw": "mount"} {
		for _, command := range [][]string{{"doctor"}, {"serve", "--listen=127.0.0.1:0", "--anonymous-access=read"}} {
			result := requireExitCode(t, exitcode.CheckFailed, operator.TryPacklog(append(command, "--store-profile", profile)...))
			assert.Regexp(t, advice+".*--store-is-durable", result.Stdout+result.Stderr)
		}
	}
	operator.RunPacklog("doctor")
	operator.RunPacklog("doctor", "--store-profile=minio", "--store-is-durable")
	cluster.StartServer(t, "--store-profile=minio", "--store-is-durable=false", "--read-only")
}
