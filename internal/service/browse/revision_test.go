package browse_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestRevisionNamesTheRefThatAWriteUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		repo := instance.Open("acme/app")
		for _, name := range []string{
			"tags/v1", "heads/tags/v1", "heads/refs/tags/v1", "tags/tags/v1", "heads/main", "tags/main", "tags/heads/main", "heads/heads/main",
			"heads/tags/v2", "pull/1/head", "tags/refs/heads/unborn",
		} {
			commit := maintenancetest.NewCommit(name)
			request := ingest.Request{Updates: []repostate.RefUpdate{{Name: "refs/" + name, New: commit.ID}}, Pack: bytes.NewReader(commit.Pack)}
			result, err := instance.Node.Ingester.Push(t.Context(), repo, request)
			require.NoError(t, err)
			require.Zero(t, result.Verdict)
		}
		state := instance.Submit(repo.Name, repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/unborn"}}).State
		reader := browse.NewReader(repo.Log, state, repo.OpenObjects(state))
		for revision, expectedName := range map[string]string{
			"v1": "tags/v1", "tags/v1": "tags/v1", "refs/tags/v1": "tags/v1", "heads/tags/v1": "heads/tags/v1",
			"main": "heads/main", "heads/main": "heads/main", "tags/v2": "heads/tags/v2", "pull/1/head": "pull/1/head",
		} {
			id, err := reader.ResolveCommitID(t.Context(), revision)
			require.NoError(t, err)
			assert.Equal(t, maintenancetest.NewCommit(expectedName).ID.String(), id.String(), revision)
		}
		_, err := reader.ResolveCommitID(t.Context(), "HEAD")
		require.ErrorIs(t, err, browse.ErrNotFound)
	})
}
