package blockcache_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

func TestLocalFileSupportsEveryKindOfRead(t *testing.T) {
	data := make([]byte, 2*blockcache.ChunkSize+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	span, expected := blockcache.NewLocalFile(objstore.NewBody(data), []byte("tail")).GetSpan(7, int64(len(data)-7)), data[7:]

	parts, err := new(blockcache.Access).AppendParts(nil, span)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, bytes.Join(parts, nil)))
	for _, reader := range []io.Reader{blockcache.NewStreamReader(t.Context(), span), blockcache.NewSectionReader(t.Context(), span)} {
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = io.ReadAll(blockcache.NewStreamReader(ctx, span))
	require.ErrorIs(t, err, context.Canceled)
}
