package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestShallowCloneSendsOnlyNewObjectsAfterTheDefaultBranchHasMoved(t *testing.T) {
	t.Parallel()
	remote, source := GetSharedCluster(t).GetRemote(NewRepositoryName()), InitRepository(t)
	for index := range 20 {
		source.CommitFile(fmt.Sprint("file-", index), fmt.Sprint(index))
	}
	source.RunGit("push", remote, "main")
	pushFromClone := func(clone *Workspace, branch string) string {
		clone.CommitFile(branch, branch)
		result := clone.TryGit("push", "--progress", remote, "HEAD:refs/heads/"+branch)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stderr
	}
	first, second := CloneRepository(t, remote, "--depth=1"), CloneRepository(t, remote, "--depth=1")
	for index := range 3 {
		source.CommitFile("file-0", fmt.Sprint("version ", index))
		source.RunGit("push", remote, "main")
	}
	assert.Contains(t, pushFromClone(first, "first"), "Total 3 ")

	source.RunGit("push", "--force", remote, "main~1:refs/heads/main")
	assert.Regexp(t, `Total 2\d `, pushFromClone(second, "second"), "a forced update ends the list of former values")
	CloneRepository(t, remote, "--mirror")
}
