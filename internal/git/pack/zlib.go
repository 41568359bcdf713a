package pack

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zlib"
)

// maxCompressionRatio is the largest ratio that the DEFLATE format can reach.
const maxCompressionRatio = 1032

type inflater struct {
	source bytes.Reader
	reader io.ReadCloser
}

var (
	inflaterPool = sync.Pool{New: func() any { return new(inflater) }}
	deflaterPool = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}
)

// Inflate appends to buffer the size bytes that the zlib stream at the start
// of compressed holds, and returns the length of that stream.
func Inflate(buffer, compressed []byte, size int64) (result []byte, streamLength int, err error) {
	if size < 0 || size/maxCompressionRatio > int64(len(compressed)) {
		return nil, 0, ErrTruncated
	}
	state := inflaterPool.Get().(*inflater)
	defer inflaterPool.Put(state)
	defer state.source.Reset(nil)
	state.source.Reset(compressed)
	if state.reader == nil {
		state.reader, err = zlib.NewReader(&state.source)
	} else {
		err = state.reader.(zlib.Resetter).Reset(&state.source, nil)
	}
	if err != nil {
		return nil, 0, newCorruptError("%v", err)
	}
	result = slices.Grow(buffer, int(size)+1)[:len(buffer)+int(size)]
	if _, err := io.ReadFull(state.reader, result[len(buffer):]); err != nil {
		return nil, 0, newCorruptError("%v", err)
	}
	if count, err := state.reader.Read(result[len(result) : len(result)+1]); count > 0 || !errors.Is(err, io.EOF) {
		return nil, 0, newCorruptError("zlib stream does not end after %d bytes", size)
	}
	return result, len(compressed) - state.source.Len(), nil
}

// Deflate appends the zlib stream of content to buffer.
func Deflate(buffer, content []byte) []byte {
	output := bytes.NewBuffer(buffer)
	writer := deflaterPool.Get().(*zlib.Writer)
	defer deflaterPool.Put(writer)
	writer.Reset(output)
	_, _ = writer.Write(content) // A bytes.Buffer never fails.
	_ = writer.Close()
	return output.Bytes()
}
