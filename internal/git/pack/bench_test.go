package pack_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// BenchmarkIndexFile indexes and validates the pack that PACKLOG_BENCH_PACK names.
func BenchmarkIndexFile(b *testing.B) {
	path := os.Getenv("PACKLOG_BENCH_PACK")
	if path == "" {
		b.Skip("PACKLOG_BENCH_PACK is not set")
	}
	validate := func(parsed pack.ParsedObject) error {
		return object.ValidateAndVisitChanges(object.SHA1, parsed.Type, parsed.Content, parsed.BaseContent, func(object.ID, object.Type) error { return nil })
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
