package repoimport

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

func TestImportFastForwardsATagThatItDidNotSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fork = "acme/fork"
		instance, git := maintenancetest.StartInstance(t, objstore.NewMemory()), createWorkTree(t)
		git.Run(t, "", "tag", "nightly", "release")
		require.NoError(t, importDirectory(t, instance, git))
		instance.Fork(name, fork)
		importer := newImporter(instance, "")
		importer.Repository, importer.OpenSource = instance.Open(fork), func() (*Source, error) { return OpenSource(t.Context(), git.Directory) }

		git.Run(t, "", "tag", "--force", "nightly", strings.TrimSpace(git.Run(t, "", "-c", "user.name=a", "-c", "user.email=a", "commit-tree", "-m", "root", "main^{tree}")))
		_, err := importer.Run(t.Context())
		require.ErrorContains(t, err, "would discard pushed commits")

		git.Run(t, "", "tag", "--force", "nightly", "main")
		updateCount, err := importer.Run(t.Context())
		require.NoError(t, err)
		assert.Equal(t, 1, updateCount)
	})
}

func TestPushThatMayNotCreateLeavesAnUnfinishedImportHidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		importer := newBundleImporter(t, instance)
		ctx, cancel := context.WithCancel(t.Context())
		importer.OnBatch = func(int) { cancel() }
		_, err := importer.Run(ctx)
		require.ErrorIs(t, err, context.Canceled)

		for code, request := range map[repostate.VerdictCode]ingest.Request{
			repostate.Restricted: {Policy: writelimit.Policy{Limits: writelimit.Limits{DeniesCreation: true}}},
			repostate.NotFound:   {RequiresRepository: true},
		} {
			request.Updates, request.Pack = []repostate.RefUpdate{{Name: trunk, New: testCommit.ID}}, bytes.NewReader(testCommit.Pack)
			result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(name), request)
			require.NoError(t, err)
			assert.Equal(t, code, result.Verdict.Code)
			require.True(t, instance.Sync(name).IsImporting)
		}
	})
}
