package pack

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/veltrane/packlog/internal/process/tempfile"
)

const (
	// spoolBlockSize is the part of a Spool's file that one checksum covers.
	spoolBlockSize = 4 << 10
	spoolReadSize  = 16 * spoolBlockSize
)

// spoolReadBuffers is a free list. A sync.Pool may drop any buffer, and a delta reads its base in many small parts.
var spoolReadBuffers = make(chan *[spoolReadSize]byte, 32)

func acquireReadBuffer() *[spoolReadSize]byte {
	select {
	case buffer := <-spoolReadBuffers:
		return buffer
	default:
		return new([spoolReadSize]byte)
	}
}

func releaseReadBuffer(buffer *[spoolReadSize]byte) {
	select {
	case spoolReadBuffers <- buffer:
	default:
	}
}

// appendToFile writes the tail and then data, and empties the tail.
func (s *Spool) appendToFile(data []byte) (err error) {
	if err := s.disk.SetSize(s.Size() + int64(len(data))); err != nil {
		return err
	}
	if s.file == nil {
		if s.file, err = tempfile.CreateUnlinked(s.directory, "packlog-spool-"); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(s.tail, s.fileSize); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(data, s.Size()); err != nil {
		return err
	}
	s.recordWrittenBytes(s.tail)
	s.recordWrittenBytes(data)
	s.tail = s.tail[:0]
	return nil
}

// recordWrittenBytes adds data to fileSize and to the checksums.
func (s *Spool) recordWrittenBytes(data []byte) {
	for len(data) > 0 {
		if s.fileSize%spoolBlockSize == 0 {
			s.checksums = append(s.checksums, 0)
		}
		length, last := min(int64(len(data)), spoolBlockSize-s.fileSize%spoolBlockSize), &s.checksums[len(s.checksums)-1]
		*last = crc32.Update(*last, crc32.IEEETable, data[:length])
		s.fileSize, data = s.fileSize+length, data[length:]
	}
}

// readFile fills output with bytes of the file. It verifies them, because the store would keep whatever an upload reads.
func (s *Spool) readFile(output []byte, offset int64) error {
	buffer := acquireReadBuffer()
	defer releaseReadBuffer(buffer)
	end := min((offset+int64(len(output))+spoolBlockSize-1)/spoolBlockSize*spoolBlockSize, s.fileSize)
	for start := offset - offset%spoolBlockSize; start < end; start += spoolReadSize {
		blocks := buffer[:min(end-start, spoolReadSize)]
		if _, err := s.file.ReadAt(blocks, start); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %s is shorter than the %d bytes written", ErrSpool, s.file.Name(), s.fileSize)
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrSpool, err)
		}
		for first := 0; first < len(blocks); first += spoolBlockSize {
			blockOffset := start + int64(first)
			if crc32.ChecksumIEEE(blocks[first:min(first+spoolBlockSize, len(blocks))]) != s.checksums[blockOffset/spoolBlockSize] {
				return fmt.Errorf("%w: checksum mismatch at offset %d of %s", ErrSpool, blockOffset, s.file.Name())
			}
		}
		output = output[copy(output, blocks[max(offset-start, 0):]):]
	}
	return nil
}

// overwriteHeader replaces the first HeaderSize bytes.
func (s *Spool) overwriteHeader(header []byte) error {
	if s.file == nil {
		copy(s.tail, header)
		return nil
	}
	block := make([]byte, min(spoolBlockSize, s.fileSize))
	if err := s.readFile(block, 0); err != nil {
		return err
	}
	copy(block, header)
	s.checksums[0] = crc32.ChecksumIEEE(block)
	if _, err := s.file.WriteAt(header, 0); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return nil
}
