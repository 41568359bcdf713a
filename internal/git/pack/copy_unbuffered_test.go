package pack_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

// copyWithoutRequestMemory returns what Copy stores of data, which arrives in reads of readSize and is followed by finalErr.
func copyWithoutRequestMemory(t *testing.T, data []byte, readSize int, finalErr error, options pack.IndexOptions) ([]byte, error) {
	ctx, _ := admissiontest.NewContext(t, admission.Requests, 1)
	var readers []io.Reader
	for chunk := range slices.Chunk(data, readSize) {
		readers = append(readers, bytes.NewReader(chunk))
	}
	spool := pack.NewRequestSpool(ctx, t.TempDir())
	defer spool.Close()
	if err := pack.Copy(ctx, spool, io.MultiReader(append(readers, iotest.ErrReader(finalErr))...), options); err != nil {
		return nil, err
	}
	return io.ReadAll(spool.NewReader())
}

func TestCopyWithoutRequestMemoryEndsAtTheChecksum(t *testing.T) {
	content, errReadPastEnd := make([]byte, 10_000), errors.New("read past the end of the pack")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		builder := packtest.Builder{Format: format}
		empty := builder.BuildPack()
		builder.AddObject(object.TypeBlob, content)
		for _, expected := range [][]byte{empty, builder.BuildPack()} {
			options := pack.IndexOptions{Format: format, Limits: pack.Limits{MaxPackSize: int64(len(expected))}}
			for _, readSize := range []int{1, 19, 20, 21, 33, len(expected) - 1, len(expected)} {
				actual, err := copyWithoutRequestMemory(t, expected, readSize, errReadPastEnd, options)
				require.NoError(t, err, readSize)
				require.Equal(t, expected, actual, readSize)
			}

			_, err := copyWithoutRequestMemory(t, expected[:len(expected)-1], 1000, io.EOF, options)
			require.ErrorIs(t, err, pack.ErrCorrupt)
			options.Limits.MaxPackSize--
			_, err = copyWithoutRequestMemory(t, expected, 1000, errReadPastEnd, options)
			require.ErrorAs(t, err, new(*pack.LimitError))
		}
	}
}
