package odb_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// planOldSnapshot plans the tree of a commit whose files are stored as deltas of
// later versions, so that editCount of them must be encoded again.
func planOldSnapshot(t *testing.T, f *fixture, cache *odb.Cache, fileCount, editCount int) (*packgen.Plan, []object.ID) {
	t.Helper()
	root := f.addRootCommit(fileCount, 100_000)
	f.addCompactedPack(f.addEdit(root, editCount))
	set := f.selectShallow(f.openSnapshot(cache), root)
	ids, err := set.ListIDs(f.ctx)
	require.NoError(t, err)
	plan, err := packgen.PlanPack(f.ctx, set, packgen.Options{OffsetDeltas: true})
	require.NoError(t, err)
	return plan, ids
}

func TestEncodingOverlapsStoreReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		plan, ids := planOldSnapshot(t, f, f.newCache(odb.CacheOptions{}), 300, 300)
		f.recorder.Reset()
		var output bytes.Buffer

		require.NoError(t, plan.Write(f.ctx, &output))

		f.requirePack(ids, output.Bytes())
		require.LessOrEqual(t, f.recorder.GetStats().RoundTrips, 4)
	})
}

func TestEncodedEntriesSurviveReplacement(t *testing.T) {
	for name, editCount := range map[string]int{"recorded": 5, "encoded again": 400} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				plan, ids := planOldSnapshot(t, f, f.newCache(odb.CacheOptions{MemoryBytes: 1}), 400, editCount)
				require.NoError(t, plan.Write(f.ctx, io.Discard))
				var repeated bytes.Buffer
				require.NoError(t, plan.Write(f.ctx, &repeated))
				f.requirePack(ids, repeated.Bytes())

				output := &replacingWriter{fixture: f, ids: f.listReachable(f.commits), interval: 21 << 20}
				require.NoError(t, plan.Write(f.ctx, output))
				f.requirePack(ids, output.Bytes())
			})
		})
	}
}
