package maintenance_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

var replicaNames = []reponame.Name{project, fork, renamed, "team/other"}

func (c *cluster) readBucket() map[string][]byte {
	contents := make(map[string][]byte)
	for _, key := range c.listKeys("") {
		contents[key], _ = c.store.Get(c.t.Context(), key, objstore.Range{})
	}
	return contents
}

// replaceWithLaggingReplica makes random changes, and then removes a random subset of the keys that they wrote.
// It gives each key a new modification time, and returns the original ones.
func (c *cluster) replaceWithLaggingReplica(random *rand.Rand) (originalTimes map[string]time.Time) {
	contents, ctx := c.readBucket(), c.t.Context()
	originalTimes = make(map[string]time.Time)
	isReplicated := maps.Clone(contents)
	for step := range 14 {
		name, other := replicaNames[random.IntN(len(replicaNames))], replicaNames[random.IntN(len(replicaNames))]
		switch choice := random.IntN(7); { // Rejections are expected.
		case !c.Sync(name).Exists() && choice < 4:
			_, _ = c.Node.Admin.Fork(ctx, "tester", other, name)
		case !c.Sync(name).Exists() || choice == 0:
			_, _ = c.Node.Admin.Rename(ctx, "tester", other, name)
		case choice == 1:
			deleteRepository(c, name)
		case choice == 2:
			addLargeObject(c, name)
		case choice == 3:
			c.RequireCollect(name, zeroGrace)
		default:
			c.Push(name, fmt.Sprint("step-", step), noCommit, maintenancetest.NewCommit(fmt.Sprint(step), baseCommit))
		}
		maps.Copy(contents, c.readBucket())
		for info, err := range objstore.ListAll(ctx, c.store, objstore.ListQuery{}) {
			require.NoError(c.t, err)
			originalTimes[info.Key] = info.ModifiedAt
		}
	}
	c.Stop()
	time.Sleep(10 * time.Minute)
	c.store = objstore.NewMemory()
	for _, key := range slices.Sorted(maps.Keys(contents)) {
		if _, isOld := isReplicated[key]; isOld || random.IntN(8) > 0 {
			require.NoError(c.t, c.store.Create(ctx, key, contents[key]))
		}
	}
	c.Instance = c.startInstance()
	return originalTimes
}

func (c *cluster) requireReplicaIsWhole() {
	for _, name := range replicaNames {
		if c.Sync(name).Sequence > 0 {
			c.requireIntact(name)
		}
	}
}

// requireNoUploadWithBase requires that no upload of name dates the slot after baseSlot.
func (c *cluster) requireNoUploadWithBase(name reponame.Name, baseSlot uint64) {
	for _, key := range c.listKeys(keys.GetPrefix(keys.UploadsRoot, name)) {
		upload, _ := keys.ParseUploadKey(key)
		require.NotEqual(c.t, baseSlot, upload.Base, "recover asks for --discard-missing-logs despite %s", key)
	}
}

func TestLaggingReplicaIsWholeAfterAnInterruptedRecovery(t *testing.T) {
	modes := []struct{ hasOriginalTimes, startsWithoutFlag bool }{{false, false}, {false, true}, {true, false}}
	if os.Getenv("TEST_LONG") == "" {
		modes = modes[:1]
	}
	for seed := range uint64(100) {
		for _, mode := range modes {
			t.Run(fmt.Sprintf("seed %d, %+v", seed, mode), func(t *testing.T) {
				t.Parallel()
				runOnCluster(t, func(t *testing.T, c *cluster) {
					random := rand.New(rand.NewPCG(seed, 0))
					if originalTimes := c.replaceWithLaggingReplica(random); mode.hasOriginalTimes {
						c.store = maintenancetest.ReportOriginalTimes(c.store, originalTimes)
					}
					expected := c.readBucket()
					missingNames := maintenancetest.ListMissingLogs(t, c.store, recovery.Options{})
					require.Equal(t, expected, c.readBucket())
					for _, name := range missingNames {
						if mode.hasOriginalTimes && len(c.listKeys(keys.GetSlotsPrefix(name))) > 0 {
							c.requireNoUploadWithBase(name, 0)
						}
					}
					options := recovery.Options{DiscardsMissingLogs: len(missingNames) > 0}
					switch writeCount := random.Int64N(20); {
					case !mode.startsWithoutFlag:
						maintenancetest.RecoverUntilCrash(t, c.store, options, writeCount)
					case len(missingNames) == 0: // The first mode is identical.
						return
					default:
						maintenancetest.RecoverUntilCrash(t, c.store, recovery.Options{}, writeCount)
						require.Equal(t, missingNames, maintenancetest.ListMissingLogs(t, c.store, recovery.Options{}))
					}

					c.recoverWithOptions(options)
					c.requireReplicaIsWhole()
					c.runSweeps(4 * time.Hour)
					c.requireReplicaIsWhole()
				})
			})
		}
	}
}

