package revwalk_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

func TestWalkReservesMemoryForItsCommits(t *testing.T) {
	const commitCount = 5000
	var objects repotest.Objects
	tree := objects.AddTree()
	root := objects.AddCommit(0, tree)
	tip := root
	for index := range commitCount {
		tip = objects.AddCommit(1+index, tree, tip)
	}
	snapshot := objects.OpenView(t)
	for name, reachesRoot := range map[string]func(context.Context) (bool, error){
		"ancestor": func(ctx context.Context) (bool, error) { return revwalk.NewWalker(snapshot).IsAncestor(ctx, root, tip) },
		"merge base": func(ctx context.Context) (bool, error) {
			bases, err := revwalk.NewWalker(snapshot).FindMergeBases(ctx, revwalk.CommitChain{Base: tip}, root)
			return len(bases) == 1 && bases[0] == root, err
		},
	} {
		var reservedBytes int64
		isReached, err := revwalk.RunWithinBudget(t.Context(), func(byteCount int64) error {
			reservedBytes = byteCount
			return nil
		}, reachesRoot)
		require.NoError(t, err, name)
		assert.True(t, isReached, name)
		assert.GreaterOrEqual(t, reservedBytes, int64(commitCount*revwalk.MemoryPerCommit), name)
	}
}
