package repack_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
)

// BenchmarkOptimizeFiles pushes the packs that match PACKLOG_BENCH_PACKS in the
// order of their names, merges each 64 of them, and optimizes the result.
func BenchmarkOptimizeFiles(b *testing.B) {
	const mergeCount = 64
	paths, _ := filepath.Glob(os.Getenv("PACKLOG_BENCH_PACKS"))
	if len(paths) == 0 {
		b.Skip("PACKLOG_BENCH_PACKS matches no file")
	}
	f := newFixture(b, object.SHA1)
	for i, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(b, err)
		f.pushPack(data)
		if (i+1)%mergeCount == 0 {
			f.replacePacks(repack.MergePacks, len(f.packs)-mergeCount)
		}
	}
	inputs := f.packs
	for b.Loop() {
		f.packs = inputs
		entries := f.replacePacks(repack.OptimizePacks, 0)
		last := entries[len(entries)-1]
		b.ReportMetric(float64(len(entries)), "objects")
		b.ReportMetric(float64(last.Offset+last.Length), "pack-bytes")
		b.ReportMetric(float64(f.packs[0].Size), "stored-bytes")
		b.ReportMetric(float64(slices.Max(measureDepths(b, entries))), "max-depth")
	}
}

// BenchmarkMergePushes merges 300 thin pushes that each edit 10 of 500 files of 2 KiB, on one goroutine.
func BenchmarkMergePushes(b *testing.B) {
	const pushCount = 300
	f := newFixture(b, object.SHA1)
	f.options.Concurrency = 1
	random := rand.New(rand.NewPCG(1, 1))
	files := f.pushFiles(random, 500, 2048)
	for range pushCount {
		var builder packtest.Builder
		for _, i := range random.Perm(len(files))[:10] {
			files[i] = addEdit(&builder, random, files[i])
		}
		f.pushPack(builder.BuildPack())
	}
	b.ReportAllocs()
	for b.Loop() {
		result, err := repack.MergePacks(b.Context(), f.openSnapshot(), f.packs[1:], f.options)
		require.NoError(b, err)
		require.NoError(b, result.Close())
	}
	b.ReportMetric(float64(b.N*pushCount)/b.Elapsed().Seconds(), "pushes/s")
}
