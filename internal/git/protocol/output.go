package protocol

import (
	"io"

	"github.com/veltrane/packlog/internal/git/pktline"
)

// FlushOutput sends what output has buffered, if it has a Flush method like
// that of bufio.Writer or http.Flusher.
func FlushOutput(output io.Writer) error {
	switch flusher := output.(type) {
	case interface{ Flush() error }:
		return flusher.Flush()
	case interface{ Flush() }:
		flusher.Flush()
	}
	return nil
}

// WriteError writes an ERR packet. Git prints "remote error: <message>" and exits.
func WriteError(output io.Writer, message string) error {
	_, err := output.Write(pktline.AppendLine(nil, "ERR ", message))
	return err
}

// RemoteError is a message that the peer sent in an ERR packet or on the error band.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "remote error: " + e.Message }
