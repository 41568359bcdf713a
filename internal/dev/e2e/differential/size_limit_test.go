package differential

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

// See journal/bugs/shallow-fetch-misses-delta-base.md. The sizes depend on the version of git.
// The allowance for tiny responses is omitted, because it would hide the missed deltas.
func TestShallowFetchOfSkewedBranchesStaysWithinTheSizeLimit(t *testing.T) {
	t.Parallel()
	history := repotest.GenerateHistory(t, repotest.HistoryOptions{Seed: 80, CommitCount: commitCount, Clock: repotest.Skewed})
	c := startComparison(t, 0, "HISTORY="+history.Directory)
	c.runScript(`
		git -C "$HISTORY" push "$REMOTE" commits/15:refs/heads/main commits/0:refs/tags/root commits/5:refs/heads/a commits/8:refs/tags/round-16
		git clone --filter=tree:2 -c 'differential.ignoredTypes=tree|blob' --shallow-exclude=root --no-single-branch "$REMOTE" client
		git -C "$HISTORY" push --force "$REMOTE" commits/31:refs/heads/main commits/17:refs/heads/b commits/21:refs/tags/round-32
		git -C client fetch
		git -C "$HISTORY" push --force "$REMOTE" --no-thin commits/47:refs/heads/main commits/30:refs/heads/b commits/24:refs/tags/round-48
		[git] git -C "$SERVER" repack -adf --keep-unreachable
		[packlog] "$PACKLOG" gc "$NAME" --grace 0s
		git -C client fetch
		git -C "$HISTORY" push --force "$REMOTE" commits/63:refs/heads/main commits/18:refs/heads/a commits/41:refs/tags/round-64
		[git] git -C "$SERVER" repack -adf --keep-unreachable
		[packlog] "$PACKLOG" gc "$NAME" --grace 0s`)
	const command = "git -C client fetch --depth=1 --tags"
	expected, _ := c.reference.runCommand(command)
	actual, stderr := c.packlog.runCommand(command)
	require.Zero(t, actual.ExitCode, stderr)
	require.Equal(t, expected, actual)
	var violation error
	if actualBytes, gitBytes := c.packlog.fetchedBytes.Load(), c.reference.fetchedBytes.Load(); float64(actualBytes) > maxSizeRatio*float64(gitBytes) {
		violation = fmt.Errorf("the response has %d bytes, and git's %d", actualBytes, gitBytes)
	}
	knownbug.ExpectIntermittentFailure(t, violation, `^the response has [56]\d{3} bytes`)
}
