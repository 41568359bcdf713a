package repoadmin_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestUnfinishedImportIsNotRenamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := maintenancetest.StartInstance(t, objstore.NewMemory())
		require.True(t, server.Submit("acme/app", repostate.Operation{Push: &repostate.Push{Options: []string{repostate.ImportOption}}}).State.IsImporting)
		_, err := server.Node.Admin.Rename(t.Context(), "admin", "acme/app", "acme/new")
		var rejection *repoadmin.RejectionError
		require.ErrorAs(t, err, &rejection)
		assert.Equal(t, repostate.NotFound, rejection.Verdict.Code)
		assert.True(t, server.Sync("acme/app").IsImporting)
		assert.False(t, server.Sync("acme/new").Exists())
	})
}
