package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/e2e"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestSavedHistoryIsCheckedAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	readyPath, historyPath := filepath.Join(directory, "ready.json"), filepath.Join(directory, "history.jsonl")
	require.NoError(t, e2e.StartCluster(t, devcluster.Options{InstanceCount: 2}).WriteFile(readyPath))
	exitCode, recorded, stderr := runCommand(t, "chaos", "--duration", "2s", "--clients", "6", "--expect-no-faults",
		"--binary", e2e.GetBinary(t), "--ready-file", readyPath, "--history", historyPath)
	require.Equal(t, exitcode.Success, exitCode, stderr+recorded)

	exitCode, checked, stderr := runCommand(t, "check-history", historyPath)
	require.Equal(t, exitcode.Success, exitCode, stderr+checked)
	assert.Contains(t, recorded, regexp.MustCompile(`checked operations: \d+\n`).FindStringSubmatch(checked)[0])
}

func TestCheckHistoryNamesTheProblem(t *testing.T) {
	const (
		push    = `{"kind":"push","call_ns":1,"return_ns":2,"outcome":"ok","updates":[{"ref":"g/a","old":0,"new":1}]}`
		listing = `{"kind":"list","call_ns":3,"return_ns":4,"outcome":"ok"}`
	)
	for name, test := range map[string]struct {
		content  string
		exitCode int
		message  string
	}{
		"lost push, with CRLF": {push + "\r\n\r\n" + listing, exitcode.CheckFailed, "have no valid order"},
		"empty file":           {"", exitcode.Failure, "has no operations"},
		"truncated file":       {push + "\n" + listing[:20], exitcode.Failure, "line 2: unexpected end"},
		"report":               {`{"workload":"chaos"}`, exitcode.Failure, `kind is ""`},
		"unknown outcome name": {`{"kind":"list","outcome":"OK"}`, exitcode.Failure, `outcome is "OK"`},
		"negative duration":    {`{"kind":"list","call_ns":1,"outcome":"ok"}`, exitcode.Failure, "return_ns 0 is less than call_ns 1"},
		"push without updates": {`{"kind":"push","outcome":"ok"}`, exitcode.Failure, "updates is []"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "history.jsonl")
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			exitCode, stdout, stderr := runCommand(t, "check-history", path)
			assert.Equal(t, test.exitCode, exitCode)
			assert.Contains(t, stdout+stderr, test.message)
		})
	}
}

func TestUnusableHistoryPathFailsBeforeTheRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "history.jsonl")
	exitCode, _, stderr := runCommand(t, "chaos", "--history", path)
	assert.Equal(t, exitcode.Failure, exitCode)
	assert.Equal(t, "packlog-bench: open "+path+": no such file or directory\n", stderr)
}
