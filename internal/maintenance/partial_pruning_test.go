package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pruningDelay is the time after the deletion of a ref at which its pruning is due.
const pruningDelay = maintenance.DefaultRetention*5/4 + time.Hour

// referencedCommit has no ref, and only an unreachable tree in a recent pack refers to its blob.
var referencedCommit = maintenancetest.NewCommit("referenced", baseCommit)

// uncontendedClaim lets prunings overlap, as they do if an instance pauses for longer than its claim.
type uncontendedClaim struct{}

func (uncontendedClaim) TryHold(context.Context) (func(), error) { return func() {}, nil }

// pruneLikeSweep runs only the pruning of a sweep, with segments of segmentLimit objects.
func pruneLikeSweep(ctx context.Context, instance *maintenancetest.Instance, name reponame.Name, segmentLimit int64) error {
	env := job.NewEnvironment(job.Options{Store: instance.Recorder, OpenRepository: instance.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(segmentLimit)})
	defer env.Close()
	state, err := instance.Open(name).Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	run := &job.Run{Environment: env, Repository: instance.Open(name), Policy: defaultPolicy, InitialState: state}
	return pruning.NewPruner(run, buildqueue.New(env), uncontendedClaim{}).PruneObjects(ctx)
}

// prunePartially prunes on a cold instance.
func (c *cluster) prunePartially(name reponame.Name) {
	c.t.Helper()
	require.NoError(c.t, pruneLikeSweep(c.t.Context(), c.startInstance(), name, backlogSegmentLimit))
}

// pushRecentBranches exceeds one segment of backlogSegmentLimit objects.
func pushRecentBranches(c *cluster, name reponame.Name, prefix string) {
	for index := range backlogSegmentLimit/objectsPerCommit + 1 {
		branch := fmt.Sprint(prefix, "-", index)
		c.Push(name, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
	}
}

// pushUnreachableTree adds a pack whose only object is a tree with blobID, like a thin base that no commit of its pack reaches.
func pushUnreachableTree(c *cluster, branch string, blobID object.ID) {
	var builder packtest.Builder
	builder.AddObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{{Name: []byte(branch), Mode: object.ModeFile, ID: blobID}}))
	c.Push(project, branch, noCommit, maintenancetest.Commit{ID: baseCommit.ID, Pack: builder.BuildPack()})
}

func pushAndDeleteBranch(c *cluster, commit maintenancetest.Commit) {
	c.Push(project, "deleted", noCommit, commit)
	c.Push(project, "deleted", commit, noCommit)
}

// preparePartialPruning lets topicCommit and referencedCommit expire, and then adds recent packs.
func preparePartialPruning(c *cluster) {
	pushAndDeleteBranch(c, topicCommit)
	pushAndDeleteBranch(c, referencedCommit)
	time.Sleep(pruningDelay + maintenance.DefaultRetention)
	pushUnreachableTree(c, "tree", referencedCommit.BlobID)
	pushRecentBranches(c, project, "recent")
}

func (c *cluster) listReferenceLists() []string {
	return c.listKeys(keys.GetDerivedKey(project, keys.ReferenceList, ""))
}

func TestPartialPruningKeepsRecentPacksAndAllThatTheyReferTo(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		recent := c.Sync(project).Packs[3:]

		c.prunePartially(project)

		state := c.Sync(project)
		assert.True(t, job.AreLive(recent, state.Packs))
		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		assert.False(t, c.HasObject(project, referencedCommit.ID))
		assert.True(t, c.HasObject(project, referencedCommit.BlobID))
		assert.Less(t, state.GetUploadFloor(), recent[0].Slot, "the recent uploads stay in the index")
		c.requireIntact(project)

		time.Sleep(pruningDelay)
		c.prunePartially(project)

		assert.False(t, c.HasObject(project, referencedCommit.BlobID), "a pruning is due without a further deletion")
		state = c.Sync(project)
		assert.LessOrEqual(t, state.LastDiscardSlot, state.PrunedThroughSlot, "none is due after one that surveyed every pack")
		c.assertNoDuplicates(project)
	})
}

func TestPartialPruningRebuildsAnUnusableReferenceList(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(data, other []byte) []byte{
		"deleted":         func(_, _ []byte) []byte { return nil },
		"empty":           func(_, _ []byte) []byte { return []byte{} },
		"truncated":       func(data, _ []byte) []byte { return data[:len(data)-21] },
		"of another pack": func(_, other []byte) []byte { return other },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				preparePartialPruning(c)
				c.crashBeforeCondemn()
				listKeys := c.listReferenceLists()
				require.Len(t, listKeys, 6)
				var lists [][]byte
				for _, key := range listKeys {
					data, err := c.store.Get(t.Context(), key, objstore.Range{})
					require.NoError(t, err)
					lists = append(lists, data)
				}
				otherIndex := slices.IndexFunc(lists, func(data []byte) bool {
					return !strings.Contains(string(data), string(referencedCommit.BlobID.Bytes()))
				})
				for index, key := range listKeys {
					require.NoError(t, c.store.Delete(t.Context(), key))
					if data := damage(lists[index], lists[otherIndex]); data != nil {
						require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody(data)))
					}
				}

				c.prunePartially(project)

				assert.False(t, c.HasObject(project, topicCommit.BlobID))
				assert.Len(t, c.listReferenceLists(), len(listKeys))
				c.requireIntact(project)
			})
		})
	}
}

