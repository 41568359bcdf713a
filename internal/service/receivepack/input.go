package receivepack

import (
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/protocol"
)

// maxDiscardSize bounds what is read of a request after its refusal. Stock git
// prints per-ref results only if it could send its whole pack.
const maxDiscardSize = 64 << 20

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

// discardInput sends the refusal, and then reads what the client is still
// sending. A client ends its input once it has sent its pack or read the report.
func discardInput(output io.Writer, input io.Reader) {
	if protocol.FlushOutput(output) == nil {
		_, _ = io.CopyN(io.Discard, input, maxDiscardSize)
	}
}
