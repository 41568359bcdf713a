package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

const (
	// spoolMemoryLimit is the size above which a Spool moves to a file.
	spoolMemoryLimit = 4 << 20
	// spoolWriteSize is the amount that a Spool collects before it writes to its file.
	spoolWriteSize = 256 << 10
)

// ErrSpool is wrapped by the errors of a Spool's file, such as a full disk.
// They are not the fault of the pack's sender.
var ErrSpool = errors.New("temporary file failed")

// Spool is an append-only buffer that moves from memory to a temporary file
// when it grows. Reads are safe for concurrent use while nothing writes.
type Spool struct {
	directory string
	file      *os.File
	fileSize  int64
	// tail holds the bytes that follow those in file.
	tail []byte
}

// NewSpool returns an empty Spool. An empty directory selects os.TempDir.
func NewSpool(directory string) *Spool { return &Spool{directory: directory} }

// Size returns the number of bytes written.
func (s *Spool) Size() int64 { return s.fileSize + int64(len(s.tail)) }

// NewReader returns a reader of the bytes written so far.
func (s *Spool) NewReader() *io.SectionReader { return io.NewSectionReader(s, 0, s.Size()) }

// Write appends data.
func (s *Spool) Write(data []byte) (int, error) {
	capacity := spoolMemoryLimit
	if s.file != nil {
		capacity = spoolWriteSize
	}
	if len(s.tail)+len(data) <= capacity {
		if len(data) > cap(s.tail)-len(s.tail) {
			// append grows by a quarter, and so would copy each byte five times.
			s.tail = slices.Grow(s.tail, min(len(s.tail)+2*len(data), capacity-len(s.tail)))
		}
		s.tail = append(s.tail, data...)
		return len(data), nil
	}
	if err := errors.Join(s.appendToFile(s.tail), s.appendToFile(data)); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrSpool, err)
	}
	s.tail = s.tail[:0]
	return len(data), nil
}

// ReadAt implements io.ReaderAt.
func (s *Spool) ReadAt(buffer []byte, offset int64) (int, error) {
	fileLength := int(min(max(s.fileSize-offset, 0), int64(len(buffer))))
	if fileLength > 0 {
		if count, err := s.file.ReadAt(buffer[:fileLength], offset); err != nil {
			return count, fmt.Errorf("%w: %w", ErrSpool, err)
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
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (s *Spool) copyTo(output io.Writer) (err error) {
	if s.file == nil {
		_, err = output.Write(s.tail)
	} else {
		_, err = io.CopyBuffer(output, s.NewReader(), make([]byte, spoolWriteSize))
	}
	return err
}

// overwriteHeader replaces the first HeaderSize bytes.
func (s *Spool) overwriteHeader(header []byte) error {
	if s.file == nil {
		copy(s.tail, header)
	} else if _, err := s.file.WriteAt(header, 0); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return nil
}

func (s *Spool) appendToFile(data []byte) error {
	if s.file == nil {
		file, err := os.CreateTemp(s.directory, "packlog-spool-")
		if err != nil {
			return err
		}
		s.file = file
		// A file without a name cannot outlive a killed process.
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	count, err := s.file.WriteAt(data, s.fileSize)
	s.fileSize += int64(count)
	return err
}
