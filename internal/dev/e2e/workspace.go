package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const commandTimeout = 3 * time.Minute

// Workspace runs commands in a temporary directory, isolated from the user's
// git configuration, credentials and variables.
type Workspace struct {
	Directory string

	t           testing.TB
	environment []string
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	// ExitCode is -1 if the command did not start or did not exit by itself.
	ExitCode int
}

// NewWorkspace returns an empty workspace.
func NewWorkspace(t testing.TB) *Workspace {
	t.Helper()
	home := t.TempDir()
	const gitConfig = `
[user]
	name = Test
	email = test@example.com
[init]
	defaultBranch = main
[gc]
	auto = 0
[maintenance]
	auto = false
[advice]
	detachedHead = false
`
	require.NoError(t, os.WriteFile(filepath.Join(home, ".gitconfig"), []byte(gitConfig), 0o600))
	return &Workspace{Directory: t.TempDir(), t: t, environment: []string{
		"HOME=" + home, "PATH=" + os.Getenv("PATH"), "TMPDIR=" + os.TempDir(), "LC_ALL=C",
		"GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "AWS_EC2_METADATA_DISABLED=true",
	}}
}

// WithEnv returns a view of the same directory with additional NAME=VALUE variables.
func (w *Workspace) WithEnv(variables ...string) *Workspace {
	return &Workspace{Directory: w.Directory, t: w.t, environment: slices.Concat(w.environment, variables)}
}

// NewCommand returns a command that is killed when ctx is canceled.
func (w *Workspace) NewCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Env, command.WaitDelay = w.Directory, w.environment, 30*time.Second
	return command
}

// TryRun runs a program with input on its standard input. It never fails the
// test, so any goroutine may call it.
func (w *Workspace) TryRun(input, program string, arguments ...string) Result {
	ctx, cancel := context.WithTimeout(w.t.Context(), commandTimeout)
	defer cancel()
	var stdout, stderr strings.Builder
	command := w.NewCommand(ctx, program, arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	err := errors.Join(command.Run(), ctx.Err())
	assert.NotErrorIs(w.t, err, exec.ErrWaitDelay, "the output of %s may be truncated", program)
	if command.ProcessState.ExitCode() < 0 {
		stderr.WriteString(err.Error())
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// Run requires a program to succeed, and returns its trimmed standard output.
func (w *Workspace) Run(input, program string, arguments ...string) string {
	w.t.Helper()
	result := w.TryRun(input, program, arguments...)
	require.Zerof(w.t, result.ExitCode, "%s %s\n%s%s", program, strings.Join(arguments, " "), result.Stdout, result.Stderr)
	return strings.TrimSpace(result.Stdout)
}

// TryPacklog is TryRun for the packlog executable.
func (w *Workspace) TryPacklog(arguments ...string) Result {
	w.t.Helper()
	return w.TryRun("", GetBinary(w.t), arguments...)
}

// RunPacklog is Run for the packlog executable.
func (w *Workspace) RunPacklog(arguments ...string) string {
	w.t.Helper()
	return w.Run("", GetBinary(w.t), arguments...)
}

// WriteFile writes a file at a relative path, and creates its directories.
func (w *Workspace) WriteFile(path, content string) {
	w.t.Helper()
	path = filepath.Join(w.Directory, path)
	require.NoError(w.t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(w.t, os.WriteFile(path, []byte(content), 0o600))
}

// ReadFile returns the content of the file at a relative path.
func (w *Workspace) ReadFile(path string) string {
	w.t.Helper()
	content, err := os.ReadFile(filepath.Join(w.Directory, path))
	require.NoError(w.t, err)
	return string(content)
}
