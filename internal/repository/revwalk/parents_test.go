package revwalk_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

func TestWalkReservesMemoryForManyParents(t *testing.T) {
	const commitCount, parentCount = 10, 5000
	fixture := odbtest.NewFixture(t, object.SHA1, 1, 0)
	root := fixture.AddRootCommit(1, 1)
	tip := root
	for range commitCount {
		tip = fixture.AddCommit(nil, slices.Repeat([]object.ID{tip}, parentCount)...)
	}
	fixture.AddPack(fixture.ListReachable([]object.ID{tip}), nil)

	var reservedBytes int64
	isAncestor, err := revwalk.RunWithinBudget(t.Context(), func(byteCount int64) error {
		reservedBytes = byteCount
		return nil
	}, func(ctx context.Context) (bool, error) {
		return revwalk.NewWalker(fixture.OpenColdView()).IsAncestor(ctx, root, tip)
	})

	require.NoError(t, err)
	require.True(t, isAncestor)
	require.Greater(t, reservedBytes, int64(commitCount*parentCount*packreader.IDBytes))
}
