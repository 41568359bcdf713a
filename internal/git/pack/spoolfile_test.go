package pack

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillSpool returns a spool that has a file, and its content.
func fillSpool(t *testing.T, directory string) (*Spool, []byte) {
	t.Helper()
	source, spool := rand.NewChaCha8([32]byte{}), NewRequestSpool(t.Context(), directory)
	t.Cleanup(func() { _ = spool.Close() })
	content := make([]byte, 5*requestSpoolMemoryLimit)
	_, _ = source.Read(content)
	for rest := content; len(rest) > 0; {
		count, err := spool.Write(rest[:min(len(rest), rand.New(source).IntN(50_000))])
		require.NoError(t, err)
		rest = rest[count:]
	}
	copy(content, AppendHeader(nil, 1))
	require.NoError(t, spool.overwriteHeader(content[:HeaderSize]))
	return spool, content
}

func TestSpoolReturnsEachRangeAndCreatesItsDirectory(t *testing.T) {
	spool, content := fillSpool(t, filepath.Join(t.TempDir(), "removed"))
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		offset := random.IntN(len(content))
		actual := make([]byte, min(random.IntN(1<<random.IntN(19)), len(content)-offset))
		_, err := spool.ReadAt(actual, int64(offset))
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(content[offset:], actual))
	}
}

func TestSpoolDetectsDamageOfItsFile(t *testing.T) {
	for name, damage := range map[string]func(*os.File) error{
		"lost write":  func(file *os.File) error { _, err := file.WriteAt(make([]byte, 512), 100_000); return err },
		"lost header": func(file *os.File) error { _, err := file.WriteAt(AppendHeader(nil, 0), 0); return err },
		"truncation":  func(file *os.File) error { return file.Truncate(100_000) },
	} {
		spool, _ := fillSpool(t, t.TempDir())
		require.NoError(t, damage(spool.file))

		_, err := io.ReadAll(spool.NewReader())

		require.ErrorIs(t, err, ErrSpool, name)
		require.NotErrorIs(t, err, io.EOF, name)
	}
}
