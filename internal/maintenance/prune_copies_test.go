package maintenance_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// corruptPack inverts the byte at offset.
func (c *cluster) corruptPack(key string, offset int) {
	data, err := c.store.Get(c.t.Context(), key, objstore.Range{})
	require.NoError(c.t, err)
	data = slices.Clone(data)
	data[offset] ^= 0xff
	require.NoError(c.t, c.store.Put(c.t.Context(), key, objstore.NewBody(data)))
}

func TestPruningKeepsAnObjectThatAConcurrentPushStoresDamaged(t *testing.T) {
	t.Parallel()
	tip := newLargeCommit(200<<10, baseCommit)
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, tip)
		c.Push(project, "topic", tip, noCommit)
		pruner := c.startInstance()
		beforeCondemn := pruner.PauseBefore(isUpload)
		pruning := startTask(t, func(ctx context.Context) { _, _ = pruner.TryCollect(ctx, project, maintenance.Policy{}) })
		<-beforeCondemn.Reached
		c.corruptPack(c.Push(project, "copy", noCommit, tip).Pack.Key, 40<<10)
		beforeCondemn.Resume()
		<-pruning.done

		c.startInstance().RequireCollect(project, purgePolicy)
		c.requireIntact(project)
	})
}

func TestResumedPruningKeepsAnObjectWhoseOtherCopyIsUnreadable(t *testing.T) {
	t.Parallel()
	runWithUnreadablePack(t, func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, names []reponame.Name) {
		for _, name := range names {
			crashed := maintenancetest.StartInstance(t, store)
			intactKey := crashed.Push(name, "copy", noCommit, tip).Pack.Key
			crashed.Submit(name, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{intactKey}}})

			_, _ = maintenancetest.StartInstance(t, store).TryCollect(t.Context(), name, maintenance.Policy{})
			maintenancetest.StartInstance(t, store).RequireCollect(name, purgePolicy)

			maintenancetest.RequireIntact(t, store, name)
		}
	})
}

func TestCollectionKeepsADamagedPackWithTheOnlyIntactCopyOfAnObject(t *testing.T) {
	t.Parallel()
	parent := newLargeCommit(200<<10, baseCommit)
	tip := newLargeCommit(201<<10, parent)
	tip.Pack = concatenatePacks(parent.Pack, tip.Pack)
	for name, applyRemedy := range map[string]func(c *cluster){
		"third push": func(c *cluster) { c.Push(project, "third", noCommit, tip) },
		"ref deletion": func(c *cluster) {
			c.Push(project, "first", tip, noCommit)
			c.Push(project, "second", tip, noCommit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				packKeys := []string{c.Push(project, "first", noCommit, tip).Pack.Key, c.Push(project, "second", noCommit, tip).Pack.Key}
				c.corruptPack(packKeys[0], 100<<10)
				c.corruptPack(packKeys[1], 300<<10)

				_, err := c.startInstance().TryCollect(t.Context(), project, purgePolicy)

				require.Error(t, err)
				require.Subset(t, c.listKeys(""), packKeys)
				applyRemedy(c)
				c.startInstance().RequireCollect(project, purgePolicy)
				c.requireIntact(project)
			})
		})
	}
}

func TestCollectionDropsADamagedPackWhoseReplacementIsInheritedToo(t *testing.T) {
	t.Parallel()
	runWithUnreadablePack(t, func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, _ []reponame.Name) {
		const laterFork = "team/later-fork"
		instance := maintenancetest.StartInstance(t, store)
		instance.Push(project, "copy", noCommit, tip)
		instance.Fork(project, laterFork)

		maintenancetest.StartInstance(t, store).RequireCollect(laterFork, purgePolicy)

		maintenancetest.RequireIntact(t, store, laterFork)
	})
}
