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

// build ends the listing of the refs at slot with a flush packet.
func (b *responseBuilder) build(cache *Cache, slot uint64, acceptsGzip bool) *Response {
	if !acceptsGzip || b.refCount < minGzipRefCount {
		response := &Response{}
		for _, part := range b.encodeSections(cache, encodingPlain, func(refRange) encoding { return encodingPlain }) {
			response.appendPart(part.data)
		}
		return response
	}
	response := &Response{IsGzip: true}
	response.appendPart([]byte(gzipHeader))
	var total checksum
	for _, part := range b.encodeSections(cache, encodingDeflated, newEncodingChooser(slot)) {
		response.appendPart(part.data)
		total = total.concatenate(part.checksum)
	}
	response.appendPart(encodeGzipTrailer(total))
	return response
}

func (b *responseBuilder) encodeSections(cache *Cache, textEncoding encoding, chooseEncoding func(refRange) encoding) []segment {
	segments := make([]segment, 0, len(b.sections)+2)
	for _, section := range b.sections {
		if len(section.precedingText) > 0 {
			segments = append(segments, newSegment(section.precedingText, textEncoding))
		}
		segments = append(segments, cache.getSegment(section.refs, b.style, chooseEncoding(section.refs)))
	}
	return append(segments, newSegment(append(b.text, pktline.FlushPacket...), textEncoding))
}

// newEncodingChooser leaves up to minGzipRefCount refs uncompressed, in chunks that
// changed in slot. On a busy repository, the next slot changes them before a second use.
func newEncodingChooser(slot uint64) func(refRange) encoding {
	storedCount := 0
	return func(refs refRange) encoding {
		if refs.chunk.GetSlot() != slot || storedCount+refs.chunk.Len() > minGzipRefCount {
			return encodingDeflated
		}
		storedCount += refs.chunk.Len()
		return encodingStored
	}
}
