package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash"
	"io"

	"github.com/veltrane/packlog/internal/objstore"
)

// readSize is the length of each ranged read of a pack.
const readSize = 16 << 20

// keyReader reads a stored object from start to end, past every cache, and hashes it.
type keyReader struct {
	key       string
	readRange func(objstore.Range) ([]byte, error)
	hasher    hash.Hash
	offset    int64
	buffered  []byte
	isAtEnd   bool
	storeErr  error
}

func (c *checker) newKeyReader(ctx context.Context, key string) *keyReader {
	return &keyReader{key: key, hasher: sha256.New(), readRange: func(byteRange objstore.Range) ([]byte, error) {
		if c.DetectsCorruption {
			return objstore.CorruptionCheck{Store: c.Store}.Get(ctx, key, byteRange)
		}
		return c.Store.Get(ctx, key, byteRange)
	}}
}

func (r *keyReader) Read(target []byte) (int, error) {
	if len(r.buffered) == 0 && !r.isAtEnd && r.storeErr == nil {
		r.buffered, r.storeErr = r.readRange(objstore.Range{Offset: r.offset, Length: readSize})
		r.offset, r.isAtEnd = r.offset+readSize, len(r.buffered) < readSize
		r.hasher.Write(r.buffered)
	}
	if len(r.buffered) == 0 {
		return 0, cmp.Or(r.storeErr, io.EOF)
	}
	count := copy(target, r.buffered)
	r.buffered = r.buffered[count:]
	return count, nil
}
