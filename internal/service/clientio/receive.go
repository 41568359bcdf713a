// Package clientio decouples the speed of a client from the memory of its
// request: a body is received before the request reserves memory, and output that
// the client is slow to read goes to a temporary file. See journal/instance-budget.md.
package clientio

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
)

// unmeteredSize is the input that the charge for a connection covers.
const unmeteredSize = 16 << 10

// receiverSize is what a client holds while it stalls inside its body.
const receiverSize = 96 << 10

// unbufferedReceiverSize replaces receiverSize if the body goes straight to disk. Most of it is the connection.
const unbufferedReceiverSize = 48 << 10

// Receive returns all of body or, if that exceeds maxSize, its first maxSize+1 bytes. The caller closes the result.
func Receive(ctx context.Context, spoolDirectory string, body io.Reader, maxSize int64) (*pack.Spool, error) {
	defer trace.StartWait(ctx, trace.PhaseReceive)()
	buffers := admission.NewRequestMeter(ctx)
	defer buffers.Close()
	hasOverflowed, err := buffers.SetSizeOrOverflow(receiverSize, unbufferedReceiverSize)
	if err != nil {
		return nil, err
	}
	spool, input := pack.NewRequestSpool(ctx, spoolDirectory), io.LimitReader(body, max(maxSize, maxSize+1))
	if hasOverflowed {
		_, err = admission.CopyBuffer(ctx, spool, input, spool.MinimizeMemory())
	} else {
		_, err = admission.Copy(ctx, spool, input)
	}
	if err != nil {
		_ = spool.Close() // The first error is the cause.
		return nil, err
	}
	return spool, nil
}

// MeteredReader is for input that is parsed into memory as it arrives. It charges
// the bytes read to admission.Requests or admission.Overflow, and fails with admission.ErrOverloaded past that.
type MeteredReader struct {
	source    io.Reader
	meter     *admission.Meter
	byteCount int64
}

// NewMeteredReader returns a reader of source. The caller must call Release.
func NewMeteredReader(ctx context.Context, source io.Reader) *MeteredReader {
	return &MeteredReader{source: source, meter: admission.NewRequestMeter(ctx)}
}

func (r *MeteredReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	previousCount := r.byteCount
	r.byteCount += int64(count)
	if r.byteCount/unmeteredSize > previousCount/unmeteredSize {
		if _, err := r.meter.SetSizeOrOverflow(r.byteCount, r.byteCount); err != nil {
			return 0, err
		}
	}
	return count, err
}

// Release ends the charge for the bytes read so far.
func (r *MeteredReader) Release() {
	r.meter.Close()
	r.byteCount = 0
}