// crashBeforeCondemn ends a pruning when it has stored its lists, and returns its stopped instance.
func (c *cluster) crashBeforeCondemn() *maintenancetest.Instance {
	crashed := c.startInstance()
	pause := crashed.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.PurgesRoot) })
	var err error
	running := startTask(c.t, func(ctx context.Context) { err = pruneLikeSweep(ctx, crashed, project, backlogSegmentLimit) })
	select {
	case <-pause.Reached:
	case <-running.done:
		require.Fail(c.t, "the pruning has recorded no dropped object", "error: %v", err)
	}
	running.cancel()
	<-running.done
	crashed.Stop()
	return crashed
}

func TestListsOutlastTheRetentionPeriodButNoPurge(t *testing.T) {
	t.Parallel()
	for name, deleteLists := range map[string]func(c *cluster){
		"expiry": func(c *cluster) { time.Sleep(pruningDelay); c.RequireCollect(project, defaultPolicy) },
		"purge":  func(c *cluster) { assert.Empty(c.t, c.purge(project)) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				preparePartialPruning(c)
				c.prunePartially(project)
				time.Sleep(pruningDelay)
				c.RequireCollect(project, defaultPolicy)
				require.NotEmpty(t, c.listReferenceLists())

				deleteLists(c)

				assert.Empty(t, c.listReferenceLists())
			})
		})
	}
}

func TestPartialPruningDefersAPackThatIsMostlyReachable(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "kept", noCommit, maintenancetest.NewCommit("kept", baseCommit))
		c.RequireCollect(project, zeroGrace)
		c.Push(project, "topic", topicCommit, noCommit)
		for _, isOverdue := range []bool{false, true} {
			time.Sleep(pruningDelay)
			pushRecentBranches(c, project, fmt.Sprint("overdue-", isOverdue))

			c.prunePartially(project)

			assert.Equal(t, isOverdue, !c.HasObject(project, topicCommit.BlobID))
			c.requireIntact(project)
		}
	})
}

func TestPruningStaysPartialIfRepacksHaveMixedTheRecentPacksWithOldOnes(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushAndDeleteBranch(c, topicCommit)
		time.Sleep(pruningDelay)
		pushRecentBranches(c, project, "recent")
		c.RequireCollect(project, maintenance.Policy{Retention: 100 * maintenance.DefaultRetention, Exhaustive: true})
		packs := c.Sync(project).Packs
		require.Len(t, packs, 1)

		c.prunePartially(project)

		assert.Equal(t, packs, c.Sync(project).Packs)
	})
}

func TestPartialPruningCopiesOnlyObjectsWithoutAnIntactCopyInASegment(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isDamaged, isResumed bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				large := make([]byte, 100<<10) // Its first block holds no index.
				_, _ = rand.NewChaCha8([32]byte{}).Read(large)
				head := maintenancetest.NewCommit(string(large), baseCommit)
				c.Push(project, "main", baseCommit, head)
				c.RequireCollect(project, zeroGrace)
				segment := c.Sync(project).Packs[0]
				copying := maintenancetest.NewCommitWithFiles(map[string]string{"a": "garbage", "b": string(large)}, head)
				pushAndDeleteBranch(c, copying)
				time.Sleep(pruningDelay)
				pushRecentBranches(c, project, "recent")
				if test.isResumed {
					c.Submit(project, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{c.Sync(project).Packs[1].Key}}})
				}
				if test.isDamaged {
					data, err := c.store.Get(t.Context(), segment.Key, objstore.Range{})
					require.NoError(t, err)
					data = slices.Clone(data)
					data[len(large)/2] ^= 1
					require.NoError(t, c.store.Put(t.Context(), segment.Key, objstore.NewBody(data)))
				}

				c.prunePartially(project)

				assert.False(t, c.HasObject(project, copying.BlobID))
				assert.Equal(t, test.isDamaged, job.SumSizes(c.Sync(project).Packs) > 2*int64(len(large)))
				_, _, err := c.startInstance().Open(project).OpenObjects(c.Sync(project)).ReadObject(t.Context(), head.BlobID)
				assert.NoError(t, err)
			})
		})
	}
}

