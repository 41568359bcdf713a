package pack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// spoolMemoryLimit is the size above which a Spool moves to a file.
	spoolMemoryLimit = 4 << 20
	// spoolWriteSize is the amount that a Spool collects before it writes to its file.
	spoolWriteSize = 256 << 10
	// requestSpoolMemoryLimit replaces both for a request, thousands of which may be waiting.
	requestSpoolMemoryLimit = 64 << 10
	// minimalBufferSize is the size of the buffer from MinimizeMemory.
	minimalBufferSize = 4 << 10
)

// ErrSpool is wrapped by the errors of a Spool's file, such as a full disk.
// They are not the fault of the pack's sender.
var ErrSpool = errors.New("temporary file failed")

// Spool is an append-only buffer that moves from memory to a temporary file
// when it grows. Reads are safe for concurrent use while nothing writes.
type Spool struct {
	directory   string
	memoryLimit int
	// disk is nil unless the file is charged to a request.
	disk     *admission.Meter
	file     *os.File
	fileSize int64
	// checksums has the CRC-32 of each spoolBlockSize bytes of file.
	checksums []uint32
	// tail holds the bytes that follow those in file.
	tail []byte
}

// NewSpool returns an empty Spool. An empty directory selects os.TempDir.
func NewSpool(directory string) *Spool {
	return &Spool{directory: directory, memoryLimit: spoolMemoryLimit}
}

// NewRequestSpool returns an empty Spool that holds little memory, and charges its
// file to the admission.Budget of ctx. A Write past that wraps admission.ErrOverloaded.
func NewRequestSpool(ctx context.Context, directory string) *Spool {
	return &Spool{directory: directory, memoryLimit: requestSpoolMemoryLimit, disk: admission.NewDiskMeter(ctx)}
}

// MinimizeMemory makes an empty Spool keep only a tiny content in memory, and returns a small buffer for its input.
func (s *Spool) MinimizeMemory() (inputBuffer []byte) {
	s.memoryLimit = minimalBufferSize / 2
	return make([]byte, minimalBufferSize)
}

// Size returns the number of bytes written.
func (s *Spool) Size() int64 { return s.fileSize + int64(len(s.tail)) }

// NewReader returns a reader of the bytes written so far.
func (s *Spool) NewReader() *io.SectionReader { return io.NewSectionReader(s, 0, s.Size()) }

// Write appends all of data or nothing.
func (s *Spool) Write(data []byte) (int, error) {
	capacity := s.memoryLimit
	if s.file != nil {
		capacity = min(capacity, spoolWriteSize)
	}
	if len(s.tail)+len(data) <= capacity {
		if len(data) > cap(s.tail)-len(s.tail) {
			// append grows by a quarter, and so would copy each byte five times.
			s.tail = slices.Grow(s.tail, min(len(s.tail)+2*len(data), capacity-len(s.tail)))
		}
		s.tail = append(s.tail, data...)
		return len(data), nil
	}
	if err := s.appendToFile(data); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrSpool, err)
	}
	if cap(s.tail) > 2*spoolWriteSize {
		s.tail = nil
	}
	return len(data), nil
}

// ReadAt implements io.ReaderAt.
func (s *Spool) ReadAt(buffer []byte, offset int64) (int, error) {
	fileLength := int(min(max(s.fileSize-offset, 0), int64(len(buffer))))
	if fileLength > 0 {
		if err := s.readFile(buffer[:fileLength], offset); err != nil {
			return 0, err
		}
	}
	if fileLength == len(buffer) {
		return fileLength, nil
	}
	count, err := bytes.NewReader(s.tail).ReadAt(buffer[fileLength:], offset+int64(fileLength)-s.fileSize)
	return fileLength + count, err
}

// Close frees the file. It must not run concurrently with Write, but readers
// that outlive it, such as an abandoned upload, only get errors.
func (s *Spool) Close() error {
	s.disk.Close()
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (s *Spool) copyTo(ctx context.Context, output io.Writer) (err error) {
	if s.file == nil {
		_, err = output.Write(s.tail)
	} else {
		_, err = admission.Copy(ctx, output, s.NewReader())
	}
	return err
}
