package maintenance_test

import (
	"bytes"
	"crypto/sha1"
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
				c.forkRepository(project, fork)
				data, err := c.store.Get(t.Context(), key, objstore.Range{})
				require.NoError(t, err)
				require.NoError(t, c.store.Delete(t.Context(), key))
				if data = damagePack(data); data != nil {
					require.NoError(t, c.store.Create(t.Context(), key, data))
				}
				test(t, c.store, tip, []reponame.Name{fork, project})
			})
		})
	}
}

// cloneHistory writes the pack of tip's history on a cold instance, and indexes it.
func cloneHistory(t *testing.T, store objstore.Store, name reponame.Name, tip object.ID, commitCount int) error {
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
	require.Len(t, indexed.Entries, 3*commitCount)
	return indexed.Spool.Close()
}

func TestRepeatedPushReplacesAnUnreadablePack(t *testing.T) {
	t.Parallel()
	runWithUnreadablePack(t, func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, names []reponame.Name) {
		for _, name := range names {
			require.ErrorIs(t, cloneHistory(t, store, name, tip.ID, 1), odb.ErrDamaged)
			maintenancetest.StartInstance(t, store).Push(name, "copy", noCommit, tip)
			require.NoError(t, cloneHistory(t, store, name, tip.ID, 1))

			maintenancetest.StartInstance(t, store).RequireCollect(name, maintenance.Policy{Exhaustive: true})
			require.NoError(t, cloneHistory(t, store, name, tip.ID, 1))
			maintenancetest.RequireIntact(t, store, name)
		}
	})
}

func TestCollectionDropsAnUnreadablePackOnlyIfNothingNeedsIt(t *testing.T) {
	t.Parallel()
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

func TestPruningKeepsTheCopyThatReplacedADamagedObject(t *testing.T) {
	t.Parallel()
	for name, policy := range map[string]maintenance.Policy{"sweep": {}, "exhaustive": {Exhaustive: true}} {
		t.Run(name, func(t *testing.T) {
			runWithUnreadablePack(t, func(t *testing.T, store objstore.Store, tip maintenancetest.Commit, names []reponame.Name) {
				child := maintenancetest.NewCommit("child", tip)
				child.Pack = concatenatePacks(tip.Pack, child.Pack)
				for _, name := range names {
					instance := maintenancetest.StartInstance(t, store)
					instance.Push(name, "copy", noCommit, child)
					instance.Push(name, "copy", child, noCommit)

					if _, err := instance.TryCollect(t.Context(), name, policy); policy.Exhaustive {
						require.NoError(t, err)
					}

					require.NoError(t, cloneHistory(t, store, name, tip.ID, 1))
				}
			})
		})
	}
}

// concatenatePacks returns a SHA-1 pack with the entries of first and second, which must number fewer than 256.
func concatenatePacks(first, second []byte) []byte {
	const headerSize = 12
	data := slices.Concat(first[:len(first)-sha1.Size], second[headerSize:len(second)-sha1.Size])
	data[headerSize-1] += second[headerSize-1]
	checksum := sha1.Sum(data)
	return append(data, checksum[:]...)
}

func TestPruningKeepsAnObjectWhoseNewerCopyIsDamaged(t *testing.T) {
	t.Parallel()
	content := make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	tip := maintenancetest.NewCommit(string(content))
	child := maintenancetest.NewCommit("child", tip)
	child.Pack = concatenatePacks(tip.Pack, child.Pack)
	for name, test := range map[string]struct{ isExhaustive, isCached bool }{
		"cold sweep": {}, "warm sweep": {isCached: true}, "cold exhaustive": {isExhaustive: true}, "warm exhaustive": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				instance := maintenancetest.StartInstance(t, c.store)
				instance.Push(project, "topic", noCommit, child)
				key := instance.Push(project, "copy", noCommit, tip).Pack.Key
				instance.Push(project, "topic", child, noCommit)
				data, err := c.store.Get(t.Context(), key, objstore.Range{})
				require.NoError(t, err)
				data = slices.Clone(data)
				data[40<<10] ^= 1
				require.NoError(t, c.store.Delete(t.Context(), key))
				require.NoError(t, c.store.Create(t.Context(), key, data))
				if !test.isCached {
					instance = maintenancetest.StartInstance(t, c.store)
				}

				if _, err := instance.TryCollect(t.Context(), project, maintenance.Policy{Exhaustive: test.isExhaustive}); test.isExhaustive {
					require.NoError(t, err)
				}

				require.False(t, instance.HasObject(project, child.ID))
				require.NoError(t, cloneHistory(t, c.store, project, tip.ID, 1))
			})
		})
	}
}

func TestRepeatedPushReplacesADamagedFullSegment(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		collect := func() {
			_, err := newSmallMaintainer(t, c.startInstance()).Collect(t.Context(), project, purgePolicy, maintenance.Observer{})
			require.NoError(t, err)
		}
		content := make([]byte, 5<<20) // No read of the index loads the whole pack.
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		tip := maintenancetest.NewCommit(string(content))
		c.Push(project, "topic", noCommit, tip)
		collect()
		key := c.Sync(project).Packs[0].Key
		data, err := c.store.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody(slices.Concat(data[:3<<20], []byte{^data[3<<20]}, data[3<<20+1:]))))
		c.Push(project, "topic-copy", noCommit, tip)
		c.Push(project, "main-copy", noCommit, baseCommit)

		collect()

		c.requireIntact(project)
	})
}
