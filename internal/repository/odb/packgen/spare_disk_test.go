package packgen_test

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

func TestStalledFetchesOfALargeFileLeaveDiskSpaceToPushes(t *testing.T) {
	const spoolSize, fetchCount = 40 << 20, 5 // The third fetch has a revocable copy, and the later ones have none.
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	ids := []object.ID{f.AddObject(object.TypeBlob, "large", f.GenerateBytes(9<<20))}
	f.AddPack(ids, nil)
	ctx := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: spoolSize}},
	}).NewContext(f.Context, "acme/app", admission.Low)
	responses := map[*io.PipeReader][]byte{}
	for range fetchCount {
		plan, err := packgen.PlanPack(ctx, f.SelectHistory(f.OpenColdView(), ids, nil), packgen.Options{})
		require.NoError(t, err)
		reader, writer := io.Pipe()
		t.Cleanup(func() { _ = reader.Close() })
		go func() { _ = writer.CloseWithError(plan.Write(ctx, writer)) }()
		responses[reader] = make([]byte, 1<<20)
		_, err = io.ReadFull(reader, responses[reader])
		require.NoError(t, err)
	}

	require.NoError(t, admission.NewDiskMeter(ctx).SetSize(spoolSize/8))

	for reader, prefix := range responses {
		suffix, err := io.ReadAll(reader)
		require.NoError(t, err)
		f.RequirePack(ids, append(prefix, suffix...))
	}
}

// streamDuringReplacements fetches ids while another repository holds half of spoolSize, and their pack is replaced.
func streamDuringReplacements(t *testing.T, f *odbtest.Fixture, spoolSize int64, ids ...object.ID) error {
	f.AddPack(ids, nil)
	ctx := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: spoolSize}},
	}).NewContext(f.Context, "acme/app", admission.Low)
	require.NoError(t, admission.NewDiskMeter(admission.WithRepository(ctx, "other/app")).SetSize(spoolSize/2))
	plan, err := packgen.PlanPack(ctx, f.SelectHistory(f.OpenView(f.NewCache(odb.CacheOptions{MemoryBytes: 1})), ids, nil), packgen.Options{})
	require.NoError(t, err)
	output := &odbtest.ReplacingWriter{Fixture: f, IDs: ids, Interval: 14 << 20}
	output.Grow(maxPackBytes)

	if err := plan.Write(ctx, output); err != nil {
		return err
	}
	f.RequirePack(ids, output.Bytes())
	return nil
}

func TestStreamedEntrySurvivesReplacements(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	large, small := f.AddObject(object.TypeBlob, "large", f.GenerateBytes(40<<20)), f.AddObject(object.TypeBlob, "small", f.GenerateBytes(100))
	require.NoError(t, streamDuringReplacements(t, f, 1<<20, large, small))
}

func fetchEntryThatBecomesADelta(t *testing.T, spoolSize int64) error {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	content := f.GenerateBytes(12 << 20)
	return streamDuringReplacements(t, f, spoolSize, f.AddObject(object.TypeBlob, "large", content), f.AddObject(object.TypeBlob, "large", content[:len(content)-1]))
}

func TestEntrySurvivesAReplacementWithHalfOfTheSpoolInUse(t *testing.T) {
	require.NoError(t, fetchEntryThatBecomesADelta(t, 256<<20))
}

func TestStreamedEntrySurvivesAReplacementThatStoresItAsADelta(t *testing.T) {
	knownbug.ExpectFailure(t, fetchEntryThatBecomesADelta(t, 1<<20), "was deleted or damaged while an entry")
}

// slowWriter accepts 1 MiB a minute, and calls onProgress with its length before each write.
type slowWriter struct {
	content    []byte
	onProgress func(length int)
}

func (w *slowWriter) Write(data []byte) (int, error) {
	w.onProgress(len(w.content))
	time.Sleep(time.Minute * time.Duration(len(data)) / (1 << 20))
	w.content = append(w.content, data...)
	return len(data), nil
}

func TestStreamedEntryIsCopiedOnceDiskSpaceIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spoolSize = 256 << 20
		f := odbtest.NewFixture(t, object.SHA1, 1, 0)
		content := f.GenerateBytes(30 << 20)
		ids := []object.ID{f.AddObject(object.TypeBlob, "large", content), f.AddObject(object.TypeBlob, "large", content[:len(content)-1])}
		f.AddPack(ids, nil)
		ctx := admission.NewBudget(admission.BudgetOptions{
			Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: spoolSize}},
		}).NewContext(f.Context, "acme/app", admission.Low)
		otherFiles := admission.NewDiskMeter(ctx)
		require.NoError(t, otherFiles.SetSize(spoolSize*3/4))
		plan, err := packgen.PlanPack(ctx, f.SelectHistory(f.OpenView(f.NewCache(odb.CacheOptions{MemoryBytes: 1})), ids, nil), packgen.Options{})
		require.NoError(t, err)
		replacePacks := sync.OnceFunc(func() { f.ReplacePacks([]object.ID{ids[1], ids[0]}) })
		output := &slowWriter{onProgress: func(length int) {
			if length > 2<<20 {
				otherFiles.Close()
			}
			if length > 4<<20 {
				replacePacks()
			}
		}}

		require.NoError(t, plan.Write(ctx, output))

		f.RequirePack(ids, output.content)
		require.Zero(t, admission.GetUsage(ctx, admission.Disk).Held)
	})
}
