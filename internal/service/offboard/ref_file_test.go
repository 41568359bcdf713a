package offboard_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// abandonForkAfterItsRefFile leaves the keys of a fork of erasedName that has crashed before its creation.
func abandonForkAfterItsRefFile(t *testing.T, store objstore.Store, target reponame.Name) {
	crashed, done := maintenancetest.StartForkingInstance(t, store), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	pause := crashed.PauseBefore(func(request objstore.Request) bool {
		return strings.HasPrefix(request.Key, keys.GetPrefix(keys.UploadsRoot, target))
	})
	go func() {
		_, err := crashed.Node.Admin.Fork(ctx, "tester", erasedName, target)
		done <- err
	}()
	<-pause.Reached
	cancel()
	crashed.Stop()
	require.Error(t, <-done)
	require.Len(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.PacksRoot, target)), 1)
	require.Empty(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.LogRoot, target)))
}

func TestErasureRemovesTheRefFileOfAnAbandonedFork(t *testing.T) {
	for _, target := range []reponame.Name{"globex/a-fork", "globex/z-fork", "initech/fork"} {
		t.Run(string(target), func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				abandonForkAfterItsRefFile(t, store, target)
				require.Empty(t, purgeNamespace(t, server, true))
				require.Empty(t, listKeysWithText(t, store, personalText))
			})
		})
	}
}

func TestSweepsDeleteTheRefFileOfAnAbandonedFork(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		abandonForkAfterItsRefFile(t, store, "initech/fork")
		for range 4 {
			time.Sleep(3 * time.Hour)
			_, err := server.CollectActive(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: time.Hour}, maintenance.Observer{
				OnReport: func(_ maintenance.Report, err error) { assert.NoError(t, err) },
			})
			require.NoError(t, err)
		}
		require.Empty(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.PacksRoot, "initech/fork")))
	})
}
