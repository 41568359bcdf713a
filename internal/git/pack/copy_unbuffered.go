package pack

import (
	"bytes"
	"context"
	"hash"
	"io"

	"github.com/veltrane/packlog/internal/process/admission"
)

// streamConnectionMemory replaces copyMemory in copyUntilChecksum. Most of it is the SSH connection.
const streamConnectionMemory = 128 << 10

// copyUntilChecksum is Copy without an inflater. It requires that nothing follows the pack, as in
// git's protocol. A damaged pack ends only with source, which git closes after the pack.
func copyUntilChecksum(ctx context.Context, spool *Spool, source io.Reader, options IndexOptions) error {
	maxSize := options.Limits.MaxPackSize
	input := &checksumDelimitedReader{source: io.LimitReader(source, maxSize), hash: options.Format.NewHash()}
	switch size, err := admission.CopyBuffer(ctx, spool, input, spool.MinimizeMemory()); {
	case err != nil || input.isComplete:
		return err
	case size == maxSize:
		return &LimitError{Name: LimitPackSize, Limit: maxSize}
	default:
		return newCorruptError("the data ends without a matching checksum")
	}
}

// checksumDelimitedReader ends once the last bytes that it has read are the hash of those before them.
type checksumDelimitedReader struct {
	source io.Reader
	hash   hash.Hash
	// tail has the last hash.Size() bytes, which are not yet in hash.
	tail       []byte
	isComplete bool
}

func (r *checksumDelimitedReader) Read(buffer []byte) (int, error) {
	if r.isComplete {
		return 0, io.EOF
	}
	count, err := r.source.Read(buffer)
	excessCount := max(len(r.tail)+count-r.hash.Size(), 0)
	tailCount := min(excessCount, len(r.tail))
	r.hash.Write(r.tail[:tailCount])
	r.hash.Write(buffer[:excessCount-tailCount])
	r.tail = append(r.tail[tailCount:], buffer[excessCount-tailCount:count]...)
	r.isComplete = bytes.Equal(r.tail, r.hash.Sum(nil))
	return count, err
}
