package admissionhook

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
)

// A staged write is a sequence of chunks in AES-256-GCM, so that a range can be read and authenticated. Each key is used
// for one write, and the nonce is the index of the chunk.
const (
	chunkSize          = 64 << 10
	encryptedChunkSize = chunkSize + 16
	// A read of the store starts with minWindowChunkCount chunks, which hold a usual push. That doubles while the reads are sequential.
	minWindowChunkCount = 4
	maxWindowChunkCount = 128
	// maxReadMemory covers a full cache, and a window before and after its decryption.
	maxReadMemory = 3 * maxWindowChunkCount * chunkSize
)

func newCipher(secretKey [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(secretKey[:]) // Only another key size fails.
	aead, _ := cipher.NewGCM(block)
	return aead
}

func getNonce(chunkIndex int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(chunkIndex))
}

// encryptChunks reads size bytes of input.
func encryptChunks(output io.Writer, input io.Reader, secretKey [32]byte, size int64) error {
	aead, buffer := newCipher(secretKey), make([]byte, min(size, chunkSize)+encryptedChunkSize-chunkSize)
	for index := int64(0); index*chunkSize < size; index++ {
		chunk := buffer[:min(size-index*chunkSize, chunkSize)]
		if _, err := io.ReadFull(input, chunk); err != nil {
			return err
		}
		if _, err := output.Write(aead.Seal(chunk[:0], getNonce(index), chunk, nil)); err != nil {
			return err
		}
	}
	return nil
}

// plaintextReader reads a staged write for one request. It is not safe for concurrent use.
type plaintextReader struct {
	ctx    context.Context //nolint:containedctx // io.ReaderAt has no context.
	store  objstore.Store
	staged stagedWrite
	chunks map[int64][]byte
	// The last read of the store had windowChunkCount chunks, and ended before the chunk windowEnd.
	windowChunkCount, windowEnd int64
}

// ReadAt requires a range within the plaintext.
func (r *plaintextReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) {
		index, start := (offset+int64(count))/chunkSize, (offset+int64(count))%chunkSize
		if r.chunks[index] == nil {
			if err := r.loadWindow(index); err != nil {
				return count, err
			}
		}
		if start >= int64(len(r.chunks[index])) {
			return count, fmt.Errorf("%s ends before offset %d", r.staged.getStoreKey(), offset+int64(count))
		}
		count += copy(buffer[count:], r.chunks[index][start:])
	}
	return count, nil
}

func (r *plaintextReader) loadWindow(firstIndex int64) error {
	if firstIndex != r.windowEnd {
		r.windowChunkCount = 0
	}
	r.windowChunkCount = min(max(2*r.windowChunkCount, minWindowChunkCount), maxWindowChunkCount)
	r.windowEnd = firstIndex + r.windowChunkCount
	if r.chunks == nil || len(r.chunks) >= maxWindowChunkCount {
		r.chunks = map[int64][]byte{}
	}
	key := r.staged.getStoreKey()
	window, err := r.store.Get(r.ctx, key, objstore.Range{Offset: firstIndex * encryptedChunkSize, Length: r.windowChunkCount * encryptedChunkSize})
	if err != nil {
		return err
	}
	aead, index := newCipher(r.staged.SecretKey), firstIndex
	for encrypted := range slices.Chunk(window, encryptedChunkSize) {
		if r.chunks[index], err = aead.Open(nil, getNonce(index), encrypted, nil); err != nil {
			return fmt.Errorf("decrypt chunk %d of %s: %w", index, key, err)
		}
		index++
	}
	return nil
}