func TestLaggingReplicaOfAnIdleRepositoryNeedsTheFlagOnlyForASlotWithoutItsUpload(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				time.Sleep(30 * 24 * time.Hour)
				originalTimes := c.replaceWithLaggingReplica(rand.New(rand.NewPCG(seed, 1)))
				c.store = maintenancetest.ReportOriginalTimes(c.store, originalTimes)

				for _, report := range maintenancetest.RequireRecover(t, c.store, recovery.Options{DryRun: true}) {
					if !strings.Contains(report.Damage, "--discard-missing-logs") || len(c.listKeys(keys.GetSlotsPrefix(report.Repository))) == 0 {
						continue
					}
					var headSlot uint64
					for len(c.listKeys(keys.GetSlotKey(report.Repository, headSlot+1))) > 0 {
						headSlot++
					}
					assert.True(t, headSlot == 0 || headSlot == 1 && report.Repository == project, "slot %d is recent: %s", headSlot, report.Damage)
					c.requireNoUploadWithBase(report.Repository, headSlot)
				}
				c.recoverWithOptions(recovery.Options{DiscardsMissingLogs: true})
				c.runSweeps(4 * time.Hour)
				c.requireReplicaIsWhole()
			})
		})
	}
}

func TestRecoveryLosesNothingOfAReplicaWithHalfOfARepack(t *testing.T) {
	for _, hasSlot := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			slot := c.Push(project, "topic", noCommit, topicCommit).Slot
			if hasSlot {
				c.RequireCollect(project, namedCollectionPolicy)
				c.Push(project, "topic", topicCommit, secondCommit)
				require.NoError(t, c.store.Delete(t.Context(), c.listKeys(keys.PacksRoot)...))
				c.truncateLogs(nil)
			} else {
				c.RequireCollect(project, zeroGrace)
				c.truncateLogs(map[reponame.Name]uint64{project: slot})
			}
			_, err := c.TryCollect(t.Context(), project, zeroGrace)
			require.ErrorIs(t, err, maintenance.ErrNeedsRecovery)
			assert.Empty(t, c.recoverBucket()[0].Lost)
			c.runSweeps(4 * time.Hour)
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, c.store, project).RefCount)
		})
	}
}

func TestRecoveryDoesNotRollBackFurtherThanTheMaximumLag(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		lostKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
		time.Sleep(2 * recovery.DefaultMaxLag)
		c.Push(project, "topic", topicCommit, secondCommit)
		c.Stop()
		require.NoError(t, c.store.Delete(t.Context(), lostKey))
		expected := c.readBucket()
		assert.NotEmpty(t, maintenancetest.RequireRecover(t, c.store, recovery.Options{})[0].Damage)
		require.Equal(t, expected, c.readBucket())
		assert.Len(t, maintenancetest.RequireRecover(t, c.store, recovery.Options{MaxLag: 3 * recovery.DefaultMaxLag})[0].Lost, 2)
		c.requireIntact(project)
	})
}

func TestCollectionOfAnUnrecoveredCopyKeepsThePacksOfUnpinnedDescendants(t *testing.T) {
	for projectSlot := uint64(1); projectSlot <= 3; projectSlot++ {
		for forkSlot := range uint64(2) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, topicCommit)
				c.forkRepository(project, fork)
				c.forkRepository(fork, renamed)
				c.truncateLogs(map[reponame.Name]uint64{project: projectSlot, fork: forkSlot})
				pushBranches(c, 4)
				for range 3 {
					time.Sleep(maintenance.DefaultRetention)
					assert.Contains(t, strings.Join(c.collectActive(), "\n"), "packlog recover")
				}
				c.recoverBucket()
				assert.Equal(t, 2, maintenancetest.RequireIntact(t, c.store, renamed).RefCount)
			})
		}
	}
}
