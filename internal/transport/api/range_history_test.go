package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// formatCommitGraph takes one commit per line: its branch, time, content of the path "file", and parents.
func formatCommitGraph(lines ...string) string {
	var stream strings.Builder
	for _, line := range lines {
		fields := strings.Fields(line)
		fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter %[1]s <> %s +0000\ndata 0\n", fields[0], fields[1])
		for _, parent := range fields[3:] {
			fmt.Fprintf(&stream, "merge refs/heads/%s\n", parent)
		}
		stream.WriteString(formatImportedFile("644", "file", fields[2]))
	}
	return stream.String()
}

func TestHistoryOfARangeEqualsGitLogWithSkewedTimes(t *testing.T) {
	for name, stream := range map[string]string{
		"a merge waits behind an older descendant": formatCommitGraph(
			"root 1 a", "side 2 b root", "merge 100 a root side", "main 10 c merge",
			"first 48 a root", "second 49 a first", "excluded 50 a second"),
		"an excluded merge is simplified before it is marked": formatCommitGraph(
			"root 1 a", "left 10 b root", "right 10 a root", "early 90 b left right",
			"side 20 c root", "merge 50 a right side", "main 100 d early merge",
			"first 78 b early", "second 79 b first", "excluded 80 b second"),
	} {
		p := importHistory(t, stream)
		assert.Equal(t, p.runGit("rev-list", "excluded..main", "--", "file"), p.listCommits("exclude=excluded&path=file"), name)
	}
}
