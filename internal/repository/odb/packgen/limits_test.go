package packgen_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

func TestOptionalDeltaStaysWithinMemoryLimit(t *testing.T) {
	const maxRequestMemory = 128 << 20
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	content := make([]byte, 30<<20)
	oldBlob, newBlob := f.AddObject(object.TypeBlob, "old", content[1:]), f.AddObject(object.TypeBlob, "new", content)
	f.AddPack([]object.ID{newBlob, oldBlob}, nil)
	view := f.OpenColdView()
	estimateMemory := func(limit int64) int64 {
		ctx := admission.NewBudget(admission.BudgetOptions{MaxRequestMemory: limit}).NewContext(f.Context, "acme/app", admission.Low)
		plan, err := packgen.PlanPack(ctx, f.SelectHistory(view, []object.ID{newBlob}, nil), packgen.Options{
			ClientObjects: f.SelectHistory(view, []object.ID{oldBlob}, nil),
			DeltaHints:    packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{newBlob: oldBlob}, Paths: map[object.ID]string{newBlob: "file"}},
		})
		require.NoError(t, err)
		return plan.EstimateWriteMemory()
	}

	require.Less(t, estimateMemory(maxRequestMemory), int64(maxRequestMemory))
	require.Greater(t, estimateMemory(2*maxRequestMemory), int64(maxRequestMemory), "a higher limit allows the delta")
}

func TestFetchOfWholeLargeVersionSendsDelta(t *testing.T) {
	for name, test := range map[string]struct {
		commonByteCount, spoolSize, maxResponseSize int
	}{
		"similar":                    {9<<20 - 1, 1 << 30, 1 << 10},
		"unrelated":                  {1 << 20, 1 << 30, 10 << 20},
		"full spool":                 {9<<20 - 1, 1, 1 << 10},
		"large delta and busy spool": {7 << 20, 10 << 20, 3 << 20},
		"unrelated and full spool":   {1 << 20, 1, 10 << 20},
		"large delta and full spool": {7 << 20, 1, 3 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := odbtest.NewFixture(t, object.SHA1, 1, 0)
			content := f.GenerateBytes(9 << 20)
			oldBlob, newBlob := f.AddObject(object.TypeBlob, "old", content[len(content)-test.commonByteCount:]), f.AddObject(object.TypeBlob, "new", content)
			f.AddPack([]object.ID{newBlob, oldBlob}, nil)
			view, unlimited := f.OpenColdView(), f.Context
			f.Context = admission.NewBudget(admission.BudgetOptions{
				MaxRequestMemory: 128 << 20, Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: int64(test.spoolSize)}},
			}).NewContext(f.Context, "acme/app", admission.Low)

			writePack := func() []byte {
				return f.WritePack(f.SelectHistory(view, []object.ID{newBlob}, nil), packgen.Options{
					ClientObjects: f.SelectHistory(view, []object.ID{oldBlob}, nil),
					DeltaHints:    packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{newBlob: oldBlob}},
				})
			}

			response := writePack()

			require.Equal(t, response, writePack())
			f.Context = unlimited
			f.RequirePack([]object.ID{newBlob}, response, oldBlob)
			require.Less(t, len(response), test.maxResponseSize)
		})
	}
}

func TestUnrelatedLargeVersionsAreComparedOnce(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	oldBlob, newBlob := f.AddObject(object.TypeBlob, "old", make([]byte, 9<<20)), f.AddObject(object.TypeBlob, "new", bytes.Repeat([]byte{1}, 9<<20))
	f.AddPack([]object.ID{newBlob, oldBlob}, nil)
	view := f.OpenColdView()
	ctx := admission.NewBudget(admission.BudgetOptions{MaxRequestMemory: 128 << 20}).NewContext(f.Context, "acme/app", admission.Low)
	plan, err := packgen.PlanPack(ctx, f.SelectHistory(view, []object.ID{newBlob}, nil), packgen.Options{
		DeltaHints: packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{newBlob: oldBlob}},
	})
	require.NoError(t, err)
	require.NoError(t, plan.Write(ctx, io.Discard))

	const indexSize = 4 << 20
	require.Less(t, odbtest.MeasureAllocation(func() { require.NoError(t, plan.Write(ctx, io.Discard)) }), int64(indexSize))
}

