package httpserver_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestOtherWriteWithASlowBodyObservesTheStateAtItsArrival(t *testing.T) {
	const repositoryPath = "/api/v1/repositories/acme/app"
	lfsPath := fmt.Sprintf("/acme/app.git/info/lfs/objects/%x", sha256.Sum256([]byte("content")))
	deleteRepository := func(t *testing.T, instance *maintenancetest.Instance) {
		_, err := instance.Node.Admin.Delete(t.Context(), "other", "acme/app")
		require.NoError(t, err)
	}
	reuseName := func(t *testing.T, instance *maintenancetest.Instance) {
		deleteRepository(t, instance)
		instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
	}
	protectAndUnprotect := func(t *testing.T, instance *maintenancetest.Instance) {
		for _, changes := range []repoadmin.Changes{{Protect: []string{"main"}}, {Unprotect: []string{"main"}}} {
			_, err := instance.Node.Admin.Configure(t.Context(), "other", "acme/app", changes)
			require.NoError(t, err)
		}
	}
	for name, write := range map[string]slowWrite{
		"commit":           {http.MethodPost, repositoryPath + "/commits", fmt.Sprintf(`{"ref": "main", "old": %q, "message": "m"}`, baseCommit.ID), advanceAndRollBack},
		"merge":            {http.MethodPost, repositoryPath + "/merges", `{"ref": "main", "sources": ["topic"]}`, advanceAndRollBack},
		"settings":         {http.MethodPatch, repositoryPath, `{"protect": ["main"]}`, protectAndUnprotect},
		"rename":           {http.MethodPost, repositoryPath + "/rename", `{"name": "acme/new"}`, reuseName},
		"LFS, deleted":     {http.MethodPut, lfsPath, "content", deleteRepository},
		"LFS, name reused": {http.MethodPut, lfsPath, "content", reuseName},
	} {
		t.Run(name, write.assertAppliesOnlyWithoutConflict)
	}
}
