package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zlib"

	"github.com/veltrane/packlog/internal/git/inflate"
)

const (
	// maxCompressionRatio is the largest ratio that the DEFLATE format can reach.
	maxCompressionRatio = 1032
	// minDeflateSize is the size below which the compressor saves nothing.
	minDeflateSize = 128
)

var (
	inflaterPool = sync.Pool{New: func() any { return new(inflater) }}
	deflaterPool = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}
	huffmanPool  = sync.Pool{New: func() any {
		writer, _ := zlib.NewWriterLevel(nil, zlib.HuffmanOnly) // Only an invalid level fails.
		return writer
	}}
)

// inflater decodes a stream that is wholly in memory.
type inflater struct {
	decoder inflate.Decoder
	// padding holds the last bytes of the stream, and zeros for the decoder's lookahead.
	padding  [2 * inflate.Lookahead]byte
	isPadded bool
}

// Refill implements inflate.Source.
func (i *inflater) Refill(unread []byte) ([]byte, error) {
	if i.isPadded {
		return nil, ErrTruncated
	}
	i.isPadded = true
	clear(i.padding[copy(i.padding[:], unread):])
	return i.padding[:], nil
}

// Inflate appends to buffer the size bytes that the zlib stream at the start
// of compressed holds, and returns the length of that stream.
func Inflate(buffer, compressed []byte, size int64) (result []byte, streamLength int, err error) {
	if size < 0 || size/maxCompressionRatio > int64(len(compressed)) {
		return nil, 0, ErrTruncated
	}
	result = slices.Grow(buffer, int(size))[:len(buffer)+int(size)]
	state := inflaterPool.Get().(*inflater)
	state.decoder.Input, state.isPadded = inflate.NewInput(compressed, state), false
	err = state.decoder.Decode(result[len(buffer):])
	streamLength = int(state.decoder.Input.GetOffset())
	state.decoder.Input = inflate.Input{}
	inflaterPool.Put(state)
	if streamLength > len(compressed) {
		return nil, 0, ErrTruncated
	}
	if err != nil {
		return nil, 0, wrapInflateError(err)
	}
	return result, streamLength, nil
}

func wrapInflateError(err error) error {
	if errors.Is(err, inflate.ErrMalformed) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// Deflate appends the zlib stream of content to buffer.
func Deflate(buffer, content []byte) []byte {
	if len(content) < minDeflateSize {
		return appendUncompressed(buffer, content)
	}
	output := appendCompressed(&deflaterPool, buffer, content)
	// The default level stores a block without repetitions as it is, even hexadecimal text.
	if len(output)-len(buffer) > len(content) {
		return appendCompressed(&huffmanPool, output[:len(buffer)], content)
	}
	return output
}

func appendCompressed(writers *sync.Pool, buffer, content []byte) []byte {
	output := bytes.NewBuffer(buffer)
	writer := writers.Get().(*zlib.Writer)
	defer writers.Put(writer)
	writer.Reset(output)
	_, _ = writer.Write(content) // A bytes.Buffer never fails.
	_ = writer.Close()
	return output.Bytes()
}

// appendUncompressed appends a zlib stream of stored blocks, which needs no
// compressor: the first use of one allocates 1 MiB.
func appendUncompressed(buffer, content []byte) []byte {
	buffer = append(buffer, 0x78, 0x01)
	for rest, isFinal := content, byte(0); isFinal == 0; {
		length := min(len(rest), math.MaxUint16)
		if length == len(rest) {
			isFinal = 1
		}
		buffer = binary.LittleEndian.AppendUint16(append(buffer, isFinal), uint16(length))
		buffer = binary.LittleEndian.AppendUint16(buffer, ^uint16(length))
		buffer, rest = append(buffer, rest[:length]...), rest[length:]
	}
	return binary.BigEndian.AppendUint32(buffer, adler32.Checksum(content))
}
