package pack_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

func TestEntryHeaderRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := pack.EntryHeader{
			Type: rapid.SampledFrom([]object.Type{1, 2, 3, 4, 6, 7}).Draw(t, "type"),
			Size: rapid.Int64Range(0, 1<<60-1).Draw(t, "size"),
		}
		if expected.Type == pack.TypeOffsetDelta {
			expected.BaseDistance = rapid.Int64Range(1, 1<<60).Draw(t, "distance")
		}
		if expected.Type == pack.TypeRefDelta {
			expected.BaseID = object.SHA256.HashObject(object.TypeBlob, nil)
		}
		encoded := pack.AppendEntryHeader(nil, expected)
		require.LessOrEqual(t, len(encoded), pack.MaxEntryHeaderSize)
		actual, length, err := pack.ParseEntryHeader(object.SHA256, encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Len(t, encoded, length)
		_, _, err = pack.ParseEntryHeader(object.SHA256, encoded[:length-1])
		require.ErrorIs(t, err, pack.ErrTruncated)
	})
}

func TestParseEntryHeaderRefusesOverflow(t *testing.T) {
	for _, prefix := range []string{"\xb0", "\x60"} {
		_, _, err := pack.ParseEntryHeader(object.SHA1, append([]byte(prefix), bytes.Repeat([]byte{0xff}, 12)...))
		require.ErrorIs(t, err, pack.ErrCorrupt)
		require.NotErrorIs(t, err, pack.ErrTruncated)
	}
}

func TestInflateInvertsDeflate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		content := packtest.GenerateText(random, rapid.IntRange(0, 100_000).Draw(t, "size"))
		stream := pack.Deflate(nil, content)
		following := make([]byte, rapid.IntRange(0, 10).Draw(t, "followingLength"))
		actual, length, err := pack.Inflate([]byte("x"), append(stream, following...), int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, "x"+string(content), string(actual))
		require.Len(t, stream, length)
		_, _, err = pack.Inflate(nil, stream[:rapid.IntRange(0, length-1).Draw(t, "length")], int64(len(content)))
		require.ErrorIs(t, err, pack.ErrCorrupt)
	})
}

func TestWriterRefusesWrongEntryCount(t *testing.T) {
	writer, err := pack.NewWriter(io.Discard, object.SHA1, 2)
	require.NoError(t, err)
	require.NoError(t, writer.WriteObject(object.TypeBlob, nil))
	_, err = writer.WriteTrailer()
	require.ErrorContains(t, err, "declares 2 entries, but 1")
}

func TestSpoolReadsWhatWasWritten(t *testing.T) {
	content := packtest.GenerateText(rand.New(rand.NewPCG(1, 2)), 6<<20)
	spool := pack.NewSpool(t.TempDir())
	for written, step := 0, 1; written < len(content); step = step*7%500_009 + 1 {
		count, err := spool.Write(content[written:min(written+step, len(content))])
		require.NoError(t, err)
		written += count
		start := max(written-400_000, 0)
		actual := make([]byte, written-start+1)
		count, err = spool.ReadAt(actual, int64(start))
		require.ErrorIs(t, err, io.EOF)
		require.True(t, bytes.Equal(content[start:written], actual[:count]))
	}
	require.NoError(t, spool.Close())
}
