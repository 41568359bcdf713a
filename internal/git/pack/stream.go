package pack

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/zlib"
)

// packStream decodes a pack from a reader and copies what it consumes to a spool.
type packStream struct {
	ctx      context.Context
	source   io.Reader
	spool    *Spool
	maxSize  int64
	received int64
	pending  []byte
	buffered *bufio.Reader
	zlib     io.ReadCloser
	chunk    []byte
	err      error
}

var streamPool = sync.Pool{New: func() any {
	s := &packStream{chunk: make([]byte, 32<<10)}
	s.buffered = bufio.NewReaderSize(s, 32<<10)
	return s
}}

func openStream(ctx context.Context, source io.Reader, spool *Spool, maxSize int64) *packStream {
	s := streamPool.Get().(*packStream)
	s.ctx, s.source, s.spool, s.maxSize, s.received, s.pending, s.err = ctx, source, spool, maxSize, 0, s.pending[:0], nil
	s.buffered.Reset(s)
	return s
}

func (s *packStream) release() {
	s.ctx, s.source, s.spool = nil, nil, nil
	streamPool.Put(s)
}

func (s *packStream) Read(buffer []byte) (count int, err error) {
	if s.err = errors.Join(s.ctx.Err(), checkLimit(LimitPackSize, s.received+1, s.maxSize), s.flushToSpool(s.received-64)); s.err != nil {
		return 0, s.err
	}
	count, s.err = io.ReadAtLeast(s.source, buffer[:min(int64(len(buffer)), s.maxSize-s.received)], 1)
	if errors.Is(s.err, io.EOF) {
		s.err = ErrTruncated
	}
	s.received += int64(count)
	s.pending = append(s.pending, buffer[:count]...)
	return count, s.err
}

func (s *packStream) flushToSpool(end int64) error {
	length := max(end-s.spool.Size(), 0)
	_, err := s.spool.Write(s.pending[:length])
	s.pending = append(s.pending[:0], s.pending[length:]...)
	return err
}

func (s *packStream) getOffset() int64 { return s.received - int64(s.buffered.Buffered()) }

func (s *packStream) peekBytes(count int) ([]byte, error) {
	if _, err := s.buffered.Peek(count); err != nil {
		return nil, err
	}
	return s.buffered.Peek(s.buffered.Buffered())
}

func (s *packStream) skipBytes(count int) { _, _ = s.buffered.Discard(count) }

func (s *packStream) readTrailer(size int) ([]byte, error) {
	trailer, err := s.peekBytes(size)
	if err != nil {
		return nil, err
	}
	return append([]byte(nil), trailer[:size]...), s.flushToSpool(s.getOffset())
}

// inflateChunks passes the size bytes of the next zlib stream to consume.
func (s *packStream) inflateChunks(size int64, consume func(chunk []byte)) (err error) {
	if s.zlib == nil {
		s.zlib, err = zlib.NewReader(s.buffered)
	} else {
		err = s.zlib.(zlib.Resetter).Reset(s.buffered, nil)
	}
	for err == nil && size >= 0 {
		var count int
		count, err = s.zlib.Read(s.chunk)
		if size -= int64(count); size >= 0 {
			consume(s.chunk[:count])
		}
	}
	if s.err != nil {
		return s.err
	}
	if size != 0 || !errors.Is(err, io.EOF) {
		return newCorruptError("zlib stream is malformed or does not have its declared size")
	}
	return nil
}
