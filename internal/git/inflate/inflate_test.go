package inflate_test

import (
	"bytes"
	"compress/zlib"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/inflate"
)

// stepSource supplies data in steps of stepSize bytes.
type stepSource struct {
	data     []byte
	stepSize int
}

func (s *stepSource) Refill(unread []byte) ([]byte, error) {
	if len(s.data) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	step := s.data[:min(s.stepSize, len(s.data))]
	s.data = s.data[len(step):]
	return append(bytes.Clone(unread), step...), nil
}

func newDecoder(stream []byte, stepSize int) *inflate.Decoder {
	padded := append(bytes.Clone(stream), make([]byte, inflate.Lookahead)...)
	return &inflate.Decoder{Input: inflate.NewInput(nil, &stepSource{data: padded, stepSize: stepSize})}
}

func compress(t require.TestingT, content []byte, level int) []byte {
	var stream bytes.Buffer
	writer, err := zlib.NewWriterLevel(&stream, level)
	require.NoError(t, err)
	_, err = writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return stream.Bytes()
}

// generateContent mixes matches of all lengths and distances with literals whose
// skewed frequencies give codes longer than the lookup table.
func generateContent(seed uint64, size int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	content := make([]byte, 0, size+512)
	for len(content) < size {
		if len(content) == 0 || random.IntN(8) > 0 {
			content = append(content, byte(random.ExpFloat64()*float64(1+seed%40)))
			continue
		}
		distance := 1 + random.IntN(min(len(content), 1<<random.IntN(16)))
		for range random.IntN(1 << random.IntN(10)) {
			content = append(content, content[len(content)-distance])
		}
	}
	return content[:size]
}

// requireDecoded checks both ways of decoding against expected.
func requireDecoded(t require.TestingT, stream, expected []byte, stepSize int) {
	decoder, actual := newDecoder(stream, stepSize), make([]byte, len(expected))
	require.NoError(t, decoder.Decode(actual))
	require.True(t, bytes.Equal(expected, actual), "Decode")
	require.EqualValues(t, len(stream), decoder.Input.GetOffset())

	var chunks bytes.Buffer
	decoder = newDecoder(stream, stepSize)
	require.NoError(t, decoder.DecodeChunks(int64(len(expected)), func(chunk []byte) { chunks.Write(chunk) }))
	require.True(t, bytes.Equal(expected, chunks.Bytes()), "DecodeChunks")
	require.EqualValues(t, len(stream), decoder.Input.GetOffset())
}

func requireRefused(t require.TestingT, stream []byte, size int) {
	decoder := newDecoder(stream, len(stream)+1)
	err := decoder.Decode(make([]byte, size))
	require.True(t, err != nil || decoder.Input.GetOffset() > int64(len(stream)), "Decode")

	decoder = newDecoder(stream, len(stream)+1)
	err = decoder.DecodeChunks(int64(size), func([]byte) {})
	require.True(t, err != nil || decoder.Input.GetOffset() > int64(len(stream)), "DecodeChunks")
}

func TestDecodeInvertsCompression(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := generateContent(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 700_000).Draw(t, "size"))
		stream := compress(t, content, rapid.IntRange(zlib.HuffmanOnly, zlib.DefaultCompression+7).Draw(t, "level"))
		requireDecoded(t, stream, content, rapid.IntRange(1, 70_000).Draw(t, "stepSize"))
		requireRefused(t, stream, len(content)+1)
		if len(content) > 0 {
			requireRefused(t, stream, len(content)-1)
		}
	})
}

func TestChecksumDoesNotOverflow(t *testing.T) {
	content := bytes.Repeat([]byte{0xff}, 3<<20+5)
	requireDecoded(t, compress(t, content, zlib.BestSpeed), content, 4096)
}

// compareWithLibrary requires the same verdict and content as compress/zlib.
func compareWithLibrary(t require.TestingT, stream []byte, size int) {
	source := bytes.NewReader(stream)
	reader, err := zlib.NewReader(source)
	var expected []byte
	if err == nil {
		expected, err = io.ReadAll(reader)
	}
	// The library accepts a preset dictionary if it is the empty one; git does not.
	if err != nil || stream[1]&0x20 != 0 {
		requireRefused(t, stream, size)
		requireRefused(t, stream, len(expected))
		return
	}
	requireDecoded(t, stream[:len(stream)-source.Len()], expected, 1+size)
}

func TestEveryBitFlipMatchesLibrary(t *testing.T) {
	for _, size := range []int{0, 20, 900} {
		for _, level := range []int{zlib.NoCompression, zlib.DefaultCompression} {
			stream := compress(t, generateContent(7, size), level)
			for bit := range 8 * min(len(stream), 120) {
				stream[bit/8] ^= 1 << (bit % 8)
				compareWithLibrary(t, stream, size)
				stream[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestDecodeChunksStopsAtDeclaredSize(t *testing.T) {
	stream := compress(t, make([]byte, 32<<20), zlib.BestSpeed)
	decoder := newDecoder(stream, 1024)
	err := decoder.DecodeChunks(10, func([]byte) { t.Error("bytes beyond the declared size were consumed") })
	require.ErrorIs(t, err, inflate.ErrMalformed)
	require.Less(t, decoder.Input.GetOffset(), int64(len(stream)/10))
}

func FuzzDecode(f *testing.F) {
	for _, size := range []int{0, 5, 60, 400, 3000} {
		for _, level := range []int{zlib.HuffmanOnly, zlib.NoCompression, zlib.DefaultCompression} {
			f.Add(compress(f, generateContent(uint64(size), size), level), uint16(size))
		}
	}
	f.Fuzz(func(t *testing.T, stream []byte, size uint16) { compareWithLibrary(t, stream, int(size)) })
}
