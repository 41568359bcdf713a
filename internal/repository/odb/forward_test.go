package odb_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// The newest versions are stored whole, and no budget is left for encoding them again.
func TestFetchCopiesForwardDeltas(t *testing.T) {
	const fileSize, commitCount = 20_000, 300
	runWithFixture(t, func(t *testing.T, f *fixture) {
		root := f.addRootCommit(100, fileSize)
		tip := root
		for range commitCount {
			tip = f.addEdit(tip, 1)
		}
		f.addPack(f.listInCompactedOrder(tip), &trailer.GraphInput{Tips: []object.ID{tip}, MaxForwardBytes: 1 << 20})
		for _, offsetDeltas := range []bool{false, true} {
			query := revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{tip}}, Haves: []object.ID{root}, IsThin: true}
			selection, err := revwalk.NewWalker(f.openColdSnapshot()).SelectObjects(f.ctx, query)
			require.NoError(t, err)
			data := f.writePack(selection.Objects, packgen.Options{OffsetDeltas: offsetDeltas, ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints})
			f.requirePack(f.listReachable([]object.ID{tip}, root), data, f.listReachable([]object.ID{root})...)
			require.Less(t, len(data), commitCount*1000)
		}
	})
}
