package maintenance_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// randomBranches pushes, rewinds and deletes branches whose commits build on each other's.
type randomBranches struct {
	*cluster
	name   reponame.Name
	random *rand.Rand
	tips   map[string]maintenancetest.Commit
	// commits holds every commit that was pushed, and discardTimes when a ref last lost each, by its index.
	commits      []maintenancetest.Commit
	discardTimes map[int]time.Time
}

func newRandomBranches(c *cluster, random *rand.Rand) *randomBranches {
	return &randomBranches{c, project, random, map[string]maintenancetest.Commit{"main": baseCommit}, []maintenancetest.Commit{baseCommit}, map[int]time.Time{}}
}

// changeBranch may build on a commit that has been pruned, which rejects the push.
func (r *randomBranches) changeBranch() {
	branch := []string{"main", "a", "b", "c", "d"}[r.random.IntN(5)]
	old, other := r.tips[branch], r.commits[max(len(r.commits)-1-r.random.IntN(30), 0)]
	content := fmt.Sprint("content ", r.random.IntN(40)) // Packs share blobs and trees.
	var next maintenancetest.Commit
	switch choice := r.random.IntN(10); {
	case choice < 3 && !old.ID.IsZero():
		next = maintenancetest.NewCommit(content, old)
	case choice < 6:
		next = maintenancetest.NewCommit(content, r.tips["main"])
	case choice < 7:
		next = maintenancetest.NewCommit(content, other)
	case choice < 8:
		next = maintenancetest.Commit{ID: other.ID, BlobID: other.BlobID}
	case branch == "main" || old.ID.IsZero():
		return
	}
	if result, err := r.TryPush(r.t.Context(), r.name, branch, old, next); err != nil || !result.Verdict.IsAccepted() {
		return
	}
	if index := slices.IndexFunc(r.commits, func(commit maintenancetest.Commit) bool { return commit.ID == old.ID }); index >= 0 {
		r.discardTimes[index] = time.Now()
	}
	if r.tips[branch] = next; next.Pack != nil {
		r.commits = append(r.commits, next)
	}
}

// requireRetainedValues relies on requireIntact for the closure of each value.
func (r *randomBranches) requireRetainedValues() {
	for _, index := range slices.Sorted(maps.Keys(r.discardTimes)) {
		if time.Since(r.discardTimes[index]) < maintenance.DefaultRetention-time.Minute {
			require.True(r.t, r.HasObject(r.name, r.commits[index].ID), "commit %d", index)
		}
	}
	r.requireIntact(r.name)
}

func TestSweepsPruneRandomHistoriesPartially(t *testing.T) {
	t.Parallel()
	const firstSeedWithAttachments = 4
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				r := newRandomBranches(c, rand.New(rand.NewPCG(seed, 0)))
				segmentLimit := int64(backlogSegmentLimit << (seed % 2))
				sweeper := maintenance.New(maintenance.Options{Store: c.Recorder, OpenRepository: c.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(segmentLimit)})
				defer sweeper.Close()
				sweep := func() {
					_, err := sweeper.Collect(t.Context(), project, defaultPolicy, maintenance.Observer{})
					require.NoError(t, err)
					r.requireRetainedValues()
				}
				for range 14 {
					for range 12 {
						r.changeBranch()
					}
					if isCompacting := r.random.IntN(2) == 0; isCompacting && seed >= firstSeedWithAttachments {
						require.NoError(t, c.TryMergeWithAttachments(t.Context(), project))
					} else if isCompacting {
						require.NoError(t, sweeper.Compact(t.Context(), project))
					}
					time.Sleep(maintenance.DefaultRetention / 3 * time.Duration(r.random.IntN(3)))
					if r.random.IntN(5) == 0 { // It also repacks and regroups, since the repository is quiet.
						sweep()
					}
					require.NoError(t, pruneLikeSweep(t.Context(), c.Instance, project, segmentLimit))
					r.requireRetainedValues()
				}
				assert.True(t, c.hasOperation(func(operation *repostate.Operation) bool {
					return operation.Condemn != nil && operation.Condemn.IsPartial && len(operation.Condemn.Inputs) > 0
				}))
				assert.Equal(t, seed >= firstSeedWithAttachments, c.hasOperation(func(operation *repostate.Operation) bool {
					return operation.Pack != nil && attachment.IsOwner(operation.Pack)
				}))

				for range 3 {
					time.Sleep(pruningDelay)
					sweep()
				}

				report := maintenancetest.RequireIntact(t, c.store, project)
				assert.Equal(t, report.ReachableObjectCount, report.ObjectCount)
			})
		})
	}
}
