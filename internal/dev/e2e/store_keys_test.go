package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestCommandsHonorManifestInKey(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	for _, isInKey := range []bool{true, false} {
		name := NewRepositoryName()
		cluster.NewWorkspace(t).WithEnv(fmt.Sprint("PACKLOG_MANIFEST_IN_KEY=", isInKey)).RunPacklog("repo", "create", name)
		page, err := store.List(t.Context(), objstore.ListQuery{Prefix: keys.GetUploadsPrefix(reponame.Name(name), 0)})
		require.NoError(t, err)
		require.NotEmpty(t, page.Objects)
		_, manifest := keys.CutManifest(page.Objects[0].Key)
		assert.Equal(t, isInKey, manifest != nil)
	}
}

// versitygw omits every directory of that name from its listings. The embedded store must not.
func TestRepositoryThatTheStoreDoesNotList(t *testing.T) {
	t.Parallel()
	const name = "unlisted/.sgwtmp"
	cluster, _ := startFixtureCluster(t)
	expectedRefs := pushInitialCommit(t, cluster.GetRemote(name)).ListRefs(".")
	require.Equal(t, expectedRefs, CloneRepository(t, FormatRemote(cluster.StartServer(t).URL, cluster.Token, name), "--mirror").ListRefs("."))
	require.Equal(t, name, cluster.NewWorkspace(t).RunPacklog("repo", "list"))
}

func TestEmbeddedStoreKeepsAFileWithoutAnETag(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.StoreDirectory, devcluster.Bucket, "copied"), []byte("first"), 0o600))
	require.ErrorIs(t, store.Create(t.Context(), "copied", []byte("second")), objstore.ErrExists)
}
