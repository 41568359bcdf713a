package repoimport

import (
	"context"
	"crypto/rand"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// createWorkTree returns a repository with the branches main and release.
func createWorkTree(t *testing.T) gittest.Git {
	git := gittest.Git{Directory: t.TempDir()}
	git.Run(t, "", "init", "--initial-branch=main")
	git.Run(t, "commit refs/heads/release\ncommitter Test <> 1700000000 +0000\ndata 0\n"+
		"commit refs/heads/main\ncommitter Test <> 1700000000 +0000\ndata 0\nfrom refs/heads/release\n", "fast-import", "--quiet")
	return git
}

func writeFile(t *testing.T, git gittest.Git, path, content string) {
	path = filepath.Join(git.Directory, path)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func TestSourceWithAnUnreadableRefIsRefused(t *testing.T) {
	for _, content := range []string{"", "0123", strings.Repeat("\x00", 41), strings.Repeat("0", 40) + "\n"} {
		git := createWorkTree(t)
		writeFile(t, git, ".git/refs/heads/release", content)
		_, err := OpenSource(t.Context(), git.Directory)
		assert.ErrorContains(t, err, "refs/heads/release", "content %q", content)
	}
}

func TestSourceWithAnUnreadableRefDirectoryIsRefused(t *testing.T) {
	git := createWorkTree(t)
	require.NoError(t, os.Symlink("unmounted", filepath.Join(git.Directory, ".git/refs/pull")))
	_, err := OpenSource(t.Context(), git.Directory)
	require.ErrorContains(t, err, "refs/pull")
}

func TestDanglingSymbolicRefAndUnrelatedWarningsAreAccepted(t *testing.T) {
	git := createWorkTree(t)
	git.Run(t, "", "symbolic-ref", "refs/remotes/origin/HEAD", "refs/remotes/origin/deleted")
	git.Run(t, "", "config", "core.fsync", "unknown")
	git.Run(t, "", "worktree", "add", "--detach", "linked")
	for _, path := range []string{".", ".git", "linked"} {
		source, err := OpenSource(t.Context(), filepath.Join(git.Directory, path))
		require.NoError(t, err, path)
		assert.Len(t, source.refs, 2, path)
	}
}

func TestEnclosingRepositoryIsNeverTheSource(t *testing.T) {
	git := createWorkTree(t)
	for _, path := range []string{"plain", "10:30/app.git", "a:b", ".git/a:b/c"} {
		writeFile(t, git, path+"/HEAD", "ref: refs/heads/main\n")
		_, err := OpenSource(t.Context(), filepath.Join(git.Directory, path))
		assert.ErrorContains(t, err, "not a git repository", path)
	}
}

func importDirectory(t *testing.T, instance *maintenancetest.Instance, git gittest.Git) error {
	importer := newImporter(instance, trunk)
	importer.OpenSource = func() (*Source, error) { return OpenSource(t.Context(), git.Directory) }
	_, err := importer.Run(t.Context())
	return err
}

func TestTruncatedPackedRefsDeleteNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, git := maintenancetest.StartInstance(t, objstore.NewMemory()), createWorkTree(t)
		writeFile(t, git, ".git/packed-refs", "")
		require.NoError(t, importDirectory(t, instance, git))

		git.Run(t, "", "pack-refs", "--all")
		git.Run(t, "", "update-ref", "refs/heads/main", "release")
		writeFile(t, git, ".git/packed-refs", "")
		require.ErrorContains(t, importDirectory(t, instance, git), "packed-refs is empty")
		assert.Equal(t, 2, instance.Sync(name).Refs.Len())
	})
}

func TestGraftsDoNotShortenTheImportedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, git := maintenancetest.StartInstance(t, objstore.NewMemory()), createWorkTree(t)
		rootID := git.ResolveRevision(t, "release")
		git.Run(t, "", "branch", "--delete", "release")
		writeFile(t, git, ".git/info/grafts", git.Run(t, "", "rev-parse", "main"))
		require.NoError(t, importDirectory(t, instance, git))
		assert.True(t, instance.HasObject(name, rootID))
	})
}

func TestDeletedDefaultBranchIsReplacedAlthoughTheSourceNamesNone(t *testing.T) {
	for _, command := range []string{"symbolic-ref HEAD refs/heads/release", "update-ref --no-deref HEAD main"} {
		synctest.Test(t, func(t *testing.T) {
			instance, git := maintenancetest.StartInstance(t, objstore.NewMemory()), createWorkTree(t)
			git.Run(t, "", "checkout", "release")
			require.NoError(t, importDirectory(t, instance, git))

			git.Run(t, "", "branch", "--move", "earlier-name")
			git.Run(t, "", strings.Fields(command)...)
			require.NoError(t, importDirectory(t, instance, git), command)
			assert.Equal(t, repostate.DefaultHead, instance.Sync(name).Head, command)
		})
	}
}

func TestLinkedSymbolicRefAndHeadOutsideTheBranchesAreImported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, git := maintenancetest.StartInstance(t, objstore.NewMemory()), createWorkTree(t)
		git.Run(t, "", "update-ref", "refs/wip", "main")
		git.Run(t, "", "symbolic-ref", "HEAD", "refs/wip")
		require.NoError(t, importDirectory(t, instance, git))
		require.NoError(t, os.Symlink("refs/heads/main", filepath.Join(git.Directory, ".git/refs/heads/alias")))
		require.NoError(t, importDirectory(t, instance, git))
	})
}

func TestBundlePrefersAConventionalDefaultBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, git := maintenancetest.StartInstance(t, objstore.NewMemory()), createWorkTree(t)
		git.Run(t, "", "checkout", "-b", "master", "release")
		git.Run(t, "", "branch", "develop")
		git.Run(t, "", "bundle", "create", "all.bundle", "--all")
		importer := newImporter(instance, "")
		importer.OpenSource = func() (*Source, error) { return OpenSource(t.Context(), filepath.Join(git.Directory, "all.bundle")) }
		_, err := importer.Run(t.Context())
		require.NoError(t, err)
		assert.Equal(t, "refs/heads/master", instance.Sync(name).Head)
	})
}

func TestInterruptedGitCommandReportsTheCancellation(t *testing.T) {
	git := createWorkTree(t)
	content := make([]byte, 1<<20) // It exceeds the buffer of a pipe, so git still runs at the first write.
	_, _ = rand.Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(git.Directory, "large"), content, 0o600))
	git.Run(t, "", "add", "large")
	git.Run(t, "", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-m", "large")
	source, err := OpenSource(t.Context(), git.Directory)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	output := progressFunc(func() {
		cancel()
		time.Sleep(time.Second)
	})
	require.ErrorIs(t, source.writePack(ctx, slices.Collect(maps.Values(source.refs)), nil, output), context.Canceled)
}

func TestMirrorIsImportedAlthoughGitRequiresAnExplicitBareRepository(t *testing.T) {
	git := createWorkTree(t)
	git.Run(t, "", "clone", "--mirror", ".", "mirror.git")
	writeFile(t, git, "global-config", "[safe]\nbareRepository = explicit\n")
	t.Setenv("GIT_CONFIG_GLOBAL", filepath.Join(git.Directory, "global-config"))
	source, err := OpenSource(t.Context(), filepath.Join(git.Directory, "mirror.git"))
	require.NoError(t, err)
	assert.Len(t, source.refs, 2)
}
