package differential

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/e2e"
)

const (
	// maxSizeRatio limits packlog's responses to each incremental or shallow fetch, relative to git's.
	maxSizeRatio = 1.2
	// If git's response is below tinyResponseBytes, the limit is tinyResponseAllowance bytes higher:
	// one whole object in place of a delta exceeds the ratio there. See journal/fetch-deltas.md.
	tinyResponseBytes     = 8192
	tinyResponseAllowance = 1024
)

var incrementalOrShallowCommand = regexp.MustCompile(` (fetch|pull)\b| clone .*--(depth|shallow)`)

func TestMain(m *testing.M) { e2e.Main(m) }

// comparison runs scripts on both sides, in one protocol version.
type comparison struct {
	t                  *testing.T
	version            int
	packlog, reference *side
}

// startComparison gives git an empty repository. On packlog the first push creates it.
func startComparison(t *testing.T, version int, variables ...string) *comparison {
	cluster, name, root := e2e.GetSharedCluster(t), e2e.NewRepositoryName(), t.TempDir()
	variables = append(variables, fmt.Sprintf("GIT_CONFIG_PARAMETERS='protocol.version=%d' 'pack.threads=1'", version))
	packlogWorkspace := cluster.NewWorkspace(t).WithEnv(variables...).WithEnv("PACKLOG="+e2e.GetBinary(t), "NAME="+name)
	referenceWorkspace := e2e.NewWorkspace(t).WithEnv(variables...).WithEnv("SERVER=" + filepath.Join(root, name+".git"))
	c := &comparison{
		t: t, version: version,
		packlog:   startSide(t, newRotatingHandler(cluster.InstanceURLs), packlogWorkspace, cluster.Token, name),
		reference: startSide(t, newReferenceHandler(t, root), referenceWorkspace, cluster.Token, name),
	}
	c.runLine(`[git] git init --bare --template= "$SERVER"`)
	return c
}

// runScript ends by comparing the refs and objects of the two servers.
func (c *comparison) runScript(script string) {
	for line := range strings.Lines(script) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			c.runLine(line)
		}
	}
	c.runLine(`git clone --mirror -c fsck.badTimezone=ignore "$REMOTE" final-mirror`)
}

func (c *comparison) runLine(line string) {
	switch prefix, command, _ := strings.Cut(line, " "); prefix {
	case "[packlog]":
		c.runOnOneSide(c.packlog, command)
	case "[git]":
		c.runOnOneSide(c.reference, command)
	case "[v2]":
		if c.version == 2 {
			c.runLine(command)
		}
	case "?":
		c.compareCommand(command)
	case "!":
		exitCode, _ := c.compareCommand(command)
		require.NotZero(c.t, exitCode, line)
	default:
		exitCode, diagnostics := c.compareCommand(line)
		require.Zero(c.t, exitCode, diagnostics)
	}
}

func (c *comparison) runOnOneSide(selected *side, command string) {
	result := selected.runShell(command)
	require.Zero(c.t, result.ExitCode, "%s\n%s%s", command, result.Stdout, result.Stderr)
}

func (c *comparison) compareCommand(command string) (exitCode int, diagnostics string) {
	c.t.Log(command)
	expected, expectedStderr := c.reference.runCommand(command)
	actual, actualStderr := c.packlog.runCommand(command)
	diagnostics = fmt.Sprintf("%s\ngit:\n%s\npacklog:\n%s", command, expectedStderr, actualStderr)
	if !assert.ObjectsAreEqual(expected.Repositories, actual.Repositories) && expected.ExitCode == actual.ExitCode {
		require.Equal(c.t, expected.Repositories, actual.Repositories, diagnostics) // Strings get a line diff.
	}
	require.Equal(c.t, expected, actual, diagnostics)
	if actual.ExitCode == 0 && incrementalOrShallowCommand.MatchString(command) {
		actualBytes, expectedBytes := c.packlog.fetchedBytes.Load(), c.reference.fetchedBytes.Load()
		c.t.Logf("%d bytes, git: %d", actualBytes, expectedBytes)
		assert.LessOrEqual(c.t, actualBytes, getSizeLimit(expectedBytes), "response bytes of %s", command)
	}
	return actual.ExitCode, diagnostics
}

func getSizeLimit(gitBytes int64) int64 {
	limit := int64(maxSizeRatio * float64(gitBytes))
	if gitBytes < tinyResponseBytes {
		limit += tinyResponseAllowance
	}
	return limit
}
