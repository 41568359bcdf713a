package pack_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

// observedReader passes the size of each buffer to onRead.
type observedReader struct {
	io.Reader
	onRead func(bufferSize int)
}

func (r observedReader) Read(buffer []byte) (int, error) {
	r.onRead(len(buffer))
	return r.Reader.Read(buffer)
}

func TestCopyIsChargedForItsBuffers(t *testing.T) {
	ctx, requests := admissiontest.NewContext(t, admission.Requests, 1<<20)
	content := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[:len(content)/2])
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, content)
	expected, spool := builder.BuildPack(), pack.NewSpool(t.TempDir())
	defer spool.Close()

	require.NoError(t, pack.Copy(ctx, spool, observedReader{bytes.NewReader(expected), func(bufferSize int) {
		require.Greater(t, requests.GetUsage().Held, int64(bufferSize))
	}}, pack.IndexOptions{}))

	actual, err := io.ReadAll(spool.NewReader())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Zero(t, requests.GetUsage().Held)
}
