package advertise

import (
	"bufio"
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/pktline"
)

const (
	// minGzipRefCount is the size from which a listing is compressed. Below it,
	// compression costs more CPU time than it saves transfer time on a data
	// center network: see journal/ref-advertisement.md.
	minGzipRefCount = 2048
	writeBufferSize = 128 << 10
)

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// Response is an immutable encoded listing, whose memory is mostly shared with other responses.
type Response struct {
	IsGzip bool
	// Size is the byte count that WriteTo writes.
	Size  int64
	parts [][]byte
}

// WriteTo implements io.WriterTo. It coalesces the parts into large writes.
func (r *Response) WriteTo(output io.Writer) (int64, error) {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(output)
	defer writer.Reset(nil)
	var size int
	for _, part := range r.parts {
		partSize, _ := writer.Write(part) // Flush returns the first error.
		size += partSize
	}
	err := writer.Flush()
	return int64(size - writer.Buffered()), err
}

func (r *Response) appendPart(part []byte) {
	r.parts = append(r.parts, part)
	r.Size += int64(len(part))
}

// responseBuilder collects a listing as alternating text and cacheable ranges.
type responseBuilder struct {
	style lineStyle
	// placeholder is the name on the line that carries the capabilities if there is no ref.
	placeholder string
	sections    []section
	// text holds the packets after the last section.
	text     []byte
	refCount int
}

type section struct {
	precedingText []byte
	refs          refRange
}

func (b *responseBuilder) addRefs(chunk *refChunk, firstIndex, endIndex int) {
	if firstIndex < endIndex {
		b.sections = append(b.sections, section{b.text, refRange{chunk, firstIndex, endIndex}})
		b.text = nil
		b.refCount += endIndex - firstIndex
	}
}

// build ends the listing with a flush packet.
func (b *responseBuilder) build(cache *Cache, acceptsGzip bool) *Response {
	response := &Response{IsGzip: acceptsGzip && b.refCount >= minGzipRefCount}
	var total checksum
	appendSegment := func(segment segment) {
		response.appendPart(segment.data)
		total = total.concatenate(segment.checksum)
	}
	if response.IsGzip {
		response.appendPart([]byte(gzipHeader))
	}
	for _, section := range b.sections {
		if len(section.precedingText) > 0 {
			appendSegment(newSegment(section.precedingText, response.IsGzip))
		}
		appendSegment(cache.getSegment(section.refs, b.style, response.IsGzip))
	}
	appendSegment(newSegment(append(b.text, pktline.FlushPacket...), response.IsGzip))
	if response.IsGzip {
		response.appendPart(encodeGzipTrailer(total))
	}
	return response
}
