// Package gittest runs stock git for the tests that use it as a reference.
package gittest

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

// Git runs stock git in one directory, isolated from the user's configuration.
type Git struct {
	Directory string
	Format    object.Format
	// Env holds additional NAME=VALUE variables.
	Env []string
}

// InitGit returns an empty bare repository.
func InitGit(t testing.TB, format object.Format) Git {
	t.Helper()
	git := Git{Directory: t.TempDir(), Format: format}
	git.Run(t, "", "init", "--bare", "--template=", "--initial-branch=main", "--object-format="+format.String())
	return git
}

// TryRun returns the standard output and standard error of a git command.
func (g Git) TryRun(t testing.TB, input string, arguments ...string) (stdout, stderr string, err error) {
	command := exec.CommandContext(t.Context(), "git", arguments...)
	command.Dir = g.Directory
	command.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_TERMINAL_PROMPT=0",
	}, g.Env...)
	var output, diagnostics bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &output, &diagnostics
	err = command.Run()
	return output.String(), diagnostics.String(), err
}

// Run requires a git command to succeed, and returns its standard output.
func (g Git) Run(t testing.TB, input string, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := g.TryRun(t, input, arguments...)
	require.NoError(t, err, "git %v: %s", arguments, stderr)
	return stdout
}

// ListIDs runs a git command and returns the object ID that starts each line of its output.
func (g Git) ListIDs(t testing.TB, input string, arguments ...string) []object.ID {
	t.Helper()
	var ids []object.ID
	for line := range strings.Lines(g.Run(t, input, arguments...)) {
		id, err := g.Format.ParseID(strings.Fields(line)[0])
		require.NoError(t, err)
		ids = append(ids, id)
	}
	return ids
}

// ResolveRevision returns the object that revision names.
func (g Git) ResolveRevision(t testing.TB, revision string) object.ID {
	t.Helper()
	return g.ListIDs(t, "", "rev-parse", revision)[0]
}

// FormatLines returns one line for each of ids, which starts with prefix.
func FormatLines(prefix string, ids []object.ID) string {
	var lines strings.Builder
	for _, id := range ids {
		lines.WriteString(prefix + id.String() + "\n")
	}
	return lines.String()
}
