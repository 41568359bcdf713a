package maintenance_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// packsPerBatch is the number of pushes that one batch of a partial pruning takes with backlogSegmentLimit.
const packsPerBatch = 4 * backlogSegmentLimit / objectsPerCommit

// prepareBatches lets the objects of batchCount batches expire, of which topicCommit is the oldest.
func prepareBatches(c *cluster, batchCount int) {
	pushAndDeleteBranch(c, topicCommit)
	for index := range batchCount*packsPerBatch - 1 {
		pushAndDeleteBranch(c, maintenancetest.NewCommit(fmt.Sprint("garbage ", index), baseCommit))
	}
	time.Sleep(pruningDelay + maintenance.DefaultRetention)
}

func TestBatchesOfAPruningReadTheReferenceListOfARecentPackOnce(t *testing.T) {
	t.Parallel()
	countListReads := func(t *testing.T, recentGroupCount int) (readCount int) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			prepareBatches(c, 3)
			for index := range recentGroupCount {
				pushRecentBranches(c, project, fmt.Sprint("recent-", index))
			}
			pruner := c.startInstance()

			require.NoError(t, pruneLikeSweep(t.Context(), pruner, project, backlogSegmentLimit))

			require.Len(t, c.listKeys(keys.PurgesRoot), 3)
			for _, request := range pruner.Recorder.GetStats().Requests {
				if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.GetDerivedKey(project, keys.ReferenceList, "")) {
					readCount++
				}
			}
		})
		return readCount
	}
	const packsPerGroup = backlogSegmentLimit/objectsPerCommit + 1
	assert.Equal(t, 9*packsPerGroup, countListReads(t, 10)-countListReads(t, 1))
}

func TestLaterBatchKeepsWhatTheChangesSinceTheFirstOneNeed(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(c *cluster, referenced, old *repostate.Pack){
		"child of an old commit": func(c *cluster, _, _ *repostate.Pack) { c.Push(project, "revived", noCommit, secondCommit) },
		"merge of an old and a recent pack": func(c *cluster, referenced, old *repostate.Pack) {
			state, inputs := c.Sync(project), []*repostate.Pack{old, referenced}
			output, err := repack.MergePacks(c.t.Context(), c.Open(project).OpenObjects(state), inputs, repack.Options{})
			require.NoError(c.t, err)
			defer output.Close()
			_, err = job.SubmitUpload(c.t.Context(), c.Open(project), repostate.Operation{ValidatedAt: state.Slot, Replace: repostate.NewReplace(inputs)}, output)
			require.NoError(c.t, err)
		},
		"condemned recent pack": func(c *cluster, referenced, _ *repostate.Pack) {
			c.Submit(project, repostate.Operation{ValidatedAt: c.Sync(project).Slot, Condemn: &repostate.Condemn{Inputs: []string{referenced.Key}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				prepareBatches(c, 2)
				old, referenced := c.Sync(project).Packs[2], c.Push(project, "referenced", noCommit, referencedCommit).Pack
				c.Push(project, "referenced", referencedCommit, maintenancetest.NewCommit("child", referencedCommit))
				pushRecentBranches(c, project, "recent")
				isChanged := false
				var pruner *maintenancetest.Instance
				pruner = maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					response, err := send(ctx)
					if request.Kind == objstore.KindCreate && strings.HasPrefix(request.Key, keys.LogRoot) && !isChanged && !c.Sync(project).HasCondemnedPacks() {
						isChanged = true
						change(c, referenced, old)
						pruner.Sync(project)
					}
					return response, err
				}))

				require.NoError(t, pruneLikeSweep(t.Context(), pruner, project, backlogSegmentLimit))

				require.True(t, isChanged)
				assert.False(t, c.Sync(project).HasCondemnedPacks())
				c.requireIntact(project)
			})
		})
	}
}

func TestReadsOfABatchDoNotGrowWithTheExpiredPacks(t *testing.T) {
	t.Parallel()
	countFirstBatchReads := func(batchCount int) (readCount int) {
		runOnCluster(t, func(_ *testing.T, c *cluster) {
			prepareBatches(c, batchCount)
			pushRecentBranches(c, project, "recent")

			for _, request := range c.crashBeforeCondemn().Recorder.GetStats().Requests {
				if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.UploadsRoot) {
					readCount++
				}
			}
		})
		return readCount
	}
	var violation error
	if smallCount, largeCount := countFirstBatchReads(1), countFirstBatchReads(10); largeCount > 2*smallCount {
		violation = fmt.Errorf("a batch makes %d reads of packs among ten times the expired packs, and otherwise %d", largeCount, smallCount)
	}
	knownbug.ExpectFailure(t, violation, "reads of packs among ten times the expired packs")
}
