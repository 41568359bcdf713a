package repoimport

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// runOverlappedImport calls overlap once importer has read the refs of its source.
func runOverlappedImport(t *testing.T, importer *Importer, overlap func()) error {
	openSource := importer.OpenSource
	importer.OpenSource = func() (*Source, error) {
		defer overlap()
		return openSource()
	}
	_, err := importer.Run(t.Context())
	return err
}

func TestDelayedImportDoesNotUndoALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		delayed, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		const laterBranch = "refs/heads/later"
		_, err := newImporter(other, trunk).Run(t.Context())
		require.NoError(t, err)
		require.NoError(t, runOverlappedImport(t, newImporter(delayed, trunk), func() {
			_, err := newImporter(other, laterBranch).Run(t.Context())
			require.NoError(t, err)
		}))
		state := other.Sync(name)
		require.Equal(t, []any{laterBranch, testCommit.ID}, []any{state.Head, state.GetHeadID()})
	})
}

// progressFunc runs while the source writes its pack.
type progressFunc func()

func (f progressFunc) Write(data []byte) (int, error) {
	f()
	return len(data), nil
}

func TestFirstImportFollowsACreationButNoDeletion(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			delayed, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
			importer := newImporter(delayed, trunk)
			importer.Progress = progressFunc(func() {
				other.Submit(name, repostate.Operation{Create: &repostate.Create{}})
				if isDeleted {
					other.Submit(name, repostate.Operation{Delete: &repostate.Delete{}})
				}
			})
			_, err := importer.Run(t.Context())
			require.Equal(t, isDeleted, err != nil, "%v", err)
			require.Equal(t, !isDeleted, other.Sync(name).Exists())
		})
	}
}
