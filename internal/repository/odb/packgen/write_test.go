package packgen_test

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// maxPackBytes holds 400 files of 100 KB. Growing a buffer to it step by step is slow with the race detector.
const maxPackBytes = 41 << 20

// planOldSnapshot plans the tree of a commit whose files are stored as deltas of
// later versions, so that editCount of them must be encoded again.
func planOldSnapshot(t *testing.T, f *odbtest.Fixture, cache *odb.Cache, fileCount, editCount int) (*packgen.Plan, []object.ID) {
	t.Helper()
	root := f.AddRootCommit(fileCount, 100_000)
	f.AddCompactedPack(f.AddEdit(root, editCount))
	set := f.SelectShallow(f.OpenView(cache), root)
	ids, err := set.ListIDs(f.Context)
	require.NoError(t, err)
	plan, err := packgen.PlanPack(f.Context, set, packgen.Options{OffsetDeltas: true})
	require.NoError(t, err)
	return plan, ids
}

func TestEncodingOverlapsStoreReads(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		plan, ids := planOldSnapshot(t, f, f.NewCache(odb.CacheOptions{}), odbtest.ScaleCount(300, 60), odbtest.ScaleCount(300, 60))
		f.Recorder.Reset()
		var output bytes.Buffer

		require.NoError(t, plan.Write(f.Context, &output))

		f.RequirePack(ids, output.Bytes())
		require.LessOrEqual(t, f.Recorder.GetStats().RoundTrips, 4)
	})
}

func TestEncodedEntriesSurviveReplacement(t *testing.T) {
	for name, editCount := range map[string]int{"recorded": 5, "encoded again": odbtest.ScaleCount(400, 40)} {
		t.Run(name, func(t *testing.T) {
			odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
				plan, ids := planOldSnapshot(t, f, f.NewCache(odb.CacheOptions{MemoryBytes: 1}), 400, editCount)
				require.NoError(t, plan.Write(f.Context, io.Discard))
				var repeated bytes.Buffer
				repeated.Grow(maxPackBytes)
				require.NoError(t, plan.Write(f.Context, &repeated))
				f.RequirePack(ids, repeated.Bytes())

				output := &odbtest.ReplacingWriter{Fixture: f, IDs: f.ListReachable(f.Commits), Interval: 21 << 20}
				output.Grow(maxPackBytes)
				require.NoError(t, plan.Write(f.Context, output))
				f.RequirePack(ids, output.Bytes())
			})
		})
	}
}

func TestCloneSurvivesReplacementsInTheMiddle(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddEdit(f.AddEdit(f.AddRootCommit(400, 100_000), 50), 50)
		f.AddCompactedPack(tip)
		view := f.OpenView(f.NewCache(odb.CacheOptions{MemoryBytes: 1}))
		plan, err := packgen.PlanPack(f.Context, f.SelectHistory(view, f.Commits, nil), packgen.Options{OffsetDeltas: true})
		require.NoError(t, err)
		require.NoError(t, plan.Write(f.Context, io.Discard))
		output := &odbtest.ReplacingWriter{Fixture: f, IDs: f.ListReachable(f.Commits), Interval: 21 << 20}
		output.Grow(maxPackBytes)
		require.NoError(t, plan.Write(f.Context, output))
		f.RequirePack(output.IDs, output.Bytes())
		keys := map[string]bool{}
		for _, request := range f.Recorder.GetStats().Requests {
			keys[request.Key] = true
		}
		require.Greater(t, len(keys), 1)
	})
}

func TestHugeBlobIsSentWithoutDiskSpace(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddCompactedPack(f.AddRootCommit(1, 12<<20))
		cache := f.NewCache(odb.CacheOptions{Directory: os.DevNull})
		var output bytes.Buffer
		require.NoError(t, odbtest.CloneAll(f, f.OpenView(cache), &output))
		f.RequirePack(f.ListReachable(f.Commits), output.Bytes())
	})
}
