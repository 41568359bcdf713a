package packgen_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

func TestCloneOfOnePackCopiesItsEntries(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddEdit(f.AddEdit(f.AddRootCommit(50, 1000), 30), 30)
		stored := f.AddCompactedPack(tip)
		view := f.OpenColdView()
		source, err := view.OpenPack(f.Context, stored)
		require.NoError(t, err)
		sent := f.WritePack(f.SelectHistory(view, []object.ID{tip}, nil), packgen.Options{OffsetDeltas: true})
		require.LessOrEqual(t, int64(len(sent)), source.Size())
	})
}

func TestDeltaInALongRunGetsANewDistanceToABaseBeforeTheRun(t *testing.T) {
	const deltaCount, runLength = 4, 100
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		var bases, run []object.ID
		for index := range deltaCount {
			path, content := fmt.Sprint("edited", index), f.GenerateBytes(500)
			bases = append(bases, f.AddObject(object.TypeBlob, path, content))
			for range runLength {
				run = append(run, f.AddObject(object.TypeBlob, fmt.Sprint("whole", len(run)), f.GenerateBytes(20)))
			}
			run = append(run, f.AddObject(object.TypeBlob, path, content[1:]))
		}
		unsent := f.AddObject(object.TypeBlob, "unsent", f.GenerateBytes(20))
		f.AddPack(slices.Concat(bases, []object.ID{unsent}, run), nil)
		set, sent := reach.NewSet(f.OpenColdView()), slices.Concat(bases, run)
		require.NoError(t, set.Add(f.Context, sent...))
		f.RequirePack(sent, f.WritePack(set, packgen.Options{OffsetDeltas: true}))
	})
}

func TestClientVersionsShrinkAnIncrementalFetch(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		parent := f.AddRootCommit(1, 100_000)
		tip := f.AddEdit(parent, 1)
		f.AddCompactedPack(tip)
		view := f.OpenColdView()
		options := packgen.Options{ClientObjects: f.SelectHistory(view, []object.ID{parent}, nil)}
		set := f.SelectHistory(view, []object.ID{tip}, options.ClientObjects)
		require.Greater(t, len(f.WritePack(set, options)), 100_000)

		const path = "d0/d0/d0/f0"
		options.DeltaHints.ClientVersions = map[object.ID]object.ID{f.Files[tip][path]: f.Files[parent][path]}
		options.DeltaHints.Paths = map[object.ID]string{f.Files[tip][path]: path}
		require.Less(t, len(f.WritePack(set, options)), 1000)
	})
}

func TestVersionsOfOnePathBecomeDeltas(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		parent := f.AddRootCommit(1, 100_000)
		f.AddCompactedPack(parent)
		tips := []object.ID{f.AddPush(parent)}
		set, options := f.SelectHistory(f.OpenColdView(), tips, nil), packgen.Options{OffsetDeltas: true}
		require.Greater(t, len(f.WritePack(set, options)), 200_000)

		const path = "d0/d0/d0/f0"
		options.DeltaHints.Paths = map[object.ID]string{f.Files[tips[0]][path]: path, f.Files[parent][path]: path}
		data := f.WritePack(set, options)
		require.Less(t, len(data), 102_000)
		f.RequirePack(f.ListReachable(tips), data)
	})
}

// The newest versions are stored whole, and no budget is left for encoding them again.
func TestFetchCopiesForwardDeltas(t *testing.T) {
	const fileSize, commitCount = 20_000, 300
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		root := f.AddRootCommit(100, fileSize)
		tip := root
		for range commitCount {
			tip = f.AddEdit(tip, 1)
		}
		f.AddPack(f.ListInCompactedOrder(tip), &trailer.GraphInput{Tips: []object.ID{tip}, MaxForwardBytes: 1 << 20})
		for _, offsetDeltas := range []bool{false, true} {
			query := revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{tip}}, Haves: []object.ID{root}, IsThin: true}
			selection, err := revwalk.NewWalker(f.OpenColdView()).SelectObjects(f.Context, query)
			require.NoError(t, err)
			data := f.WritePack(selection.Objects, packgen.Options{OffsetDeltas: offsetDeltas, ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints})
			f.RequirePack(f.ListReachable([]object.ID{tip}, root), data, f.ListReachable([]object.ID{root})...)
			require.Less(t, len(data), commitCount*1000)
		}
	})
}

func TestHintsAreSkippedOnlyIfTheStoredDeltasCanBeSent(t *testing.T) {
	for _, isNewestWhole := range []bool{false, true} {
		f := odbtest.NewFixture(t, object.SHA1, 1, 0)
		parent := f.AddRootCommit(1, 100_000)
		const path = "d0/d0/d0/f0"
		oldBlob, newBlob := f.Files[parent][path], f.Files[f.AddEdit(parent, 1)][path]
		stored := []object.ID{oldBlob, newBlob}
		if isNewestWhole {
			slices.Reverse(stored)
		}
		f.AddPack(stored, nil)
		view := f.OpenColdView()
		sent := f.SelectHistory(view, []object.ID{newBlob}, nil)
		for clientObjects, expected := range map[*reach.Set]bool{nil: true, f.SelectHistory(view, []object.ID{oldBlob}, nil): isNewestWhole} {
			canGain, err := packgen.CanGainFromHints(f.Context, sent, clientObjects)
			require.NoError(t, err)
			require.Equal(t, expected, canGain)
		}
	}
}

// The estimate of a plan exceeds the stored bytes by a quarter of each object that it encodes again.
func TestReplacedIncompressibleFilesAreEncodedOnlyWithinTheLimit(t *testing.T) {
	const fileSize, fileCount = 10_000, 20
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	hints := packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{}, Paths: map[object.ID]string{}, MaxEncodedBytes: fileSize}
	var oldIDs, newIDs []object.ID
	addFile := func(path string) object.ID {
		content := make([]byte, fileSize)
		_, _ = rand.Read(content)
		return f.AddObject(object.TypeBlob, path, content)
	}
	for index := range fileCount {
		oldIDs, newIDs = append(oldIDs, addFile(fmt.Sprint("old", index))), append(newIDs, addFile(fmt.Sprint("new", index)))
		hints.ClientVersions[newIDs[index]], hints.Paths[newIDs[index]] = oldIDs[index], fmt.Sprint(index)
	}
	f.AddPack(slices.Concat(oldIDs, newIDs), nil)
	view := f.OpenColdView()

	plan, err := packgen.PlanPack(f.Context, f.SelectHistory(view, newIDs, nil), packgen.Options{ClientObjects: f.SelectHistory(view, oldIDs, nil), DeltaHints: hints})

	require.NoError(t, err)
	require.Less(t, plan.EstimateSize(), int64((fileCount+1)*fileSize))
}
