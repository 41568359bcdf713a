package maintenance_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	secondFork reponame.Name = "team/second-fork"
	renamed    reponame.Name = "team/renamed"
)

func (c *cluster) forkRepository(source, target reponame.Name) {
	_, err := c.Node.Admin.Fork(c.t.Context(), "tester", source, target)
	require.NoError(c.t, err)
}

// purge returns the holders' names, each with the suffix " (deleted)" if it is deleted, and then the unverified relatives.
func (c *cluster) purge(name reponame.Name, statedIDs ...object.ID) (holderNames []string) {
	result, err := c.startInstance().Purge(c.t.Context(), name, statedIDs, maintenance.Observer{})
	require.NoError(c.t, err)
	for _, holder := range result.Holders {
		holderName := string(holder.Repository)
		if holder.IsDeleted {
			holderName += " (deleted)"
		}
		holderNames = append(holderNames, holderName)
	}
	for _, relative := range result.UnverifiedRelatives {
		holderNames = append(holderNames, string(relative)+" (unverified)")
	}
	return holderNames
}

// listKeysWithSecretID returns the keys whose content has the ID of the blob of topicCommit.
func (c *cluster) listKeysWithSecretID() []string {
	return slices.DeleteFunc(c.listKeys(""), func(key string) bool {
		data, _ := c.store.Get(c.t.Context(), key, objstore.Range{})
		return !bytes.Contains(data, topicCommit.BlobID.Bytes())
	})
}

func (c *cluster) listPacksWithSecret() []string {
	return slices.DeleteFunc(c.listKeysWithSecretID(), func(key string) bool { return !strings.HasSuffix(key, ".pack") })
}

func TestWarmInstanceServesNoObjectAfterItsPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "topic", topicCommit, noCommit)
		warm := c.Node.Repositories.Open(project)
		isServed := func() bool {
			state, err := warm.Log.ReadState(t.Context(), repolog.Bounded)
			require.NoError(t, err)
			_, _, err = warm.OpenObjects(state).ReadObject(t.Context(), topicCommit.BlobID)
			return err == nil
		}
		require.True(t, isServed())

		require.Empty(t, c.purge(project))

		assert.False(t, isServed())
	})
}

func TestPurgeNamesEveryHolderUntilTheObjectsAreGone(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.forkRepository(fork, secondFork)
		deleteRepository(c, secondFork)
		c.RequireCollect(project, zeroGrace)
		renameRepository(c, project, renamed)
		c.Push(renamed, "topic", topicCommit, noCommit)
		for _, name := range []reponame.Name{renamed, renamed, project} {
			assert.Equal(t, []string{"team/fork", "team/second-fork (deleted)"}, c.purge(name))
		}

		c.Push(fork, "topic", topicCommit, noCommit)
		assert.Equal(t, []string{"team/second-fork (deleted)"}, c.purge(fork))
		assert.False(t, c.HasObject(fork, topicCommit.BlobID))
		assert.NotEmpty(t, c.listPacksWithSecret())

		for _, name := range []reponame.Name{secondFork, fork, renamed, project} {
			assert.Empty(t, c.purge(name))
			assert.Empty(t, c.listPacksWithSecret())
			c.requireIntact(name)
		}
		assert.Empty(t, c.listKeys(keys.PurgesRoot))
	})
}

func TestPurgeFindsForkThatCopiedTheObjects(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		other := maintenancetest.NewCommit("other", baseCommit)
		c.Push(project, "other", noCommit, other)
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.Push(fork, "other", other, noCommit)
		assert.Equal(t, []string{"team/project"}, c.purge(fork))
		renameRepository(c, fork, renamed)
		c.runSweeps(2 * maintenance.DefaultRetention)

		c.Push(project, "topic", topicCommit, noCommit)
		assert.Equal(t, []string{"team/renamed"}, c.purge(project))

		for _, name := range []reponame.Name{project, renamed} {
			deleteRepository(c, name)
		}
		c.runSweeps(2 * maintenance.DefaultRetention)
		assert.Empty(t, slices.Concat(c.Sync(project).Pins, c.Sync(fork).Pins))
		assertOnlyLogsRemain(c)
	})
}

