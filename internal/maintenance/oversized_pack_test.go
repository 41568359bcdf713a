package maintenance_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// The repack of one pack, such as that of an import, cannot be split.
func TestSweepsLeavePackThatExceedsTheSpoolToTheCommand(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store, content := objstore.NewMemory(), make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		command, tip := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit(string(content))
		importedKey := command.Push("acme/app", "main", maintenancetest.Commit{}, tip).Pack.Key
		instance, err := node.New(store, node.Options{Maintenance: maintenance.Options{Budget: admission.NewBudget(admission.BudgetOptions{
			Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 1 << 20}},
		})}})
		require.NoError(t, err)
		defer instance.Close()

		for range 3 {
			next := maintenancetest.NewCommit(tip.ID.String(), tip)
			command.Push("acme/app", "main", tip, next)
			for range 3 {
				time.Sleep(2 * maintenance.DefaultGrace)
				require.NoError(t, instance.Maintainer.Sweep(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, time.Minute))
			}
			tip = next
		}

		packs := command.Sync("acme/app").Packs
		require.Equal(t, importedKey, packs[0].Key)
		require.Len(t, packs, 2)
		if !odb.IsOptimized(packs[0]) {
			violation = errors.New("no sweep has optimized the pack")
		}
		require.Empty(t, maintenancetest.ListKeys(t, store, keys.DueRoot))
		maintenancetest.RequireIntact(t, store, "acme/app")
		command.RequireCollect("acme/app", maintenance.Policy{Exhaustive: true})
		require.True(t, odb.IsOptimized(command.Sync("acme/app").Packs[0]))
	})
	t.Run("sweeps optimize it", func(t *testing.T) { knownbug.ExpectFailure(t, violation, "no sweep has optimized") })
}
