package repoimport

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func runInBubble(t *testing.T, testName string, test func(t *testing.T)) {
	t.Run(testName, func(t *testing.T) { synctest.Test(t, test) })
}

func commitFile(t *testing.T, git gittest.Git, path, content string) {
	writeFile(t, git, path, content)
	git.Run(t, "", "config", "user.name", "test")
	git.Run(t, "", "config", "user.email", "test@example.com")
	git.Run(t, "", "add", path)
	git.Run(t, "", "commit", "--message", path)
}

func createBundle(t *testing.T, git gittest.Git, revisions ...string) string {
	path := filepath.Join(t.TempDir(), "bundle")
	git.Run(t, "", append([]string{"bundle", "create", path}, revisions...)...)
	return path
}

// importBundle runs without git in PATH.
func importBundle(t *testing.T, instance *maintenancetest.Instance, path string) error {
	defer t.Setenv("PATH", os.Getenv("PATH"))
	t.Setenv("PATH", t.TempDir())
	importer := newImporter(instance, "")
	importer.OpenSource = func() (*Source, error) { return OpenSource(t.Context(), path) }
	_, err := importer.Run(t.Context())
	return err
}

func generateText(lineCount int) string {
	var text strings.Builder
	for range lineCount {
		text.WriteString(rand.Text() + "\n")
	}
	return text.String()
}

func TestBundleImportStoresOnlyWhatItsRefsReach(t *testing.T) {
	// Each function adds objects that no imported ref reaches. Git makes their longer file the delta base of the imported one.
	addUnreachableObjects := map[string]func(t *testing.T, git gittest.Git, content string) (revision string){
		"stash": func(t *testing.T, git gittest.Git, content string) string {
			commitFile(t, git, "directory/file", content)
			writeFile(t, git, "untracked", "secret")
			git.Run(t, "", "stash", "--include-untracked")
			git.Run(t, "", "reset", "--hard", "HEAD~")
			return "--all"
		},
		"detached HEAD": func(t *testing.T, git gittest.Git, content string) string {
			git.Run(t, "", "checkout", "--detach")
			commitFile(t, git, "directory/file", content)
			return "--all"
		},
		"reflog": func(t *testing.T, git gittest.Git, content string) string {
			commitFile(t, git, "directory/file", content)
			git.Run(t, "", "reset", "--hard", "HEAD~")
			return "--reflog"
		},
	}
	for kind, addObjects := range addUnreachableObjects {
		for _, exclusion := range []string{"main", "^main~2"} {
			runInBubble(t, kind+" "+exclusion, func(t *testing.T) {
				store, git, content := objstore.NewMemory(), createWorkTree(t), generateText(200)
				instance := maintenancetest.StartInstance(t, store)
				commitFile(t, git, "edited", content)
				require.NoError(t, importBundle(t, instance, createBundle(t, git, "--all")))
				commitFile(t, git, "edited", content+"edit")
				content = generateText(200)
				commitFile(t, git, "directory/file", content)
				git.Run(t, "", "tag", "--annotate", "--message=tag", "v1")
				revision := addObjects(t, git, content+"secret")
				reachable := git.ListIDs(t, "", "rev-list", "--objects", "--no-object-names", "--branches", "--tags")
				unreachable := git.ListIDs(t, "", "rev-list", "--objects", "--no-object-names", revision, "--not", "--branches", "--tags")
				require.NotEmpty(t, unreachable)

				require.NoError(t, importBundle(t, instance, createBundle(t, git, revision, "main", "v1", exclusion)))

				for _, id := range unreachable {
					assert.False(t, instance.HasObject(name, id), "%s is stored", id)
				}
				assert.Equal(t, len(reachable), maintenancetest.RequireIntact(t, store, name).ReachableObjectCount)
			})
		}
	}
}

func TestIncrementalBundleWithALargeDeltaBaseIsImported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, git, content := objstore.NewMemory(), createWorkTree(t), strings.Repeat(generateText(1000), 200)
		instance := maintenancetest.StartInstance(t, store)
		commitFile(t, git, "large", content)
		fullBundle := createBundle(t, git, "main")
		commitFile(t, git, "large", content+"edit")
		incrementalBundle := createBundle(t, git, "main~..main")

		require.ErrorContains(t, importBundle(t, instance, incrementalBundle), "missing necessary objects")
		require.NoError(t, importBundle(t, instance, fullBundle))
		require.NoError(t, importBundle(t, instance, incrementalBundle))

		assert.Equal(t, git.ResolveRevision(t, "main"), instance.Sync(name).GetHeadID())
		maintenancetest.RequireIntact(t, store, name)
	})
}

func TestTruncatedBundleIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, path := maintenancetest.StartInstance(t, objstore.NewMemory()), createBundle(t, createWorkTree(t), "--all")
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, info.Size()-30))

		require.ErrorIs(t, importBundle(t, instance, path), pack.ErrCorrupt)

		assert.False(t, instance.Sync(name).Exists())
	})
}
