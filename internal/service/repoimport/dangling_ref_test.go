package repoimport

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The wrapper adds the warning of git 2.30.
func TestWarningForADanglingSymbolicRefIsIgnored(t *testing.T) {
	git, wrapperDirectory := createWorkTree(t), t.TempDir()
	git.Run(t, "", "symbolic-ref", "refs/remotes/origin/HEAD", "refs/remotes/origin/deleted")
	gitPath, err := exec.LookPath("git")
	require.NoError(t, err)
	wrapper := fmt.Appendf(nil, "#!/bin/sh\necho 'warning: ignoring broken ref refs/remotes/origin/HEAD' >&2\nexec '%s' \"$@\"\n", gitPath)
	require.NoError(t, os.WriteFile(filepath.Join(wrapperDirectory, "git"), wrapper, 0o700))
	t.Setenv("PATH", wrapperDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))

	source, err := OpenSource(t.Context(), git.Directory)
	require.NoError(t, err)
	require.Len(t, source.refs, 2)

	writeFile(t, git, ".git/refs/remotes/origin/deleted", "0123")
	_, err = OpenSource(t.Context(), git.Directory)
	require.ErrorContains(t, err, "git cannot read the ref")
}
