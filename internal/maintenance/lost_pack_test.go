package maintenance_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// runWithUnreadablePack calls test for each kind of damage to the pack of tip, which is the branch "topic" of names.
// A corrupted pack has no fork, whose collection would read only its index.
func runWithUnreadablePack(t *testing.T, test func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, names []reponame.Name)) {
	content := make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	tip := maintenancetest.NewCommit(string(content))
	for name, damagePack := range map[string]func([]byte) []byte{
		"lost":      func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"corrupted": func(data []byte) []byte { return slices.Concat(data[:40<<10], []byte{^data[40<<10]}, data[40<<10+1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				key := c.Push(project, "topic", noCommit, tip).Pack.Key
				names := []reponame.Name{project}
				if name != "corrupted" {
					c.forkRepository(project, fork)
					names = []reponame.Name{fork, project}
				}
				data, err := c.store.Get(t.Context(), key, objstore.Range{})
				require.NoError(t, err)
				require.NoError(t, c.store.Delete(t.Context(), key))
				if data = damagePack(data); data != nil {
					require.NoError(t, c.store.Create(t.Context(), key, data))
				}
				test(t, c.store, tip, names)
			})
		})
	}
}

// cloneHistory writes the pack of tip's history on a cold instance, and indexes it.
func cloneHistory(t *testing.T, store objstore.Store, name reponame.Name, tip object.ID) error {
	instance := maintenancetest.StartInstance(t, store)
	objects := instance.Open(name).OpenObjects(instance.Sync(name))
	var plan *packgen.Plan
	var output bytes.Buffer
	err := objects.Retry(t.Context(), func() (err error) {
		history := reach.NewSet(objects)
		if err = history.AddHistory(t.Context(), []object.ID{tip}); err == nil {
			plan, err = packgen.PlanPack(t.Context(), history, packgen.Options{})
		}
		return err
	})
	if err == nil {
		err = plan.Write(t.Context(), &output)
	}
	if err != nil {
		return err
	}
	indexed, err := pack.Index(t.Context(), &output, pack.IndexOptions{})
	require.NoError(t, err)
	require.Len(t, indexed.Entries, 3)
	return indexed.Spool.Close()
}

func TestRepeatedPushReplacesAnUnreadablePack(t *testing.T) {
	runWithUnreadablePack(t, func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, names []reponame.Name) {
		for _, name := range names {
			require.ErrorIs(t, cloneHistory(t, store, name, tip.ID), odb.ErrDamaged)
			maintenancetest.StartInstance(t, store).Push(name, "copy", noCommit, tip)
			require.NoError(t, cloneHistory(t, store, name, tip.ID))

			maintenancetest.StartInstance(t, store).RequireCollect(name, maintenance.Policy{Exhaustive: true})
			require.NoError(t, cloneHistory(t, store, name, tip.ID))
			maintenancetest.RequireIntact(t, store, name)
		}
	})
}

func TestCollectionDropsAnUnreadablePackOnlyIfNothingNeedsIt(t *testing.T) {
	runWithUnreadablePack(t, func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, _ []reponame.Name) {
		time.Sleep(2 * time.Hour)
		instance := maintenancetest.StartInstance(t, store)
		packs := instance.Sync(project).Packs
		requireRefusal := func(retention time.Duration) {
			_, err := instance.TryCollect(t.Context(), project, maintenance.Policy{Exhaustive: true, Retention: retention})
			require.ErrorContains(t, err, "the other packs lack an object")
			require.Equal(t, packs, instance.Sync(project).Packs)
		}

		requireRefusal(0)
		instance.Push(project, "topic", tip, noCommit)
		requireRefusal(time.Hour)

		instance.RequireCollect(project, maintenance.Policy{Exhaustive: true})
		require.False(t, instance.HasObject(project, tip.ID))
	})
}
