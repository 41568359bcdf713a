package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runForEachProtocol pushes a history of five commits and a tag to a new
// repository, and calls test with a client that uses one protocol version.
func runForEachProtocol(t *testing.T, test func(t *testing.T, source, client *Workspace, remote string)) {
	t.Helper()
	t.Parallel()
	cluster := GetSharedCluster(t)
	for version := range 3 {
		t.Run(fmt.Sprintf("v%d", version), func(t *testing.T) {
			t.Parallel()
			source, remote := InitRepository(t), cluster.GetRemote(NewRepositoryName())
			for i := range 5 {
				source.CommitFile("directory/file", strings.Repeat("line\n", 100+i))
			}
			source.RunGit("tag", "--annotate", "--message=release", "v1", "HEAD~2")
			source.RunGit("push", remote, "main", "v1")
			client := NewWorkspace(t).WithEnv("GIT_CONFIG_PARAMETERS='protocol.version=" + strconv.Itoa(version) + "'")
			test(t, source, client, remote)
		})
	}
}

func TestFetchNegotiatesPastLocalCommits(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, source, client *Workspace, remote string) {
		client.RunGit("clone", remote, ".")
		assert.Equal(t, source.RunGit("rev-parse", "v1"), client.RunGit("rev-parse", "v1"))
		var script strings.Builder
		for i := range 80 {
			fmt.Fprintf(&script, "commit refs/heads/local\ncommitter A <a@example.com> %d +0000\ndata 0\n", 4_000_000_000+i)
			if i == 0 {
				script.WriteString("from refs/heads/main\n")
			}
		}
		client.Run(script.String(), "git", "fast-import", "--quiet")
		tip := source.CommitFile("new", "content")
		source.RunGit("push", remote, "main")

		result := client.TryGit("fetch", "--progress")

		require.Zero(t, result.ExitCode, result.Stderr)
		assert.Contains(t, result.Stderr, "Enumerating objects: 3, done.")
		assert.Equal(t, tip, client.RunGit("rev-parse", "origin/main"))
		client.RunGit("fsck", "--full")
	})
}

func TestShallowCloneDeepens(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, _, client *Workspace, remote string) {
		for _, step := range []struct{ command, expectedCount string }{
			{"clone --no-tags --depth=1 " + remote + " .", "1"},
			{"fetch --shallow-exclude=v1", "2"},
			{"fetch --deepen=1", "3"},
			{"fetch --depth=4", "4"},
			{"fetch --unshallow", "5"},
		} {
			client.RunGit(strings.Fields(step.command)...)
			assert.Equal(t, step.expectedCount, client.RunGit("rev-list", "--count", "HEAD"), step.command)
			client.RunGit("fsck", "--full")
		}
		assert.Equal(t, "false", client.RunGit("rev-parse", "--is-shallow-repository"))
	})
}

func TestPartialCloneFetchesLazily(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, source, client *Workspace, remote string) {
		client.RunGit("clone", "--filter=tree:0", remote, ".")

		missing := client.RunGit("rev-list", "--objects", "--missing=print", "HEAD")
		assert.Equal(t, 4, strings.Count(missing, "?"), "only the checked-out tree is present")
		assert.Equal(t, source.RunGit("show", "HEAD~4:directory/file"), client.RunGit("show", "HEAD~4:directory/file"))
	})
}

func TestFetchByIDAfterForcePush(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, source, client *Workspace, remote string) {
		discarded := source.RunGit("rev-parse", "HEAD")
		source.RunGit("push", "--force", remote, "HEAD~3:refs/heads/main")
		client.RunGit("init")

		client.RunGit("fetch", remote, discarded)
		assert.Equal(t, discarded, client.RunGit("rev-parse", "FETCH_HEAD"))

		result := client.TryGit("fetch", remote, strings.Repeat("1", 40))
		assert.NotZero(t, result.ExitCode)
		assert.Contains(t, result.Stderr, "not our ref "+strings.Repeat("1", 40))
	})
}

func TestCloneOfAbsentRepositoryFails(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, _, client *Workspace, _ string) {
		result := client.TryGit("clone", GetSharedCluster(t).GetRemote(NewRepositoryName()), ".")

		assert.NotZero(t, result.ExitCode)
		assert.Contains(t, result.Stderr, "not found")
	})
}

func TestCloneOfSHA256Repository(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, _, client *Workspace, _ string) {
		source, remote := InitRepository(t, "--object-format=sha256"), GetSharedCluster(t).GetRemote(NewRepositoryName())
		source.CommitFile("file", "first")
		source.RunGit("push", remote, "main:refs/heads/dev")
		client.RunGit("clone", remote, ".")
		tip := source.CommitFile("file", "second")
		source.RunGit("push", remote, "main:refs/heads/dev")

		client.RunGit("pull", "--ff-only")

		assert.Equal(t, tip, client.RunGit("rev-parse", "refs/heads/dev"))
		client.RunGit("fsck", "--full")
	})
}
