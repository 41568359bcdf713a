package pack_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

// generateVersions returns count successive versions of a file.
func generateVersions(count, size int) [][]byte {
	random := rand.New(rand.NewPCG(uint64(count), uint64(size)))
	versions := [][]byte{packtest.GenerateText(random, size)}
	for len(versions) < count {
		versions = append(versions, packtest.EditText(random, versions[len(versions)-1]))
	}
	return versions
}

func addChain(builder *packtest.Builder, versions [][]byte) {
	offset := builder.AddObject(object.TypeBlob, versions[0])
	for i := 1; i < len(versions); i++ {
		offset = builder.AddOffsetDelta(offset, packtest.CreateDelta(versions[i-1], versions[i]))
	}
}

func addRefDelta(builder *packtest.Builder, base, target []byte) int64 {
	return builder.AddRefDelta(hashBlob(base), packtest.CreateDelta(base, target))
}

func TestIndexAcceptsEmptyPackAndEmptyBlob(t *testing.T) {
	var builder packtest.Builder
	requireBlobs(t, builder.BuildPack(), pack.IndexOptions{})
	builder.AddOffsetDelta(builder.AddObject(object.TypeBlob, nil), packtest.CreateDelta(nil, []byte("text")))
	requireBlobs(t, builder.BuildPack(), pack.IndexOptions{}, nil, []byte("text"))
}

func TestIndexAcceptsBaseLaterInPack(t *testing.T) {
	versions := generateVersions(3, 500)
	var builder packtest.Builder
	addRefDelta(&builder, versions[1], versions[2])
	addRefDelta(&builder, versions[0], versions[1])
	builder.AddObject(object.TypeBlob, versions[0])
	requireBlobs(t, builder.BuildPack(), pack.IndexOptions{}, versions...)
}

func TestIndexAcceptsGitsDeepestChain(t *testing.T) {
	t.Parallel()
	versions := generateVersions(4096, 100)
	var builder packtest.Builder
	addChain(&builder, versions)
	requireBlobs(t, builder.BuildPack(), pack.IndexOptions{}, versions...)
}

func TestIndexStreamsLargeBlobsThroughUnnamedFile(t *testing.T) {
	t.Parallel()
	versions := generateVersions(3, 13<<20)
	var builder packtest.Builder
	addChain(&builder, versions)
	require.Greater(t, builder.GetOffset(), int64(4<<20))
	options := pack.IndexOptions{SpoolDirectory: t.TempDir(), MemoryLimit: 1 << 20}
	requireBlobs(t, builder.BuildPack(), options, versions...)
	files, err := os.ReadDir(options.SpoolDirectory)
	require.NoError(t, err)
	require.Empty(t, files)

	options.SpoolDirectory = os.DevNull
	_, _, err = indexBytes(builder.BuildPack(), options)
	require.ErrorIs(t, err, pack.ErrSpool)
	require.NotErrorIs(t, err, pack.ErrCorrupt)
}

func TestIndexCompletesThinPackWithOneBatch(t *testing.T) {
	first, second := generateVersions(3, 500), generateVersions(2, 600)
	stored := repository{}
	stored.addBlob(object.SHA1, first[0])
	stored.addBlob(object.SHA1, second[0])
	var builder packtest.Builder
	addRefDelta(&builder, first[1], first[2])
	addRefDelta(&builder, first[0], first[1])
	addRefDelta(&builder, second[0], second[1])
	callCount := 0
	readBases := func(ctx context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
		callCount++
		return stored.readBases(ctx, ids, yield)
	}
	requireBlobs(t, builder.BuildPack(), pack.IndexOptions{ReadBases: readBases}, append(first, second...)...)
	require.Equal(t, 1, callCount)
}

func TestIndexReportsMissingBase(t *testing.T) {
	versions := generateVersions(2, 500)
	var builder packtest.Builder
	addRefDelta(&builder, versions[0], versions[1])
	addRefDelta(&builder, versions[1], versions[0])
	for _, readBases := range []pack.BaseReader{nil, repository{}.readBases} {
		_, _, err := indexBytes(builder.BuildPack(), pack.IndexOptions{ReadBases: readBases})
		require.Equal(t, &pack.MissingBaseError{ID: hashBlob(versions[0])}, err)
	}
}

func TestIndexRefusesDamagedStoredBase(t *testing.T) {
	versions := generateVersions(2, 500)
	var builder packtest.Builder
	addRefDelta(&builder, versions[0], versions[1])
	stored := repository{hashBlob(versions[0]): bytes.ToUpper(versions[0])}
	_, _, err := indexBytes(builder.BuildPack(), pack.IndexOptions{ReadBases: stored.readBases})
	require.ErrorContains(t, err, "hashes to")
}