func TestForwardDeltasFormNoLongerChainThanGitWrites(t *testing.T) {
	t.Parallel()
	var blobs [][]byte
	var ids []object.ID
	var hints packgen.DeltaHints
	for position := range uint32(4200) {
		blobs = append(blobs, fmt.Appendf(nil, "version %0100d", position))
		ids = append(ids, object.SHA1.HashObject(object.TypeBlob, blobs[position]))
		if position > 0 {
			hints.ForwardDeltas = append(hints.ForwardDeltas, storedpack.ForwardDelta{Position: position, Base: position - 1})
		}
	}
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	addDeltaChain(f, blobs)
	view := f.OpenColdView()

	response := f.WritePack(f.SelectHistory(view, ids[1:], nil), packgen.Options{OffsetDeltas: true, ClientObjects: f.SelectHistory(view, ids[:1], nil), DeltaHints: hints})

	indexed, err := pack.Index(f.Context, bytes.NewReader(response), pack.IndexOptions{
		Limits: pack.Limits{MaxDeltaDepth: 4095},
		ReadBases: func(_ context.Context, _ []object.ID, yield func(object.ID, object.Type, []byte) error) error {
			return yield(ids[0], object.TypeBlob, blobs[0])
		},
	})
	require.NoError(t, err)
	require.NoError(t, indexed.Spool.Close())
	require.Len(t, indexed.Entries, len(ids))
}

// addDeltaChain stores a pack in which each of blobs but the first is a delta against the previous one.
func addDeltaChain(f *odbtest.Fixture, blobs [][]byte) {
	var builder packtest.Builder
	offset := builder.AddObject(object.TypeBlob, blobs[0])
	for index, blob := range blobs[1:] {
		offset = builder.AddOffsetDelta(offset, packtest.CreateDelta(blobs[index], blob))
	}
	indexed, err := pack.Index(f.Context, bytes.NewReader(builder.BuildPack()), pack.IndexOptions{})
	require.NoError(f.T, err)
	defer indexed.Spool.Close()
	stored, err := trailer.Write(f.Context, indexed.Spool, trailer.Input{Pack: indexed.Spool.NewReader(), Entries: indexed.Entries})
	require.NoError(f.T, err)
	f.StorePack(stored, indexed.Spool.NewReader())
}

func TestResponseHasNoLongerDeltaChainThanGitWrites(t *testing.T) {
	t.Parallel()
	var blobs [][]byte
	var ids []object.ID
	paths := map[object.ID]string{}
	for index := range 4200 {
		blobs = append(blobs, fmt.Appendf(nil, "version %0100d", index))
		ids = append(ids, object.SHA1.HashObject(object.TypeBlob, blobs[index]))
		paths[ids[index]] = "file"
	}
	for _, deltasPerPack := range []int{len(blobs), 100, 0} {
		f, hints := odbtest.NewFixture(t, object.SHA1, 1, 0), packgen.DeltaHints{}
		if deltasPerPack == 0 {
			for _, blob := range blobs {
				f.AddObject(object.TypeBlob, string(blob), blob)
			}
			f.AddPack(ids, nil)
			hints.Paths = paths
		}
		for first := 0; deltasPerPack > 0 && first < len(blobs); first += deltasPerPack {
			addDeltaChain(f, blobs[first:min(first+deltasPerPack+1, len(blobs))])
		}
		for _, offsetDeltas := range []bool{false, true} {
			response := f.WritePack(f.SelectHistory(f.OpenColdView(), slices.Clone(ids), nil), packgen.Options{OffsetDeltas: offsetDeltas, DeltaHints: hints})

			indexed, err := pack.Index(f.Context, bytes.NewReader(response), pack.IndexOptions{Limits: pack.Limits{MaxDeltaDepth: 4095}})
			require.NoError(t, err)
			require.NoError(t, indexed.Spool.Close())
			require.Len(t, indexed.Entries, len(ids))
		}
	}
}
