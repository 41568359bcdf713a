package merge_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pushBranch creates branch with commitCount commits on top of parents, one push each. They change only the file of that name.
func pushBranch(instance *maintenancetest.Instance, branch string, commitCount int, parents ...maintenancetest.Commit) (commits []maintenancetest.Commit) {
	var tip maintenancetest.Commit
	for index := range commitCount {
		commit := maintenancetest.NewCommitWithFiles(map[string]string{"file": "base", branch: strconv.Itoa(index)}, parents...)
		instance.Push(testRepository, branch, tip, commit)
		tip, parents, commits = commit, []maintenancetest.Commit{commit}, append(commits, commit)
	}
	return commits
}

// measureLateMerge returns the reads of packs and the round trips of a merge whose source forked batchCount batches ago.
func measureLateMerge(t *testing.T, batchCount int) (readCount, roundTrips int) {
	const branchesPerBatch, commitsPerBranch = 4, 4
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer := maintenancetest.StartInstance(t, store)
		base := maintenancetest.NewCommit("base")
		writer.Push(testRepository, "main", maintenancetest.Commit{}, base)
		for batchIndex := range batchCount {
			var branches []string
			for index := range branchesPerBatch {
				branches = append(branches, fmt.Sprintf("%d-%d", batchIndex, index))
				pushBranch(writer, branches[index], commitsPerBranch, base)
			}
			requireResults(t, writer, newRequest(writer, repostate.ByMergeCommit, branches...))
		}
		pushBranch(writer, "late", commitsPerBranch, base)
		instance := maintenancetest.StartInstance(t, store)
		instance.Sync(testRepository)
		instance.Recorder.Reset()
		require.Equal(t, repostate.Merged, requireResults(t, instance, newRequest(instance, repostate.ByMergeCommit, "late"))[0].Status)
		stats := instance.Recorder.GetStats()
		for _, request := range stats.Requests {
			if request.Kind == objstore.KindGet && strings.HasSuffix(request.Key, ".pack") {
				readCount++
			}
		}
		roundTrips = stats.RoundTrips
	})
	return readCount, roundTrips
}

func TestReadsOfAMergeDoNotGrowWithTheMergesSinceItsSourceForked(t *testing.T) {
	t.Parallel()
	expectedReadCount, _ := measureLateMerge(t, 2)
	readCount, roundTrips := measureLateMerge(t, 20)
	assert.LessOrEqual(t, readCount, expectedReadCount, "the full search makes 345")
	assert.LessOrEqual(t, roundTrips, 13, "the full search takes 16")
}

// The sources fork from tips, from commits inside a batch and from each other, and some merge the branch.
func TestMergeBasesFromRecentUpdatesEqualThoseOfTheFullSearch(t *testing.T) {
	t.Parallel()
	methods := []repostate.MergeMethod{repostate.ByMergeCommit, repostate.ByMergeCommit, repostate.BySquash, repostate.ByRebase, repostate.ByFastForward}
	forkPointCount := 0
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			instance, random := maintenancetest.StartInstance(t, objstore.NewMemory()), rand.New(rand.NewPCG(seed, 0))
			tips := pushBranch(instance, "main", 1)
			commits := []maintenancetest.Commit{tips[0]}
			for round := range 12 {
				var branches []string
				for index := range 1 + random.IntN(3) {
					var parents []maintenancetest.Commit
					for range 1 + random.IntN(4)/3 {
						candidates := [][]maintenancetest.Commit{tips, tips, commits}[random.IntN(3)]
						parents = append(parents, candidates[random.IntN(len(candidates))])
					}
					branches = append(branches, fmt.Sprintf("%d-%d", round, index))
					commits = append(commits, pushBranch(instance, branches[index], 1+random.IntN(3), parents...)...)
				}
				if random.IntN(12) == 0 {
					pushToMain(t, instance, instance, round)
				}
				for _, result := range requireResults(t, instance, newRequest(instance, methods[random.IntN(len(methods))], branches[random.IntN(2):]...)) {
					commits = append(commits, maintenancetest.Commit{ID: result.Tip})
				}
				tips = append(tips, readMain(instance))
				state := instance.Sync(testRepository)
				for _, theirs := range commits {
					secondParents := []object.ID{commits[random.IntN(len(commits))].ID}[:random.IntN(2)]
					bases, expected, hasForkPoint, err := instance.Node.Merger.CompareMergeBases(t.Context(), instance.Open(testRepository), state, mainRef, secondParents, theirs.ID)
					require.NoError(t, err)
					require.Equal(t, expected, bases, "seed %d, round %d", seed, round)
					if hasForkPoint {
						forkPointCount++
					}
				}
			}
		})
	}
	assert.Greater(t, forkPointCount, 200)
}
