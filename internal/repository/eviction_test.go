package repository_test

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestObjectSourceDoesNotKeepEvictedRepositoryInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, commit := objstore.NewMemory(), maintenancetest.NewCommit("content")
		writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		writer.Push("acme/app", "main", maintenancetest.Commit{}, commit)
		objects, evicted := reader.Open("acme/app").OpenObjects(reader.Sync("acme/app")), weak.Make(reader.Open("acme/app"))

		time.Sleep(time.Hour)
		runtime.GC()
		require.Nil(t, evicted.Value())

		writer.RequireCollect("acme/app", maintenance.Policy{Exhaustive: true})
		_, content, err := objects.ReadObject(t.Context(), commit.BlobID)
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
	})
}
