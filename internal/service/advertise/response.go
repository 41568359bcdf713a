package advertise

import (
	"bufio"
	"context"
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// minGzipRefCount is the size from which a listing is compressed. Below it,
	// compression costs more CPU time than it saves transfer time on a data
	// center network: see journal/ref-advertisement.md.
	minGzipRefCount = 2048
	writeBufferSize = 128 << 10
)

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// Response is an encoded listing, whose memory is mostly shared with other responses.
type Response struct {
	IsGzip bool
	// Size is the byte count that WriteTo writes.
	Size   int64
	parts  [][]byte
	memory responseMemory
	// spool, unless nil, replaces parts.
	spool *pack.Spool
}

// WriteTo implements io.WriterTo. It coalesces the parts into large writes, and then releases the memory of BuildResponse.
func (r *Response) WriteTo(output io.Writer) (int64, error) {
	defer r.release()
	if r.spool != nil {
		return io.Copy(output, r.spool.NewReader())
	}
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

func (l *Listing) isGzip() bool { return l.acceptsGzip && l.maxRefCount >= minGzipRefCount }

// Encode returns the response of listing, which ends with a flush packet.
func (c *Cache) Encode(ctx context.Context, listing *Listing) *Response {
	response := &Response{IsGzip: listing.isGzip()}
	var total checksum
	appendSegment := func(segment segment) {
		response.appendPart(segment.data)
		total = total.concatenate(segment.checksum)
	}
	if response.IsGzip {
		response.appendPart([]byte(gzipHeader))
	}
	for _, section := range listing.sections {
		admission.Yield(ctx)
		if len(section.precedingText) > 0 {
			appendSegment(newSegment(section.precedingText, response.IsGzip))
		}
		appendSegment(c.getSegment(section.refs, listing.style, response.IsGzip))
	}
	text := listing.text
	if len(listing.formerHeads) > 0 {
		appendSegment(newSegment(text, response.IsGzip))
		for _, ids := range listing.formerHeads {
			appendSegment(c.getFormerHeadSegment(ids, listing.idSize, response.IsGzip))
		}
		text = nil
	}
	appendSegment(newSegment(append(text, pktline.FlushPacket...), response.IsGzip))
	if response.IsGzip {
		response.appendPart(encodeGzipTrailer(total))
	}
	return response
}
