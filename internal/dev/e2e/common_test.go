package e2e

import (
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// pushInitialCommit returns a local repository whose main branch has been pushed to remote.
func pushInitialCommit(t *testing.T, remote string) *Workspace {
	source := InitRepository(t)
	source.CommitFile("README", "initial")
	source.RunGit("push", remote, "main")
	return source
}

// pushNewRepository creates a repository with one commit on main.
func pushNewRepository(t *testing.T, cluster *Cluster) (name string, workspace *Workspace) {
	t.Helper()
	name, workspace = NewRepositoryName(), InitRepository(t)
	workspace.CommitFile("name", name)
	workspace.RunGit("push", cluster.GetRemote(name), "main")
	return name, workspace
}

func requireFailure(t *testing.T, result Result, expectedMessage string) {
	t.Helper()
	require.NotZero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, expectedMessage)
}

func generateRandomBytes(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// waitUntilClosed returns once address refuses connections.
func waitUntilClosed(t *testing.T, address string) {
	t.Helper()
	waitUntil(t, address+" is closed", func() bool {
		connection, err := net.Dial("tcp", address)
		return err != nil || connection.Close() != nil
	})
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 2*time.Minute, 2*time.Millisecond, description)
}

func countRequests(stats faultproxy.Stats) (total int64) {
	for _, count := range stats.Requests {
		total += count
	}
	return total
}