func TestPurgeOfDeletedForkIgnoresWhatItsSourceReaches(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		deleteRepository(c, fork)
		assert.Empty(t, c.purge(fork))
		assert.Empty(t, c.listPacksWithSecret())
	})
}

func TestPurgeDeletesGarbageAndDerivedKeysOfFormerName(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		crashPush(c, topicCommit)
		renameRepository(c, project, renamed)
		for _, name := range []reponame.Name{project, renamed} {
			c.putEmptyObject(keys.GetHintKey(name, keys.TipHint))
			c.putEmptyObject(keys.GetDerivedKey(name, keys.ClonePack, "ffffffff-1.pack"))
		}
		assert.Empty(t, c.purge(renamed))
		assert.Empty(t, slices.Concat(c.listPacksWithSecret(), c.listKeys(keys.HintsRoot), c.listKeys(keys.DerivedRoot)))
	})
}

// renameScenarios leave the secret on the branch topic of the repository renamed.
var renameScenarios = map[string]func(c *cluster){
	"renamed fork": func(c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		renameRepository(c, fork, secondFork)
		renameRepository(c, secondFork, renamed)
	},
	"renamed source": func(c *cluster) {
		c.forkRepository(project, fork)
		c.Push(project, "topic", noCommit, topicCommit)
		renameRepository(c, project, renamed)
	},
}

func TestSweepsPruneRenamedRepositoryThatSharesPacks(t *testing.T) {
	t.Parallel()
	for name, prepare := range renameScenarios {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				prepare(c)
				c.Push(renamed, "topic", topicCommit, noCommit)
				c.runSweeps(maintenance.DefaultRetention * 3 / 2)
				assert.Empty(t, c.listPacksWithSecret())
				for _, name := range []reponame.Name{project, fork, renamed} {
					c.requireIntact(name)
				}
			})
		})
	}
}

func newPurger(name reponame.Name) func(context.Context, *cluster, *maintenancetest.Instance) {
	return func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
		_, _ = paused.Purge(ctx, name, nil, maintenance.Observer{})
	}
}

func TestPurgeRepeatedAfterCrashRemovesPacksOfFormerNames(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			renameScenarios["renamed fork"](c)
			c.Push(renamed, "topic", topicCommit, noCommit)
		},
		runPaused:    newPurger(renamed),
		crashes:      true,
		runMeanwhile: func(c *cluster) { assert.Empty(c.t, c.purge(renamed)) },
		check:        func(t *testing.T, c *cluster) { assert.Empty(t, c.listPacksWithSecret()) },
	}.runAtEveryPause(t)
}

func TestPurgeOfForkRepeatedAfterCrashNamesItsSource(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			c.Push(project, "topic", noCommit, topicCommit)
			c.forkRepository(project, fork)
			c.Push(fork, "topic", topicCommit, noCommit)
		},
		runPaused:    newPurger(fork),
		crashes:      true,
		runMeanwhile: func(c *cluster) { assert.Equal(c.t, []string{"team/project"}, c.purge(fork)) },
		check:        func(t *testing.T, c *cluster) { assert.False(t, c.HasObject(fork, topicCommit.BlobID)) },
	}.runAtEveryPause(t)
}

// After random forks, renames, deletions and restores, an operator removes the secret from one repository after another.
func TestPurgeSucceedsExactlyWhenTheSecretIsGone(t *testing.T) {
	t.Parallel()
	const seedCount, stepCount = 40, 20
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				random, names := rand.New(rand.NewPCG(seed, 0)), []reponame.Name{project, fork, secondFork, renamed}
				c.Push(project, "topic", noCommit, topicCommit)
				for range stepCount {
					changeLineage(c, random.IntN(6), names[random.IntN(len(names))], names[random.IntN(len(names))])
				}
				random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
				names = slices.DeleteFunc(names, func(name reponame.Name) bool { return c.Sync(name).Slot == 0 })
				var rewritten []reponame.Name
				for _, name := range names {
					if c.Sync(name).Exists() {
						c.Push(name, "topic", topicCommit, noCommit)
						rewritten = append(rewritten, name)
					} else {
						c.purge(name)
					}
					for _, name := range slices.Backward(rewritten) {
						holders := c.purge(name)
						assert.Equal(t, len(c.listPacksWithSecret()) == 0, len(holders) == 0, "%s: holders %v", name, holders)
						c.requireIntact(name)
					}
				}
				assert.Empty(t, c.listPacksWithSecret())
			})
		})
	}
}

