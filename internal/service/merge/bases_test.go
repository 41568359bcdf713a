package merge_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
)

// addCrissCross adds branches that make and revert the same changes, with commit times
// that are often equal, and two tips that each merge all of them in a random order.
func (w *historyWriter) addCrissCross(random *rand.Rand, prefix string) {
	drawCommit := func(branch string, parents ...string) string {
		w.timeOffset = random.IntN(2)
		branch = prefix + "/" + branch
		w.addCommit(branch, files{"a": fmt.Sprint(random.IntN(2)), "b": fmt.Sprint(random.IntN(2)), "c": fmt.Sprint(random.IntN(2))}, parents...)
		return branch
	}
	ancestors := []string{drawCommit("root")}
	for index := range 3 {
		ancestors = append(ancestors, drawCommit(fmt.Sprint("inner", index), ancestors[random.IntN(len(ancestors))]))
	}
	bases := make([]string, 3+random.IntN(2))
	for index := range bases {
		order := random.Perm(len(ancestors))
		bases[index] = drawCommit(fmt.Sprint("base", index), []string{ancestors[order[0]], ancestors[order[1]]}[:1+random.IntN(2)]...)
	}
	for _, side := range []string{"ours", "theirs"} {
		order := random.Perm(len(bases))
		tip := bases[order[0]]
		for _, index := range order[1:] {
			tip = drawCommit(fmt.Sprint(side, index), tip, bases[index])
		}
		drawCommit(side, tip)
	}
}

func TestSeveralMergeBasesHaveGitsOrder(t *testing.T) {
	const historyCount = 60
	var history historyWriter
	for seed := range historyCount {
		history.addCrissCross(rand.New(rand.NewPCG(uint64(seed), 0)), strconv.Itoa(seed))
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	reader := browse.NewReader(nil, &repostate.State{}, comparison.objects())
	for seed := range historyCount {
		tips := comparison.git.ListIDs(t, "", "rev-parse", fmt.Sprint(seed, "/ours"), fmt.Sprint(seed, "/theirs"))
		assert.Zero(t, comparison.compareMerge(t, tips[0], tips[1]), "seed %d", seed)
		base, err := reader.FindMergeBase(t.Context(), tips[0], tips[1])
		require.NoError(t, err)
		assert.Equal(t, comparison.git.ListIDs(t, "", "merge-base", "--all", tips[0].String(), tips[1].String())[0].String(), base.ID.String(), "seed %d", seed)
	}
}
