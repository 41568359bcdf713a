package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// crossingSegmentLimit exceeds the objects of the output of mergeRandomPacks.
const crossingSegmentLimit = 6 * objectsPerCommit

func newCrossingOptions(instance *maintenancetest.Instance) job.Options {
	return job.Options{
		Store: instance.Recorder, OpenRepository: instance.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(crossingSegmentLimit),
		Attachments: maintenancetest.AttachEveryBlob, Forks: job.ForkPolicy{RetainedCohortSize: 1, MinDroppedBytes: 1},
	}
}

// mergeRandomPacks merges a few unoptimized packs of any age, attaches their blobs, and stores the reference list of the output.
func (r *randomBranches) mergeRandomPacks() {
	state, repo := r.Sync(r.name), r.Open(r.name)
	candidates := slices.DeleteFunc(job.ListMergeablePacks(state), func(pack *repostate.Pack) bool { return pack.IsCohort() || odb.IsOptimized(pack) })
	if len(candidates) < 2 {
		return
	}
	inputs := candidates[r.random.IntN(len(candidates)-1):]
	if inputs = inputs[:min(len(inputs), 2+r.random.IntN(3))]; job.SumObjectCounts(inputs) > crossingSegmentLimit {
		return
	}
	options := repack.Options{KeepsPointers: true, ListsReferences: true, Detachment: maintenancetest.AttachEveryBlob.Detachment}
	output, err := repack.MergePacks(r.t.Context(), repo.OpenObjects(state), inputs, options)
	require.NoError(r.t, err)
	defer output.Close()
	result, err := job.SubmitUpload(r.t.Context(), repo, repostate.Operation{ValidatedAt: state.Slot, Replace: repostate.NewReplace(inputs)}, output)
	require.NoError(r.t, err)
	env := job.NewEnvironment(newCrossingOptions(r.Instance))
	defer env.Close()
	require.NoError(r.t, pruning.StoreReferenceList(r.t.Context(), &job.Run{Environment: env, Repository: repo}, result.Pack, output.References))
}

// runPruning runs only the pruning of a sweep, with newCrossingOptions.
func (r *randomBranches) runPruning(ctx context.Context, instance *maintenancetest.Instance) error {
	env := job.NewEnvironment(newCrossingOptions(instance))
	defer env.Close()
	state, err := instance.Open(r.name).Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	run := &job.Run{Environment: env, Repository: instance.Open(r.name), Policy: defaultPolicy, InitialState: state}
	return pruning.NewPruner(run, buildqueue.New(env), uncontendedClaim{}).PruneObjects(ctx)
}

// runRandomChange never removes a retained value.
func (r *randomBranches) runRandomChange() {
	switch choice := r.random.IntN(24); {
	case choice < 16:
		r.changeBranch()
	case choice < 22:
		r.mergeRandomPacks()
	case choice < 23:
		require.NoError(r.t, r.TrySealPacks(r.t.Context(), r.name))
	}
}

// crossPruning pauses a pruning at a random request, makes other changes, and then resumes or cancels it.
func (r *randomBranches) crossPruning() {
	pruner := r.startInstance()
	defer pruner.Stop()
	pause := pruner.PauseAfterRequests(r.random.IntN(160))
	running := startTask(r.t, func(ctx context.Context) {
		if err := r.runPruning(ctx, pruner); ctx.Err() == nil {
			assert.NoError(r.t, err)
		}
	})
	select {
	case <-running.done:
		return
	case <-pause.Reached:
	}
	for range r.random.IntN(8) {
		r.runRandomChange()
	}
	switch r.random.IntN(5) {
	case 0:
		running.cancel()
	case 1:
		require.NoError(r.t, r.runPruning(r.t.Context(), r.Instance))
	case 2:
		r.collectWithoutGrace()
	}
	pause.Resume()
	<-running.done
}

func (r *randomBranches) collectWithoutGrace() {
	collector := maintenance.New(newCrossingOptions(r.Instance))
	defer collector.Close()
	_, err := collector.Collect(r.t.Context(), r.name, maintenance.Policy{Retention: maintenance.DefaultRetention}, maintenance.Observer{})
	require.NoError(r.t, err)
}

// PRUNING_SEEDS sets the number of seeds.
func TestPausedPartialPruningsKeepASourceAndItsForkIntact(t *testing.T) {
	t.Parallel()
	seedCount, _ := strconv.Atoi(os.Getenv("PRUNING_SEEDS"))
	for seed := range uint64(max(seedCount, 2)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(_ *testing.T, c *cluster) {
				source := newRandomBranches(c, rand.New(rand.NewPCG(seed, 2)))
				repositories := []*randomBranches{source}
				for round := range 10 {
					if round == 1+int(seed%3) {
						forkRefs(c, project, fork, "main")
						tips := map[string]maintenancetest.Commit{"main": source.tips["main"]}
						repositories = append(repositories, &randomBranches{c, fork, source.random, tips, slices.Clone(source.commits), map[int]time.Time{}})
					}
					time.Sleep(maintenance.DefaultRetention / 2 * time.Duration(source.random.IntN(5)))
					for _, r := range repositories {
						for range 20 + 10*r.random.IntN(3) {
							r.runRandomChange()
						}
						r.crossPruning()
					}
					for _, r := range repositories {
						r.requireRetainedValues()
					}
				}
			})
		})
	}
}
