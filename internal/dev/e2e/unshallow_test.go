package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnshallowAfterExclusionOfOneMergeParent(t *testing.T) {
	t.Parallel()
	source, remote := InitRepository(t), GetSharedCluster(t).GetRemote(NewRepositoryName())
	source.WithEnv("GIT_COMMITTER_DATE=1000000000 +0000").CommitFile("file", "first")
	source.RunGit("tag", "root")
	source.RunGit("checkout", "-b", "topic")
	source.CommitFile("file", "second")
	source.RunGit("checkout", "main")
	source.RunGit("merge", "--no-ff", "--message=merge", "topic")
	source.RunGit("push", remote, "main", "root")

	for _, version := range []string{"0", "2"} {
		for _, historyLimit := range []string{"--shallow-exclude=root", "--shallow-since=@1100000000"} {
			for _, deepenOption := range []string{"--unshallow", "--depth=5"} {
				client := NewWorkspace(t).WithEnv("GIT_CONFIG_PARAMETERS='protocol.version=" + version + "'")
				client.RunGit("clone", historyLimit, "--no-tags", remote, ".")
				require.Equal(t, source.RunGit("rev-parse", "main"), client.RunGit("rev-list", "main"))

				client.RunGit("fetch", deepenOption)

				require.Equal(t, source.RunGit("rev-list", "main"), client.RunGit("rev-list", "main"))
				client.RunGit("fsck")
			}
		}
	}
}
