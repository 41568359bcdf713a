package clonepack

import (
	"context"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const testWindowSize = 100

// openRandomPack returns a pack of size bytes after its first pass, and the content that later passes write.
func openRandomPack(t *testing.T, size int) (*regeneratedPack, []byte) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	regenerated, err := newRegeneratedPack(t.Context(), func(_ context.Context, output io.Writer) error {
		_, err := output.Write(content)
		return err
	}, t.TempDir(), testWindowSize)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, regenerated.Close()) })
	return regenerated, content
}

func readWholePack(regenerated *regeneratedPack) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(regenerated, 0, regenerated.size))
}

func TestRegeneratedPackIsReadWithinItsWindowAndItsPassLimit(t *testing.T) {
	for _, size := range []int{999, 1000, 1001} {
		regenerated, content := openRandomPack(t, size)
		for range maxPassCount - 1 {
			actual, err := readWholePack(regenerated)
			require.NoError(t, err)
			require.Equal(t, content, actual)
		}
		info, err := regenerated.window.Stat()
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), int64(testWindowSize))
		_, err = readWholePack(regenerated)
		require.ErrorContains(t, err, "raise --spool-size")
	}
}

func TestRegeneratedPackDetectsAChangedPassAndADamagedWindow(t *testing.T) {
	regenerated, content := openRandomPack(t, 1000)
	content[500] ^= 1
	_, err := readWholePack(regenerated)
	require.ErrorContains(t, err, "differs from its first pass")

	regenerated, _ = openRandomPack(t, 50)
	_, err = regenerated.window.WriteAt([]byte("damage"), 10)
	require.NoError(t, err)
	_, err = readWholePack(regenerated)
	require.ErrorContains(t, err, "differs from its first pass")
}

func TestTruncatedReadOfTheStoreDoesNotEndAPack(t *testing.T) {
	_, err := newRegeneratedPack(t.Context(), func(context.Context, io.Writer) error { return io.ErrUnexpectedEOF }, t.TempDir(), testWindowSize)
	require.ErrorContains(t, err, "unexpected EOF")
}
