package e2e

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/service/ingest"
)

// importSource is a work tree on the branch trunk, and the repository that it is imported into.
type importSource struct {
	*Workspace
	name, remote string
}

func createImportSource(t *testing.T, initArguments ...string) importSource {
	t.Parallel()
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	source := importSource{cluster.NewWorkspace(t), name, cluster.GetRemote(name)}
	source.RunGit(append([]string{"init", "--initial-branch=trunk"}, initArguments...)...)
	source.CommitFile("file", "first")
	source.RunGit("branch", "main")
	source.RunGit("tag", "--annotate", "--message=Release", "v1")
	source.CommitFile("file", "second")
	return source
}

func (s importSource) tryImport(arguments ...string) Result {
	return s.TryPacklog(append([]string{"repo", "import", s.name}, arguments...)...)
}

// requireImport requires the import to succeed, and to leave an intact copy of the refs and the default branch.
func (s importSource) requireImport(t *testing.T, arguments ...string) {
	t.Helper()
	result := s.tryImport(arguments...)
	require.Zero(t, result.ExitCode, result.Stderr)
	assert.Equal(t, s.RunGit("ls-remote", "--symref", "."), s.RunGit("ls-remote", "--symref", s.remote))
	s.RunPacklog("verify", s.name)
}

func TestImportFollowsItsSource(t *testing.T) {
	source := createImportSource(t)
	source.requireImport(t, ".")
	assert.Contains(t, source.tryImport(".git/", "--json").Stdout, `"updated_refs":0`)

	source.RunGit("branch", "--move", "trunk/renamed")
	source.RunGit("tag", "--force", "v1", source.CommitFile("file", "third"))
	source.requireImport(t, ".")
	assert.Equal(t, "third", CloneRepository(t, source.remote).ReadFile("file"))
}

func TestImportOfFullAndIncrementalBundles(t *testing.T) {
	for _, format := range []string{"sha1", "sha256"} {
		t.Run(format, func(t *testing.T) {
			source := createImportSource(t, "--object-format="+format)
			source.RunGit("bundle", "create", "full.bundle", "--all")
			source.CommitFile("file", "third")
			source.RunGit("bundle", "create", "next.bundle", "trunk~..trunk")
			requireFailure(t, source.tryImport("next.bundle"), "missing necessary objects")
			require.Zero(t, source.tryImport("full.bundle").ExitCode)
			source.requireImport(t, "next.bundle")
		})
	}
}

func TestImportDiscardsNoPushedCommitUnlessForced(t *testing.T) {
	source := createImportSource(t)
	source.requireImport(t, ".")
	agent := CloneRepository(t, source.remote)
	agent.CommitFile("file", "pushed")
	agent.RunGit("push", "origin", "trunk", "trunk:agent")
	source.RunGit("pull", source.remote)
	source.CommitFile("file", "fast-forward")
	require.Zero(t, source.tryImport(".").ExitCode)

	agent.RunGit("pull")
	pushed := agent.CommitFile("file", "pushed again")
	agent.RunGit("push")
	requireFailure(t, source.tryImport("."), "--force")
	assert.Equal(t, pushed, source.ListRefs(source.remote)["refs/heads/trunk"])

	require.Zero(t, source.tryImport(".", "--force").ExitCode)
	assert.Equal(t, source.RunGit("rev-parse", "trunk"), source.ListRefs(source.remote)["refs/heads/trunk"])
	assert.Contains(t, source.ListRefs(source.remote), "refs/heads/agent")
}

func TestImportRefusesWhatIsNotACompleteRepository(t *testing.T) {
	source := createImportSource(t)
	source.WriteFile("directory/file", "content")
	source.RunGit("clone", "--no-local", "--depth=1", ".", "shallow")
	source.RunGit("init", "empty")
	for path, expectedMessage := range map[string]string{
		"absent": "does not exist", "file": "not a git bundle", "directory": "not a git repository", "shallow": "--unshallow", "empty": "has no refs",
	} {
		requireFailure(t, source.tryImport(path), expectedMessage)
	}
	requireFailure(t, source.TryPacklog("repo", "show", source.name), "does not exist")
}

