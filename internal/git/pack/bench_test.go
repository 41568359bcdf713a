package pack_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

// BenchmarkIndexFile indexes and validates the pack that PACKLOG_BENCH_PACK names.
func BenchmarkIndexFile(b *testing.B) {
	path := os.Getenv("PACKLOG_BENCH_PACK")
	if path == "" {
		b.Skip("PACKLOG_BENCH_PACK is not set")
	}
	validate := func(parsed pack.ParsedObject) error {
		return object.ValidateAndVisitChanges(object.SHA1, parsed.Type, parsed.Content, parsed.BaseContent, func(object.ID, object.Type) error { return nil }, func(object.ID) {})
	}
	options := pack.IndexOptions{NewVisitor: func() pack.ObjectVisitor { return validate }}
	for b.Loop() {
		file, err := os.Open(path)
		require.NoError(b, err)
		indexed, err := pack.Index(b.Context(), file, options)
		require.NoError(b, err)
		b.ReportMetric(float64(len(indexed.Entries)), "objects")
		require.NoError(b, indexed.Spool.Close())
		require.NoError(b, file.Close())
	}
}

// BenchmarkIndexSmallPush indexes 10 objects of 2 KiB. The cold variants empty the pools first.
func BenchmarkIndexSmallPush(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var whole, thin packtest.Builder
	bases := repository{}
	for range 10 {
		base := packtest.GenerateText(random, 2048)
		whole.AddObject(object.TypeBlob, base)
		thin.AddRefDelta(bases.addBlob(object.SHA1, base), packtest.CreateDelta(base, packtest.EditText(random, base)))
	}
	for _, variant := range []struct {
		name   string
		data   []byte
		isCold bool
	}{
		{"whole", whole.BuildPack(), false}, {"thin", thin.BuildPack(), false},
		{"whole-cold", whole.BuildPack(), true}, {"thin-cold", thin.BuildPack(), true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			b.ReportAllocs()
			for range b.N {
				if variant.isCold {
					b.StopTimer()
					runtime.GC()
					runtime.GC()
					b.StartTimer()
				}
				if _, err := pack.Index(b.Context(), bytes.NewReader(variant.data), pack.IndexOptions{ReadBases: bases.readBases}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
