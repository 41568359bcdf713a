package packgen_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

func TestStalledFetchesOfALargeFileLeaveDiskSpaceToPushes(t *testing.T) {
	const spoolSize, fetchCount = 40 << 20, 5
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	ids := []object.ID{f.AddObject(object.TypeBlob, "large", f.GenerateBytes(9<<20))}
	f.AddPack(ids, nil)
	ctx := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: spoolSize}},
	}).NewContext(f.Context, "acme/app", admission.Low)
	responses := map[*io.PipeReader][]byte{}
	for range fetchCount {
		plan, err := packgen.PlanPack(ctx, f.SelectHistory(f.OpenColdSnapshot(), ids, nil), packgen.Options{})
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

// streamDuringReplacements fetches ids without spare disk space, while their pack is replaced.
func streamDuringReplacements(t *testing.T, f *odbtest.Fixture, ids ...object.ID) error {
	f.AddPack(ids, nil)
	ctx := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 1 << 20}},
	}).NewContext(f.Context, "acme/app", admission.Low)
	plan, err := packgen.PlanPack(ctx, f.SelectHistory(f.OpenSnapshot(f.NewCache(odb.CacheOptions{MemoryBytes: 1})), ids, nil), packgen.Options{})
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
	require.NoError(t, streamDuringReplacements(t, f, large, small))
}

func TestStreamedEntrySurvivesAReplacementThatStoresItAsADelta(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	content := f.GenerateBytes(12 << 20)
	err := streamDuringReplacements(t, f, f.AddObject(object.TypeBlob, "large", content), f.AddObject(object.TypeBlob, "large", content[:len(content)-1]))
	knownbug.ExpectFailure(t, err, "was deleted or damaged while an entry")
}
