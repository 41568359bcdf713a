package pack_test

import (
	"encoding/base64"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
)

func TestDeflateCompressesTextWithoutRepetitions(t *testing.T) {
	const prefix = "prefix"
	measureStream := func(content []byte) int {
		output := pack.Deflate([]byte(prefix), content)
		inflated, streamLength, err := pack.Inflate(nil, output[len(prefix):], int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, content, inflated)
		require.Equal(t, prefix, string(output[:len(output)-streamLength]))
		return streamLength
	}
	for _, size := range []int{450, 900, 3000, 100_000} {
		random := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(random)
		text := base64.StdEncoding.AppendEncode(nil, random)
		assert.Less(t, measureStream(text), len(text)*9/10, size)
		assert.Less(t, measureStream(random), size+32, size)
	}
}
