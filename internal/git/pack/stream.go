package pack

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/inflate"
	"github.com/veltrane/packlog/internal/process/admission"
)

// The read buffer starts small, for the usual push, and grows with the pack.
const (
	smallReadSize = 16 << 10
	largeReadSize = 256 << 10
)

// packStream feeds a decoder from a reader, and copies what the decoder has
// consumed to a spool. It reads only when the decoder needs more, and the
// checksum after the last entry is longer than the decoder's lookahead, so it
// never waits for bytes beyond the end of a valid pack.
type packStream struct {
	inflate.Decoder
	ctx     context.Context //nolint:containedctx // inflate.Source has no context parameter.
	source  io.Reader
	spool   *Spool
	maxSize int64
	pool    *sync.Pool
	// buffer holds the bytes that follow those in the spool.
	buffer []byte
}

var streamPool = sync.Pool{New: func() any { return &packStream{buffer: make([]byte, 0, smallReadSize)} }}

// smallStreamPool holds streams whose buffers stay small, for any number of concurrent calls of Copy.
var smallStreamPool = sync.Pool{New: func() any {
	return &packStream{Decoder: inflate.Decoder{UsesSmallChunks: true}, buffer: make([]byte, 0, smallReadSize)}
}}

func openStream(ctx context.Context, source io.Reader, spool *Spool, maxSize int64) *packStream {
	return openPooledStream(ctx, &streamPool, source, spool, maxSize)
}

func openPooledStream(ctx context.Context, pool *sync.Pool, source io.Reader, spool *Spool, maxSize int64) *packStream {
	s := pool.Get().(*packStream)
	s.pool = pool
	s.ctx, s.source, s.spool, s.maxSize, s.buffer = ctx, source, spool, maxSize, s.buffer[:0]
	s.Input = inflate.NewInput(nil, s)
	return s
}

func (s *packStream) releaseStream() {
	s.ctx, s.source, s.spool = nil, nil, nil
	s.pool.Put(s)
}

// Refill implements inflate.Source.
func (s *packStream) Refill(unread []byte) ([]byte, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	admission.Yield(s.ctx)
	room := s.maxSize - s.spool.Size() - int64(len(s.buffer))
	if room <= 0 {
		return nil, &LimitError{Name: LimitPackSize, Limit: s.maxSize}
	}
	if err := s.flushConsumed(); err != nil {
		return nil, err
	}
	if s.spool.Size() >= largeReadSize && cap(s.buffer) < largeReadSize && !s.UsesSmallChunks {
		s.buffer = make([]byte, 0, largeReadSize)
	}
	s.buffer = append(s.buffer[:0], unread...)
	free := s.buffer[len(unread):cap(s.buffer)]
	count, err := io.ReadAtLeast(s.source, free[:min(int64(len(free)), room)], 1)
	if errors.Is(err, io.EOF) {
		return nil, ErrTruncated
	}
	s.buffer = s.buffer[:len(unread)+count]
	return s.buffer, err
}

func (s *packStream) decodeChunks(size int64, consume func(chunk []byte)) error {
	return s.DecodeChunks(size, func(chunk []byte) {
		consume(chunk)
		admission.Yield(s.ctx)
	})
}

func (s *packStream) flushConsumed() error {
	_, err := s.spool.Write(s.buffer[:s.Input.GetOffset()-s.spool.Size()])
	return err
}

// peekBytes returns at least count unread bytes.
func (s *packStream) peekBytes(count int) ([]byte, error) {
	if err := s.Input.Require(count); err != nil {
		return nil, err
	}
	return s.Input.GetBuffered(), nil
}

// readTrailer returns the last size bytes of the pack, which stay out of the spool.
func (s *packStream) readTrailer(size int) ([]byte, error) {
	trailer, err := s.peekBytes(size)
	if err != nil {
		return nil, err
	}
	return append([]byte(nil), trailer[:size]...), s.flushConsumed()
}
