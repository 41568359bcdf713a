package pack

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/process/admission"
)

// copyMemory covers a small stream (76 KiB) and smallReadSize bytes of the spool. It equals the
// charge for the body of an HTTP request, so both transports admit the same number of pushes.
const copyMemory = 96 << 10

// Copy appends the pack at the start of source to spool, in constant memory. It
// inflates each entry to find the pack's end, and reads no further than Index
// does. It uses only the Format and the Limits of options, and charges its buffers to admission.Requests.
// Without room for them it finds the end by the checksum, and leaves every other check to Index.
func Copy(ctx context.Context, spool *Spool, source io.Reader, options IndexOptions) error {
	buffers := admission.NewRequestMeter(ctx)
	defer buffers.Close()
	options.Limits.applyDefaults()
	if hasOverflowed, err := buffers.SetSizeOrOverflow(copyMemory, streamConnectionMemory); err != nil {
		return err
	} else if hasOverflowed {
		return copyUntilChecksum(ctx, spool, source, options)
	}
	spool.memoryLimit = min(spool.memoryLimit, smallReadSize)
	s := scanner{indexer: &indexer{IndexOptions: options}, stream: openPooledStream(ctx, &smallStreamPool, source, spool, options.Limits.MaxPackSize)}
	defer s.stream.releaseStream()
	objectCount, err := s.readPackHeader()
	for ; err == nil && objectCount > 0; objectCount-- {
		err = wrapInflateError(s.skipEntry(ctx))
	}
	if err != nil {
		return err
	}
	checksum, err := s.stream.readTrailer(options.Format.Size())
	if err == nil {
		_, err = spool.Write(checksum)
	}
	return err
}

func (s *scanner) skipEntry(ctx context.Context) error {
	header, err := s.readEntryHeader()
	if err != nil {
		return err
	}
	if err := s.addEntrySize(&header); err != nil {
		return err
	}
	if s.inflatedSize.Load() > lfsObjectSize && s.stream.ctx == ctx {
		s.stream.ctx = admission.Demote(ctx)
	}
	return s.stream.decodeChunks(header.Size, func([]byte) {})
}
