package pack_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
)

func TestBlockDeltaOfRandomEditsIsSmallAndDerivesItsTarget(t *testing.T) {
	for seed := range byte(30) {
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		base := make([]byte, 50_000+random.IntN(600_000))
		_, _ = source.Read(base[random.IntN(len(base)):]) // The prefix consists of equal blocks.
		target := slices.Clone(base)
		for range seed % 6 {
			offset, sourceOffset := random.IntN(len(target)-1000), random.IntN(len(base)-1000)
			target = slices.Replace(target, offset, offset+random.IntN(1000), base[sourceOffset:sourceOffset+random.IntN(1000)]...)
		}
		index, err := pack.NewBlockIndex(bytes.NewReader(base), int64(len(base)))
		require.NoError(t, err)

		var delta bytes.Buffer
		require.NoError(t, index.WriteDelta(&delta, iotest.HalfReader(bytes.NewReader(target)), int64(len(target))))

		require.Less(t, delta.Len(), 2000)
		content, err := pack.NewDeltaReader(io.NewSectionReader(bytes.NewReader(base), 0, int64(len(base))), &delta)
		require.NoError(t, err)
		actual, err := io.ReadAll(content)
		require.NoError(t, err)
		require.Equal(t, target, actual, "seed %d", seed)

		require.ErrorIs(t, index.WriteDelta(io.Discard, bytes.NewReader(target), int64(len(target)+1)), io.EOF)
		_, _ = source.Read(target)
		require.ErrorIs(t, index.WriteDelta(io.Discard, bytes.NewReader(target), int64(len(target))), pack.ErrDeltaTooLarge)
	}
}