func TestIndexBreaksCycleThroughThinBase(t *testing.T) {
	versions := generateVersions(2, 500)
	stored := repository{}
	stored.addBlob(object.SHA1, versions[0])
	var builder packtest.Builder
	addRefDelta(&builder, versions[0], versions[1])
	addRefDelta(&builder, versions[1], versions[0])
	addRefDelta(&builder, versions[0], versions[0])
	requireBlobs(t, builder.BuildPack(), pack.IndexOptions{ReadBases: stored.readBases}, versions...)
}

func TestIndexDoesNotReadPastPack(t *testing.T) {
	for _, versions := range [][][]byte{nil, generateVersions(1, 0), generateVersions(5, 40_000)} {
		var builder packtest.Builder
		if versions != nil {
			addChain(&builder, versions)
		}
		source := io.MultiReader(bytes.NewReader(builder.BuildPack()), iotest.ErrReader(errors.New("read past the pack")))
		indexed, err := pack.Index(t.Context(), iotest.OneByteReader(source), pack.IndexOptions{})
		require.NoError(t, err)
		require.Len(t, indexed.Entries, len(versions))
	}
}

func TestIndexReturnsErrorsOfItsCaller(t *testing.T) {
	var builder packtest.Builder
	builder.AddObject(object.TypeTree, nil)
	data, expected := builder.BuildPack(), errors.New("expected")

	_, err := pack.Index(t.Context(), io.MultiReader(bytes.NewReader(data[:15]), iotest.ErrReader(expected)), pack.IndexOptions{})
	require.ErrorIs(t, err, expected)
	require.NotErrorIs(t, err, pack.ErrCorrupt)

	newVisitor := func() pack.ObjectVisitor { return func(pack.ParsedObject) error { return expected } }
	_, _, err = indexBytes(data, pack.IndexOptions{NewVisitor: newVisitor})
	require.ErrorIs(t, err, expected)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = pack.Index(ctx, bytes.NewReader(data), pack.IndexOptions{})
	require.ErrorIs(t, err, context.Canceled)
}

// TestIndexResolvesRandomPacks mixes whole objects, both kinds of delta, thin
// bases and duplicates, under memory limits that force eviction.
func TestIndexResolvesRandomPacks(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom([]object.Format{object.SHA1, object.SHA256}).Draw(t, "format")
		versions := generateVersions(rapid.IntRange(2, 60).Draw(t, "versionCount"), rapid.SampledFrom([]int{200, 30_000}).Draw(t, "size"))
		stored := repository{}
		stored.addBlob(format, versions[0])
		data, expected := buildRandomPack(t, format, versions)
		completed, entries, err := indexBytes(data, pack.IndexOptions{
			Format: format, ReadBases: stored.readBases,
			Concurrency: rapid.IntRange(1, 4).Draw(t, "concurrency"),
			MemoryLimit: rapid.SampledFrom([]int64{4, 300_000, 0}).Draw(t, "memoryLimit"),
		})
		require.NoError(t, err)
		contents := requireConsistent(t, format, completed, entries)
		for _, version := range expected {
			require.Contains(t, contents, format.HashObject(object.TypeBlob, versions[version]))
		}
	})
}

// buildRandomPack returns a pack that may omit versions[0], and the indexes of the versions in it.
func buildRandomPack(t *rapid.T, format object.Format, versions [][]byte) (data []byte, included []int) {
	builder := packtest.Builder{Format: format}
	var offsets []int64
	for range rapid.IntRange(1, 80).Draw(t, "entryCount") {
		version := rapid.IntRange(0, len(versions)-1).Draw(t, "version")
		baseEntry := rapid.IntRange(-1, len(included)-1).Draw(t, "baseEntry")
		base := versions[0]
		if baseEntry >= 0 {
			base = versions[included[baseEntry]]
		}
		included, offsets = append(included, version), append(offsets, builder.GetOffset())
		switch kind := rapid.IntRange(0, 6).Draw(t, "kind"); {
		case kind == 0:
			builder.AddObject(object.TypeBlob, versions[version])
		case kind < 4 || baseEntry < 0:
			builder.AddRefDelta(format.HashObject(object.TypeBlob, base), packtest.CreateDelta(base, versions[version]))
		default:
			builder.AddOffsetDelta(offsets[baseEntry], packtest.CreateDelta(base, versions[version]))
		}
	}
	return builder.BuildPack(), included
}
