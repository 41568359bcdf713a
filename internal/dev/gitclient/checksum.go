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
	segmentSize    = 128 << 10
)

// ErrCorruptPack reports a completely received pack with a wrong header or checksum.
var ErrCorruptPack = errors.New("corrupt pack")

// packBuffers holds a segment and the bytes after it, which may be the trailer.
var packBuffers = sync.Pool{New: func() any { return new([segmentSize + sha1.Size]byte) }}

// readPack verifies the header and the trailing checksum of the pack in source,
// without parsing its entries, and copies the pack to output if that is not nil.
func (r *FetchResult) readPack(source io.Reader, output io.Writer, hashes *hashMemo) error {
	if output != nil {
		source = io.TeeReader(source, output)
	}
	buffer := packBuffers.Get().(*[segmentSize + sha1.Size]byte)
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

	var state *hashState
	for err == nil {
		var size int
		size, err = source.Read(buffer[pendingSize:])
		r.PackSize += int64(size)
		if pendingSize += size; pendingSize == len(buffer) || err != nil {
			state = hashes.appendSegment(state, buffer[:pendingSize-sha1.Size])
			pendingSize = copy(buffer[:], buffer[pendingSize-sha1.Size:pendingSize])
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("read pack after %d bytes: %w", r.PackSize, err)
	}
	if computed := state.restoreHash().Sum(nil); !bytes.Equal(computed, buffer[:sha1.Size]) {
		return fmt.Errorf("%w: trailer is %x, computed %x", ErrCorruptPack, buffer[:sha1.Size], computed)
	}
	return nil
}
