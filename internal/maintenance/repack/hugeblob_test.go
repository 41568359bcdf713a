package repack_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
)

func TestLongChainOfAHugeBlobRestartsWithAWholeCopy(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("TEST_LONG is not set")
	}
	f, random := newFixture(t, object.SHA1), rand.New(rand.NewPCG(1, 1))
	f.options.MemoryLimit = 8 << 20
	file := bytes.Repeat([]byte("0123456789\n"), 3<<20)
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, file)
	for range maxDepth + 1 {
		file = addEdit(&builder, random, file)
	}
	f.pushPack(builder.BuildPack())
	depths := measureDepths(t, f.replacePacks(repack.MergePacks, 0))
	slices.Sort(depths)
	require.Equal(t, []int{0, 0, 1}, depths[:3])
	require.LessOrEqual(t, slices.Max(depths), maxDepth)
}