// commitLiteralTree adds a commit whose tree has the given entries after many others, so that its next version is sent as a delta.
func (s importSource) commitLiteralTree(t *testing.T, names ...string) (treeID string) {
	blobID, err := hex.DecodeString(s.RunGit("rev-parse", "main:file"))
	require.NoError(t, err)
	var content strings.Builder
	for _, name := range slices.Concat(strings.Fields("-1 -2 -3 -4 -5 -6 -7 -8 -9"), names) {
		content.WriteString("100644 " + name + "\x00" + string(blobID))
	}
	treeID = s.Run(content.String(), "git", "hash-object", "-t", "tree", "-w", "--literally", "--stdin")
	s.RunGit("update-ref", "HEAD", s.RunGit("commit-tree", "-m", "Literal tree", "-p", "HEAD", treeID))
	return treeID
}

func TestMalformedHistoryNeedsImportWithFlag(t *testing.T) {
	for name, entries := range map[string][]string{"duplicate": {"file", "file"}, "dot git": {".git"}} {
		t.Run(name, func(t *testing.T) {
			source := createImportSource(t)
			treeID := source.commitLiteralTree(t, entries...)
			for _, result := range []Result{source.TryGit("push", source.remote, "trunk"), source.tryImport(".")} {
				requireFailure(t, result, treeID)
				requireFailure(t, result, "repo import --allow-malformed-history")
			}
			source.requireImport(t, ".", "--allow-malformed-history")

			changedTreeID := source.commitLiteralTree(t, append(entries, "new")...)
			requireFailure(t, source.TryGit("push", source.remote, "trunk"), changedTreeID)
			source.RunGit("update-ref", "HEAD", "HEAD~")
			source.commitLiteralTree(t, "file")
			source.RunGit("push", source.remote, "trunk")

			source.RunPacklog("gc", source.name)
			source.RunPacklog("verify", source.name)
			source.RunGit("clone", source.remote, "clone")
			assert.Equal(t, source.RunGit("rev-list", "--objects", "trunk"), source.RunGit("-C", "clone", "rev-list", "--objects", "trunk"))
			newAPIClient(t, GetSharedCluster(t)).call(http.StatusOK, "GET /"+source.name+"/tree?revision="+source.RunGit("rev-parse", "trunk~"), nil)
		})
	}
}

func TestImportedInvalidGitmodulesBlockNoOtherChange(t *testing.T) {
	const invalid = "[submodule \"library\"]\npath = library\nurl = -library\n"
	source := createImportSource(t)
	source.CommitFile(".gitmodules", invalid)
	source.CommitFile("vendor/.gitmodules", invalid+"# nested\n")
	importedID := source.CommitFile("notes", invalid+"# under another name\n")
	source.requireImport(t, ".", "--allow-malformed-history")

	newAPIClient(t, GetSharedCluster(t)).commitFile(source.name, "trunk", importedID, "vendor/file", "committed")
	source.CommitFile("vendor/file", "pushed")
	source.RunGit("push", "--no-thin", source.remote, "trunk:refs/heads/pushed")

	source.CommitFile(".gitmodules", source.ReadFile("notes"))
	requireFailure(t, source.TryGit("push", source.remote, "trunk:pushed"), "submodule url")
}

func TestImportKeepsARefDirectlyUnderRefs(t *testing.T) {
	source := createImportSource(t)
	id := source.CommitFile("file", "unfinished")
	source.RunGit("update-ref", "refs/wip", id)
	source.RunGit("reset", "--hard", "HEAD~")
	source.RunGit("bundle", "create", "all.bundle", "--all")
	for _, path := range []string{"all.bundle", "."} {
		result := source.tryImport(path)
		require.Zero(t, result.ExitCode, result.Stderr)
		assert.Contains(t, result.Stderr, "refs/wip as refs/one-level/wip")
		assert.Equal(t, id, source.ListRefs(source.remote)["refs/one-level/wip"])
	}
	source.RunGit("update-ref", "refs/one-level/wip", "HEAD")
	requireFailure(t, source.tryImport("."), "refs/wip")
}

func TestImportHasNoLimitOnTheRefCount(t *testing.T) {
	SkipUnlessLong(t)
	source := createImportSource(t)
	id, refCount := source.RunGit("rev-parse", "HEAD"), ingest.DefaultLimits.MaxCommandCount
	var packedRefs strings.Builder
	for index := range refCount {
		fmt.Fprintf(&packedRefs, "%s refs/pull/%07d\n", id, index)
	}
	source.WriteFile(".git/packed-refs", packedRefs.String())
	result := source.tryImport(".", "--json")
	assert.Contains(t, result.Stdout, fmt.Sprintf(`"updated_refs":%d`, refCount+3), result.Stderr)
}