func TestPartialPruningDropsALongBranchInBatchesWithoutCopyingIt(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const commitCount = 40 // Ten segments.
		tip, parent := noCommit, baseCommit
		for index := range commitCount {
			parent = maintenancetest.NewCommit(fmt.Sprint("version ", index), parent)
			c.Push(project, "long", tip, parent)
			tip = parent
		}
		c.Push(project, "long", tip, noCommit)
		time.Sleep(pruningDelay)
		pushRecentBranches(c, project, "recent")

		c.prunePartially(project)

		c.assertNoDuplicates(project)
		assert.Empty(t, c.listKeys(keys.PacksRoot))
		assert.Len(t, c.listKeys(keys.PurgesRoot), 3)
	})
}

// moveToNewPack leaves the objects of commit, which the pack at index holds, only in a new pack.
func moveToNewPack(c *cluster, commit maintenancetest.Commit, index int) {
	pushAndDeleteBranch(c, commit)
	c.Submit(project, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{c.Sync(project).Packs[index].Key}}})
	c.Submit(project, repostate.Operation{Retire: &repostate.Retire{}})
}

func TestPartialPruningFollowsAnOldPackIntoARecentOne(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "topic", topicCommit, secondCommit)
		pushAndDeleteBranch(c, referencedCommit)
		time.Sleep(pruningDelay)
		moveToNewPack(c, topicCommit, 1)
		pushRecentBranches(c, project, "recent")

		c.prunePartially(project)

		c.assertNoDuplicates(project)
	})
}

func TestBatchKeepsWhatThePacksOfALaterBatchReferTo(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushAndDeleteBranch(c, topicCommit)
		pushAndDeleteBranch(c, secondCommit)
		for index := range 20 {
			pushAndDeleteBranch(c, maintenancetest.NewCommit(fmt.Sprint("garbage ", index), baseCommit))
		}
		moveToNewPack(c, topicCommit, 1)
		time.Sleep(pruningDelay)
		pushRecentBranches(c, project, "recent")
		pruner, recordCount := c.startInstance(), 0
		pause := pruner.PauseBefore(func(request objstore.Request) bool {
			recordCount += strings.Count(request.Key, keys.PurgesRoot)
			return recordCount == 2
		})
		running := startTask(t, func(ctx context.Context) {
			assert.NoError(t, pruneLikeSweep(ctx, pruner, project, backlogSegmentLimit))
		})

		<-pause.Reached
		report, err := c.startInstance().Verify(project)
		pause.Resume()
		<-running.done

		require.NoError(t, err)
		assert.Empty(t, report.Problems, "between the batches")
		c.assertNoDuplicates(project)
	})
}

func TestPartialPruningKeepsAnObjectThatARecentPushHasOmitted(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		large := make([]byte, 2<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(large)
		expired, resending := maintenancetest.NewCommit(string(large), baseCommit), maintenancetest.NewCommitWithFiles(map[string]string{"moved": string(large)})
		pushAndDeleteBranch(c, expired)
		time.Sleep(pruningDelay + maintenance.DefaultRetention)
		require.Less(t, c.Push(project, "resending", noCommit, resending).Pack.Size, int64(len(large)))
		pushRecentBranches(c, project, "recent")

		c.prunePartially(project)

		assert.False(t, c.HasObject(project, expired.ID))
		c.assertNoDuplicates(project)
	})
}

// Earlier releases condemn packs of any age, and record nothing of their plan.
func TestSweepRetiresThePacksOfAnyCondemnWithoutSurveyingTheRecentOnes(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		packs := c.Sync(project).Packs
		c.Submit(project, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{packs[1].Key, packs[2].Key, packs[len(packs)-1].Key}}})
		pushRecentBranches(c, project, "later")

		c.prunePartially(project)

		assert.False(t, c.Sync(project).HasCondemnedPacks())
		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		assert.NotEmpty(t, c.listReferenceLists())
		c.requireIntact(project)
	})
}

func TestPartialPruningInAForkDropsInheritedPacksOnlyAsTheirSoleUser(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.Push(fork, "topic", topicCommit, noCommit)
		for _, isSoleUser := range []bool{false, true} {
			if isSoleUser {
				deleteRepository(c, project)
				c.RequireCollect(project, purgePolicy)
			}
			time.Sleep(pruningDelay)
			pushRecentBranches(c, fork, fmt.Sprint("sole-", isSoleUser))

			c.prunePartially(fork)

			assert.Equal(t, isSoleUser, !c.HasObject(fork, topicCommit.BlobID))
			c.requireIntact(fork)
		}
	})
}

func TestReferenceListsHoldNoManifestOfAnUpload(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		c.prunePartially(project)

		require.NotEmpty(t, c.listReferenceLists())
		for _, key := range c.listReferenceLists() {
			data, err := c.store.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, err)
			assert.NotContains(t, string(data), keys.UploadsRoot)
		}
	})
}