func changeLineage(c *cluster, action int, name, target reponame.Name) {
	switch exists, isTargetFree := c.Sync(name).Exists(), !c.Sync(target).Exists(); {
	case !exists:
		if action == 0 {
			_, _ = c.Node.Admin.Restore(c.t.Context(), "tester", name, repoadmin.RestoreOptions{}) // The name may have no deletion.
		}
	case action < 2 && isTargetFree:
		c.forkRepository(name, target)
	case action < 4 && isTargetFree:
		renameRepository(c, name, target)
	case action == 4:
		deleteRepository(c, name)
	case action == 5:
		c.runSweeps(3 * time.Hour)
	}
}

// By the first purge, no pack of the purged repository has the secret any more.
func TestPurgeAfterSweepsNamesAForkThatCopiedTheObjects(t *testing.T) {
	t.Parallel()
	for _, purged := range []reponame.Name{project, renamed} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.Push(project, "topic", noCommit, topicCommit)
			c.forkRepository(project, secondFork)
			c.Push(secondFork, "own", noCommit, secondCommit)
			renameRepository(c, secondFork, fork)
			c.Push(fork, "own", secondCommit, noCommit)
			c.Push(project, "topic", topicCommit, noCommit)
			c.runSweeps(2 * maintenance.DefaultRetention)
			if purged != project {
				renameRepository(c, project, purged)
			}
			require.Len(t, c.listPacksWithSecret(), 1)
			assert.Equal(t, []string{"team/fork"}, c.purge(purged))

			c.Push(fork, "topic", topicCommit, noCommit)
			assert.Empty(t, slices.Concat(c.purge(fork), c.purge(purged), c.listPacksWithSecret()))
		})
	}
}

func TestPurgeAfterSweepsNamesTheSourceOfAFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.Push(fork, "topic", topicCommit, noCommit)
		c.Push(fork, "main", baseCommit, maintenancetest.NewCommit("new root"))
		c.runSweeps(2 * maintenance.DefaultRetention)
		assert.Equal(t, []string{"team/project"}, c.purge(fork))
	})
}

// leakCommit has the blob of topicCommit, and does not descend from it.
var leakCommit = maintenancetest.NewCommit("topic")

// sweptScenarios leave the secret on the branch leak of fork, and unreachable in project.
var sweptScenarios = map[string]func(c *cluster){
	"fork pruned its first tip": func(c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, secondFork)
		c.Push(secondFork, "topic", topicCommit, secondCommit)
		renameRepository(c, secondFork, fork)
		c.Push(fork, "leak", noCommit, leakCommit)
		c.Push(fork, "topic", secondCommit, noCommit)
		c.Push(project, "topic", topicCommit, noCommit)
	},
	"secret was pushed to both": func(c *cluster) {
		c.forkRepository(project, fork)
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(fork, "leak", noCommit, leakCommit)
		c.Push(project, "topic", topicCommit, noCommit)
	},
	"source was deleted": func(c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.Push(fork, "leak", noCommit, leakCommit)
		c.Push(fork, "topic", topicCommit, noCommit)
		c.Push(fork, "main", baseCommit, maintenancetest.NewCommit("new root"))
		deleteRepository(c, project)
	},
	"source pruned under a new name": func(c *cluster) {
		c.forkRepository(project, fork)
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(fork, "leak", noCommit, leakCommit)
		renameRepository(c, project, renamed)
		c.Push(renamed, "topic", topicCommit, noCommit)
	},
	"source was deleted under a new name": func(c *cluster) {
		c.forkRepository(project, fork)
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(fork, "leak", noCommit, leakCommit)
		c.Push(fork, "main", baseCommit, maintenancetest.NewCommit("new root"))
		renameRepository(c, project, renamed)
		deleteRepository(c, renamed)
	},
}

