package pack

import (
	"bufio"
	"cmp"
	"context"
	"io"

	"github.com/klauspost/compress/zlib"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

const entryBufferSize = 32 << 10

// openEntry returns the header and the inflated payload of the entry at the start of encoded.
func openEntry(format object.Format, encoded io.Reader) (EntryHeader, io.Reader, error) {
	buffered := bufio.NewReaderSize(encoded, entryBufferSize)
	start, err := peekAtMost(buffered, MaxEntryHeaderSize)
	if err != nil {
		return EntryHeader{}, nil, err
	}
	header, headerLength, err := ParseEntryHeader(format, start)
	if err != nil {
		return header, nil, err
	}
	_, _ = buffered.Discard(headerLength) // Peek has buffered these bytes.
	payload, err := zlib.NewReader(buffered)
	return header, payload, err
}

// peekAtMost returns fewer than count bytes only at the end of source.
func peekAtMost(source *bufio.Reader, count int) ([]byte, error) {
	data, err := source.Peek(count)
	if err == io.EOF { // A store error may wrap io.EOF.
		err = nil
	}
	return data, err
}

// DeflateStream writes the zlib stream of content to output, in constant memory.
func DeflateStream(ctx context.Context, output io.Writer, content io.Reader) error {
	return DeflateOutput(output, func(writer io.Writer) error {
		_, err := admission.Copy(ctx, writer, content)
		return err
	})
}

// DeflateOutput is DeflateStream for the bytes that writeContent writes.
func DeflateOutput(output io.Writer, writeContent func(io.Writer) error) error {
	writer := deflaterPool.Get().(*zlib.Writer)
	defer deflaterPool.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(output)
	return cmp.Or(writeContent(writer), writer.Close())
}
