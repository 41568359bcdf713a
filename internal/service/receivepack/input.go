package receivepack

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
)

// maxDiscardSize bounds what is read of a request after its refusal. Stock git
// prints per-ref results only if it could send its whole pack.
const maxDiscardSize = 64 << 20

var readerPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

func acquireReader(source io.Reader) *bufio.Reader {
	reader := readerPool.Get().(*bufio.Reader)
	reader.Reset(source)
	return reader
}

func releaseReader(reader *bufio.Reader) {
	reader.Reset(nil)
	readerPool.Put(reader)
}

// inputError is a failure to read from the client, such as an idle timeout. The client may see its text.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// inputReader wraps the errors of source, except io.EOF, in inputError.
type inputReader struct{ source io.Reader }

func (r inputReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = inputError{err}
	}
	return count, err
}

// discardInput reads what the client is still sending, unless it has disconnected.
func discardInput(ctx context.Context, input *bufio.Reader) {
	if ctx.Err() == nil {
		_, _ = input.Discard(maxDiscardSize)
	}
}
