package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

func TestUnshallowAfterExclusionOfOneMergeParent(t *testing.T) {
	t.Parallel()
	source, remote := InitRepository(t), GetSharedCluster(t).GetRemote(NewRepositoryName())
	source.CommitFile("file", "first")
	source.RunGit("tag", "root")
	source.RunGit("checkout", "-b", "topic")
	source.CommitFile("file", "second")
	source.RunGit("checkout", "main")
	source.RunGit("merge", "--no-ff", "--message=merge", "topic")
	source.RunGit("push", remote, "main", "root")
	client := NewWorkspace(t).WithEnv("GIT_CONFIG_PARAMETERS='protocol.version=0'")
	client.RunGit("clone", "--shallow-exclude=root", "--no-tags", remote, ".")

	var violation error
	if result := client.TryGit("fetch", "--unshallow"); result.ExitCode != 0 {
		violation = errors.New(result.Stderr)
		client.RunGit("prune")
		client.RunGit("fetch", "--unshallow")
	}

	require.Equal(t, source.RunGit("rev-list", "--count", "main"), client.RunGit("rev-list", "--count", "main"))
	knownbug.ExpectFailure(t, violation, "error in object: unshallow")
}
