package differential

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// clientsVariable names the directory into which .ci/run installs the libraries.
const clientsVariable = "TEST_CLIENTS_DIRECTORY"

func runWithEachLibrary(t *testing.T, test func(t *testing.T, library string, c *comparison)) {
	t.Parallel()
	directory := os.Getenv(clientsVariable)
	if directory == "" {
		t.Skipf("%s is not set", clientsVariable)
	}
	python := filepath.Join(directory, "python/bin/python")
	for library, command := range map[string]string{
		"go-git":         filepath.Join(directory, "go-git"),
		"libgit2":        python + " " + getTestdataPath(t, "clients/libgit2_client.py"),
		"dulwich":        python + " " + getTestdataPath(t, "clients/dulwich_client.py"),
		"isomorphic-git": filepath.Join(directory, "node/bin/node") + " " + getTestdataPath(t, "clients/isomorphic_git_client.cjs"),
	} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			test(t, library, startComparison(t, 2, "CLIENT="+command, "NODE_PATH="+filepath.Join(directory, "node/lib/node_modules")))
		})
	}
}

func TestLibraryClients(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, _ string, c *comparison) {
		c.runScript(readScript(t, "testdata/clients/clients.txt"))
	})
}

// fetchIntoShallowClone clones two commits with depth 1, runs script in their source, and fetches the result.
// It runs only on packlog, because go-git and dulwich are left with a corrupt clone by git's server.
func fetchIntoShallowClone(c *comparison, script string) error {
	c.runOnOneSide(c.packlog, `git init source && cd source && echo 1 >file && git add file && git commit --message first &&
		echo 2 >file && git commit --all --message second && git push "$REMOTE" main && $CLIENT clone-shallow ../shallow "$REMOTE" && `+
		script+` && git push "$REMOTE" main && "$PACKLOG" gc "$NAME" --grace 0s`)
	if result := c.packlog.runShell("$CLIENT fetch shallow && git -C shallow fsck && git -C shallow cat-file -e $(git -C source rev-parse main)"); result.ExitCode != 0 {
		return errors.New(result.Stdout + result.Stderr)
	}
	return nil
}

func TestShallowLibraryCloneGetsContentFromBelowItsBoundary(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, _ string, c *comparison) {
		require.NoError(t, fetchIntoShallowClone(c, "git revert --no-edit main"))
	})
}

const mergeOlderBranch = "git checkout -b topic main~ && git commit --allow-empty --message topic && git checkout main && git merge --no-edit topic"

func TestShallowLibraryCloneGetsTheParentOfABranchFromBelowItsBoundary(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, _ string, c *comparison) {
		require.NoError(t, fetchIntoShallowClone(c, mergeOlderBranch))
	})
}

// A complete clone of go-git sends the same request. See journal/bugs/library-corrupts-shallow-clone.md.
func TestShallowLibraryCloneOfAnAdvertisedCommitGetsTheParentOfAnOlderBranch(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, library string, c *comparison) {
		violation := fetchIntoShallowClone(c, `git push "$REMOTE" main:refs/heads/kept && `+mergeOlderBranch)
		if library == "go-git" {
			knownbug.ExpectFailure(t, violation, "missing commit")
		}
		require.NoError(t, violation)
	})
}
