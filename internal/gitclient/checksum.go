package gitclient

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // The pack format specifies SHA-1.
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

const (
	packSignature  = "PACK\x00\x00\x00\x02"
	packHeaderSize = len(packSignature) + 4
	packBufferSize = 128 << 10
)

// ErrCorruptPack reports a completely received pack with a wrong header or checksum.
var ErrCorruptPack = errors.New("corrupt pack")

var packBuffers = sync.Pool{New: func() any { return new([packBufferSize]byte) }}

// readPack verifies the header and the trailing checksum of the pack in source,
// without parsing its entries, and copies the pack to output if that is not nil.
func (r *FetchResult) readPack(source io.Reader, output io.Writer) error {
	if output != nil {
		source = io.TeeReader(source, output)
	}
	buffer := packBuffers.Get().(*[packBufferSize]byte)
	defer packBuffers.Put(buffer)
	pendingSize, err := io.ReadFull(source, buffer[:packHeaderSize+sha1.Size])
	if err != nil {
		return fmt.Errorf("read pack header: %w", err)
	}
	if !bytes.HasPrefix(buffer[:], []byte(packSignature)) {
		return fmt.Errorf("%w: header is %q", ErrCorruptPack, buffer[:packHeaderSize])
	}
	r.ObjectCount = int(binary.BigEndian.Uint32(buffer[len(packSignature):]))
	r.PackSize = int64(pendingSize)

	// The last sha1.Size bytes read stay at the start of buffer, since they may be the trailer.
	hash := sha1.New() //nolint:gosec // The pack format specifies SHA-1.
	for err == nil {
		var size int
		size, err = source.Read(buffer[pendingSize:])
		r.PackSize += int64(size)
		end := pendingSize + size
		hash.Write(buffer[:end-sha1.Size])
		pendingSize = copy(buffer[:], buffer[end-sha1.Size:end])
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("read pack after %d bytes: %w", r.PackSize, err)
	}
	if computed := hash.Sum(nil); !bytes.Equal(computed, buffer[:sha1.Size]) {
		return fmt.Errorf("%w: trailer is %x, computed %x", ErrCorruptPack, buffer[:sha1.Size], computed)
	}
	return nil
}
