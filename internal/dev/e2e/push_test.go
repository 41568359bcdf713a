package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushOfThinPackTagsNotesAndDeletes(t *testing.T) {
	t.Parallel()
	remote, source := GetSharedCluster(t).GetRemote(NewRepositoryName()), InitRepository(t)
	var content strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&content, "line %d\n", index)
	}
	source.CommitFile("large", content.String())
	source.RunGit("push", remote, "main", "main:topic")

	source.CommitFile("large", content.String()+"appended\n")
	source.RunGit("tag", "-a", "-m", "inner", "inner")
	source.RunGit("tag", "-a", "-m", "outer", "outer", "inner")
	source.RunGit("tag", "-a", "-m", "blob", "blob", "HEAD:large")
	source.RunGit("tag", "tree", "HEAD^{tree}")
	source.RunGit("notes", "add", "-m", "note")
	source.RunGit("update-ref", "refs/custom/namespace", "HEAD")
	source.RunGit("-c", "protocol.version=1", "push", "--mirror", remote)
	require.Equal(t, source.ListRefs("."), source.ListRefs(remote))
	CloneRepository(t, remote, "--mirror")
}

func TestRejectedRefRejectsTheWholePush(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	remote := cluster.GetRemote(name)
	before := source.ListRefs(remote)
	result := source.TryGit("push", remote, "main:refs/heads/free", "main:refs/heads/main/below")
	requireFailure(t, result, "main -> main/below (refs/heads/main exists")
	requireFailure(t, result, "main -> free (atomic push failed")
	requireFailure(t, source.TryGit("push", remote, ":main"), "deletion of the current branch prohibited")
	require.Equal(t, before, source.ListRefs(remote))
}

func TestForceWithLeaseAndPushOptions(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	remote, first := cluster.GetRemote(name), source.RunGit("rev-parse", "HEAD")
	source.RunGit("commit", "--amend", "-m", "amended")
	source.RunGit("push", "--atomic", "-o", "task=17", "--force-with-lease=main:"+first, remote, "main")
	source.RunGit("commit", "--amend", "-m", "amended again")
	requireFailure(t, source.TryGit("push", "--force-with-lease=main:"+first, remote, "main"), "stale info")
	require.Contains(t, cluster.NewWorkspace(t).RunPacklog("log", name), "option task=17")
}

func TestRefNamesAndOptionsNeedNotBeUTF8(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	source.RunGit("push", "-o", "caf\xe9", cluster.GetRemote(name), "main:refs/heads/caf\xe9")
	require.Contains(t, source.ListRefs(FormatRemote(cluster.StartServer(t).URL, cluster.Token, name)), "refs/heads/caf\xe9")
}

func TestPushFromShallowClone(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, source := pushNewRepository(t, cluster)
	remote := cluster.GetRemote(name)
	source.CommitFile("second", "2")
	source.RunGit("push", remote, "main")

	shallow := CloneRepository(t, remote, "--depth=1")
	shallow.RunGit("push", "origin", "main:copy")
	shallow.CommitFile("third", "3")
	shallow.RunGit("push", "origin", "main")
	CloneRepository(t, remote)

	emptyRemote := cluster.GetRemote(NewRepositoryName())
	requireFailure(t, shallow.TryGit("push", emptyRemote, "main"), "git fetch --unshallow")
	requireFailure(t, shallow.TryGit("ls-remote", emptyRemote), "does not exist")
}

func TestFirstPushChoosesTheObjectFormat(t *testing.T) {
	t.Parallel()
	remote := GetSharedCluster(t).GetRemote(NewRepositoryName())
	source, other := InitRepository(t, "--object-format=sha256"), InitRepository(t)
	for _, content := range []string{"first", "second"} {
		source.CommitFile("file", strings.Repeat("line\n", 100)+content)
		source.RunGit("push", remote, "main")
	}
	require.Equal(t, source.RunGit("rev-parse", "HEAD"), CloneRepository(t, remote).RunGit("rev-parse", "HEAD"))
	other.CommitFile("file", "other")
	requireFailure(t, other.TryGit("push", remote, "main:other"), "hash algorithm")
}

func TestChunkedPushAndItsEarlyRefusal(t *testing.T) {
	t.Parallel()
	cluster, name, source := GetSharedCluster(t), NewRepositoryName(), InitRepository(t)
	source.CommitFile("random", generateRandomBytes(6<<20))
	token := cluster.CreateToken(t, "--repository", "*", "--scope", "write", "--ref", "refs/heads/agent/*")
	requireFailure(t, source.TryGit("push", FormatRemote(cluster.URL, token, name), "main"), "[remote rejected] main -> main (permission denied")
	source.RunGit("push", FormatRemote(cluster.URL, token, name), "main:agent/task")
	CloneRepository(t, cluster.GetRemote(name))
}

// requireMirror pushes refCount branches, and then the deletion of a hundredth of them.
func requireMirror(t *testing.T, source *Workspace, remote string, refCount int) {
	commit := source.CommitFile("file", "content")
	for _, count := range []int{refCount, refCount - refCount/100} {
		var packedRefs strings.Builder
		for index := range count {
			fmt.Fprintf(&packedRefs, "%s refs/heads/agent/%05d\n", commit, index)
		}
		source.WriteFile(".git/packed-refs", packedRefs.String())
		source.RunGit("push", "--quiet", "--mirror", remote)
		require.Equal(t, source.ListRefs("."), source.ListRefs(remote))
	}
}

func TestMirrorWithCompressedAdvertisement(t *testing.T) {
	t.Parallel()
	requireMirror(t, InitRepository(t), GetSharedCluster(t).GetRemote(NewRepositoryName()), 2100)
}

// Over HTTP, git's own CPU time is quadratic in the number of updated refs.
func TestMirrorOf50000RefsOverSSH(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	fixture := newSSHFixture(t)
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("alice"))
	remote := formatSSHRemote(fixture.startServer(t, GetSharedCluster(t)), NewRepositoryName())
	requireMirror(t, fixture.useKey(InitRepository(t), "alice"), remote, 50_000)
}
