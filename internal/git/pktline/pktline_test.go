package pktline_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/pktline"
)

func TestPayloadsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(0, pktline.MaxPayloadSize), 0, 5).Draw(t, "sizes")
		var encoded []byte
		for index, size := range sizes {
			encoded = pktline.AppendPacket(encoded, bytes.Repeat([]byte{byte(index)}, size))
		}
		reader := pktline.NewReader(bytes.NewReader(encoded))
		for index, size := range sizes {
			kind, payload, err := reader.ReadPacket()
			require.NoError(t, err)
			require.Equal(t, pktline.Data, kind)
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), payload))
		}
		_, _, err := reader.ReadPacket()
		require.Equal(t, io.EOF, err)
	})
}

func TestReaderRejectsInvalidInput(t *testing.T) {
	for input, expected := range map[string]error{
		"00":      io.ErrUnexpectedEOF,
		"0005":    io.ErrUnexpectedEOF,
		"0009abc": io.ErrUnexpectedEOF,
		"0003":    pktline.ErrMalformed,
		"fff1":    pktline.ErrMalformed,
		"PACK":    pktline.ErrMalformed,
		"-004":    pktline.ErrMalformed,
	} {
		_, _, err := pktline.NewReader(strings.NewReader(input)).ReadPacket()
		require.ErrorIs(t, err, expected, input)
	}
}

func TestReaderLeavesFollowingBytesUnread(t *testing.T) {
	source := strings.NewReader("000Ahello\nPACK")
	_, line, err := pktline.NewReader(source).ReadLine()
	require.NoError(t, err)
	require.Equal(t, "hello", line)
	require.Equal(t, len("PACK"), source.Len())
}

func TestAppendLineConcatenatesItsParts(t *testing.T) {
	require.Equal(t, "0007ab\n", string(pktline.AppendLine(nil, "a", "b")))
}

func TestAppendLineTruncatesLongText(t *testing.T) {
	encoded := pktline.AppendLine(nil, "ERR ", strings.Repeat("x", 100_000))
	require.Len(t, encoded, pktline.HeaderSize+pktline.MaxPayloadSize)
	require.Equal(t, "fff0ERR x", string(encoded[:9]))
}

// FuzzReader checks that encoding the packets that were read reproduces the input.
func FuzzReader(f *testing.F) {
	f.Add([]byte("0009hello000100020004000Aabcdef0000"))
	f.Add([]byte("fff0"))
	controlPackets := []string{pktline.FlushPacket, pktline.DelimiterPacket, pktline.ResponseEndPacket}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := pktline.NewReader(bytes.NewReader(input))
		for {
			kind, payload, err := reader.ReadPacket()
			if err != nil {
				require.Equal(t, len(input) == 0, err == io.EOF) //nolint:errorlint // The contract is the unwrapped value.
				return
			}
			encoded := pktline.AppendPacket(nil, payload)
			if kind != pktline.Data {
				encoded = []byte(controlPackets[kind])
			}
			require.Equal(t, bytes.ToLower(input[:pktline.HeaderSize]), encoded[:pktline.HeaderSize])
			require.Equal(t, input[pktline.HeaderSize:len(encoded)], encoded[pktline.HeaderSize:])
			input = input[len(encoded):]
		}
	})
}
