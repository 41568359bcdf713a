package pack_test

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

func TestEditsOfALargeThinBaseAreIndexedInLittleMemory(t *testing.T) {
	base := bytes.Repeat([]byte("0123456789abcdef"), 2<<20)
	first, second, short := slices.Concat(base, []byte("1")), slices.Concat([]byte("2"), base), base[:1000]
	baseID := object.SHA1.HashObject(object.TypeBlob, base)
	var builder packtest.Builder
	offset := builder.AddRefDelta(baseID, packtest.CreateDelta(base, first))
	builder.AddOffsetDelta(offset, packtest.CreateDelta(first, second))
	builder.AddRefDelta(baseID, packtest.CreateDelta(base, short))
	ctx, disk := admissiontest.NewContext(t, admission.Disk, 1<<30)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	indexed, err := pack.Index(ctx, bytes.NewReader(builder.BuildPack()), pack.IndexOptions{
		ReservesDisk: true,
		ReadBases:    func(context.Context, []object.ID, func(object.ID, object.Type, []byte) error) error { return nil },
		OpenLargeBase: func(context.Context, object.ID) (int64, io.ReadCloser, error) {
			return int64(len(base)), io.NopCloser(bytes.NewReader(base)), nil
		},
	})
	runtime.ReadMemStats(&after)

	require.NoError(t, err)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(base)/4))
	completed, err := io.ReadAll(indexed.Spool.NewReader())
	require.NoError(t, err)
	require.NoError(t, indexed.Spool.Close())
	assert.Zero(t, disk.GetUsage().RunningCount)
	requireBlobs(t, completed, pack.IndexOptions{}, first, second, short, base)
}

func TestCopyStopsAtTheEndOfThePack(t *testing.T) {
	var builder packtest.Builder
	builder.AddOffsetDelta(builder.AddObject(object.TypeBlob, make([]byte, 5<<20)), []byte("delta"))
	expected, spool := builder.BuildPack(), pack.NewSpool(t.TempDir())
	require.NoError(t, pack.Copy(t.Context(), spool, io.MultiReader(bytes.NewReader(expected), iotest.ErrReader(io.ErrNoProgress)), pack.IndexOptions{}))
	require.NoError(t, iotest.TestReader(spool.NewReader(), expected))
	require.ErrorIs(t, pack.Copy(t.Context(), pack.NewSpool(t.TempDir()), bytes.NewReader(expected[:100]), pack.IndexOptions{}), pack.ErrTruncated)
}

func FuzzDeltaReaderAgreesWithApplyDelta(f *testing.F) {
	base := bytes.Repeat([]byte("0123456789"), 50)
	delta := packtest.CreateDelta(base, slices.Concat(base[100:], bytes.Repeat([]byte("x"), 300), base[:200]))
	for length := range len(delta) + 1 {
		f.Add(base, delta[:length])
	}
	f.Add(base, append(delta, 1, 'x'))
	f.Add(base[1:], delta)
	f.Fuzz(func(t *testing.T, base, delta []byte) {
		expected, expectedErr := pack.ApplyDelta(nil, base, delta)
		var actual []byte
		reader, err := pack.NewDeltaReader(io.NewSectionReader(bytes.NewReader(base), 0, int64(len(base))), bytes.NewReader(delta))
		if err == nil {
			actual, err = io.ReadAll(iotest.HalfReader(reader))
		}
		require.Equal(t, expectedErr, err)
		if err == nil {
			require.Equal(t, string(expected), string(actual))
		}
	})
}
