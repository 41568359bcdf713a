package admission

import (
	"context"
	"io"
	"sync"
)

const bytesPerYield = 32 << 10

var copyBuffers = sync.Pool{New: func() any { return new([bytesPerYield]byte) }}

// Copy is io.Copy that calls Yield after each buffer, and ends with ctx.
func Copy(ctx context.Context, output io.Writer, input io.Reader) (total int64, err error) {
	buffer := copyBuffers.Get().(*[bytesPerYield]byte)
	defer copyBuffers.Put(buffer)
	return CopyBuffer(ctx, output, input, buffer[:])
}

// CopyBuffer is Copy through buffer.
func CopyBuffer(ctx context.Context, output io.Writer, input io.Reader, buffer []byte) (total int64, err error) {
	for ctx.Err() == nil {
		count, readErr := input.Read(buffer)
		if _, err := output.Write(buffer[:count]); err != nil {
			return total, err
		}
		total += int64(count)
		if readErr == io.EOF { // An error that wraps it is a failure.
			return total, nil
		} else if readErr != nil {
			return total, readErr
		}
		Yield(ctx)
	}
	return total, context.Cause(ctx)
}

type yieldingReader struct {
	ctx    context.Context //nolint:containedctx // io.Reader has no context parameter.
	source io.Reader
}

// NewYieldingReader returns a reader that calls Yield before each read of source.
func NewYieldingReader(ctx context.Context, source io.Reader) io.Reader {
	return yieldingReader{ctx, source}
}

func (r yieldingReader) Read(buffer []byte) (int, error) {
	Yield(r.ctx)
	return r.source.Read(buffer[:min(len(buffer), bytesPerYield)])
}
