package differential

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/e2e"
)

// side is one server, the proxy in front of it, and the workspace of its clients.
type side struct {
	t         *testing.T
	server    http.Handler
	workspace *e2e.Workspace
	// commitTime advances with each command, so that both sides create the same commits.
	commitTime atomic.Int64
	// requestCount and fetchedBytes count for the current command.
	requestCount, fetchedBytes atomic.Int64
	// normalizer removes what differs between the sides from a command's output.
	normalizer *strings.Replacer
}

// outcome is what must be equal on both sides after a command.
type outcome struct {
	ExitCode int
	Stdout   string
	Warnings []string
	// Repositories holds the state of each repository that the command names.
	Repositories string
}

func startSide(t *testing.T, server http.Handler, workspace *e2e.Workspace, token, name string) *side {
	s := &side{t: t, server: server}
	proxy := httptest.NewServer(s)
	t.Cleanup(proxy.Close)
	s.workspace = workspace.WithEnv("REMOTE="+e2e.FormatRemote(proxy.URL, token, name), "BASH_ENV="+getTestdataPath(t, "functions.sh"))
	s.normalizer = strings.NewReplacer(proxy.Listener.Addr().String(), "HOST", workspace.Directory, "WORKSPACE")
	s.commitTime.Store(1_800_000_000)
	return s
}

func getTestdataPath(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("testdata", name))
	require.NoError(t, err)
	require.FileExists(t, path) // This also makes the file an input of the test cache.
	return path
}

func (s *side) runShell(command string) e2e.Result {
	date := fmt.Sprint(s.commitTime.Load(), " +0000")
	return s.workspace.WithEnv("GIT_AUTHOR_DATE="+date, "GIT_COMMITTER_DATE="+date).TryRun("", "bash", "-e", "-o", "pipefail", "-c", command)
}

// runCommand returns the outcome of command and its standard error.
func (s *side) runCommand(command string) (outcome, string) {
	s.commitTime.Add(1)
	s.requestCount.Store(0)
	s.fetchedBytes.Store(0)
	result := s.runShell(command)
	observed := outcome{ExitCode: result.ExitCode, Stdout: s.normalizer.Replace(result.Stdout)}
	for line := range strings.Lines(s.normalizer.Replace(result.Stderr)) {
		if strings.HasPrefix(line, "warning:") && !slices.Contains(observed.Warnings, line) {
			observed.Warnings = append(observed.Warnings, line)
		}
	}
	if s.requestCount.Load() > 0 {
		observed.Repositories = s.describeRepositories(command)
	}
	return observed, result.Stderr
}

// describeRepositories requires git fsck to accept each repository that command names.
func (s *side) describeRepositories(command string) string {
	const script = `
		echo "== $0" && cd "$0"
		git symbolic-ref --quiet HEAD || true
		git for-each-ref --format='%(objectname) %(*objectname) %(refname) %(symref)'
		cat shallow .git/shallow 2>/dev/null | sed 's/^/shallow /' | sort
		git cat-file --batch-all-objects --batch-check | sed -E "/ ($(git config --default none differential.ignoredTypes)) /d"
		git fsck --full --no-dangling`
	entries, err := os.ReadDir(s.workspace.Directory)
	require.NoError(s.t, err)
	var description strings.Builder
	for _, entry := range entries {
		if entry.IsDir() && slices.Contains(strings.Fields(command), entry.Name()) {
			description.WriteString(s.workspace.Run("", "sh", "-ec", script, entry.Name()) + "\n")
		}
	}
	return description.String()
}
