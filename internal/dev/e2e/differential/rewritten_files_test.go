package differential

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No version of these files has a delta against the other, and each is too short for pack.Deflate to compress it.
func TestFetchOfRewrittenFilesStaysWithinTheSizeLimit(t *testing.T) {
	t.Parallel()
	c := startComparison(t, 2)
	c.runScript(`
		git init --initial-branch=main source
		for index in $(seq 300); do printf '%0120d' "$index" >"source/$index"; done
		git -C source add . && git -C source commit --quiet --message=first
		git -C source push "$REMOTE" main
		git clone --bare "$REMOTE" client
		for index in $(seq 300); do printf '%120d' "$index" >"source/$index"; done
		git -C source commit --quiet --all --message=second
		git -C source -c pack.window=0 push "$REMOTE" main
		[git] git -C "$SERVER" repack -adf --window=0`)
	const command = "git -C client fetch origin main"
	expected, _ := c.reference.runCommand(command)
	actual, stderr := c.packlog.runCommand(command)
	require.Zero(t, actual.ExitCode, stderr)
	require.Equal(t, expected, actual)
	require.LessOrEqual(t, c.packlog.fetchedBytes.Load(), getSizeLimit(c.reference.fetchedBytes.Load()))
}