func TestPurgeSearchesForObjectsThatSweepsDeleted(t *testing.T) {
	t.Parallel()
	for name, prepare := range sweptScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				prepare(c)
				c.runSweeps(2 * maintenance.DefaultRetention)
				require.Len(t, c.listPacksWithSecret(), 1)
				for range 2 {
					assert.Equal(t, []string{"team/fork"}, c.purge(project))
				}

				c.Push(fork, "leak", leakCommit, noCommit)
				assert.Empty(t, slices.Concat(c.purge(fork), c.purge(project)))
				assert.Empty(t, c.listKeysWithSecretID())
			})
		})
	}
}

func TestPurgeOfOldNameNamesTheNewOne(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		renameRepository(c, project, renamed)
		c.Push(renamed, "topic", noCommit, topicCommit)
		c.Push(renamed, "topic", topicCommit, noCommit)
		assert.Equal(t, []string{"team/renamed"}, c.purge(project))
		assert.Empty(t, slices.Concat(c.purge(renamed), c.purge(project), c.listKeysWithSecretID()))
	})
}

// convertToVersion1 marks every slot with format version 1, and deletes the keys that would contradict that.
func (c *cluster) convertToVersion1() {
	const versionOffset = 4
	c.Stop()
	for _, key := range slices.Concat(c.listKeys(keys.LogRoot), c.listKeys(keys.PurgesRoot), c.listKeys(keys.HintsRoot)) {
		data, err := c.store.Get(c.t.Context(), key, objstore.Range{})
		require.NoError(c.t, errors.Join(err, c.store.Delete(c.t.Context(), key)))
		if strings.Contains(key, "/slots/") {
			data = slices.Clone(data[:len(data)-crc32.Size])
			data[versionOffset] = 1
			data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
			require.NoError(c.t, c.store.Put(c.t.Context(), key, objstore.NewBody(data)))
		}
	}
	c.Instance = c.startInstance()
}

func TestPurgeAfterPruningByVersion1NeedsObjectIDs(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		sweptScenarios["fork pruned its first tip"](c)
		c.runSweeps(2 * maintenance.DefaultRetention)
		source := c.Sync(fork).Sources[0] // Version 1 removes a pin that covers nothing.
		c.Submit(source.Name, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{source.PinID}}})
		c.Submit(fork, repostate.Operation{ReleaseSource: &repostate.ReleaseSource{Source: source}})
		c.convertToVersion1()

		assert.Equal(t, []string{"team/fork (unverified)"}, c.purge(project))
		assert.Equal(t, []string{"team/fork"}, c.purge(project, topicCommit.BlobID))
		_, err := c.Purge(t.Context(), fork, []object.ID{topicCommit.BlobID}, maintenance.Observer{})
		require.ErrorIs(t, err, maintenance.ErrReachable)

		c.Push(fork, "leak", leakCommit, noCommit)
		assert.Empty(t, slices.Concat(c.purge(fork, topicCommit.BlobID), c.purge(project, topicCommit.BlobID), c.listKeysWithSecretID()))
	})
}

func TestPurgeDeletesCrashedPushToTheSource(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		c.Push(fork, "topic", topicCommit, noCommit)
		crashPush(c, topicCommit)
		time.Sleep(10 * time.Minute) // No instance decides the upload any more.
		assert.Empty(t, slices.Concat(c.purge(fork), c.listPacksWithSecret()))
	})
}

func TestPurgeSearchesForObjectsOfACondemnWithoutRecord(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		sweptScenarios["secret was pushed to both"](c)
		c.Submit(project, repostate.Operation{ValidatedAt: c.Sync(project).Slot, Condemn: &repostate.Condemn{Inputs: []string{c.Sync(project).Packs[1].Key}}})
		c.RequireCollect(project, purgePolicy)
		require.Len(t, c.listPacksWithSecret(), 1)
		assert.Equal(t, []string{"team/fork"}, c.purge(project))
	})
}
