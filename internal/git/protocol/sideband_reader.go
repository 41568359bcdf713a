package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/pktline"
)

// SidebandReader reads the data band of a multiplexed stream. Read returns
// io.EOF at the flush packet and a *RemoteError for the error band.
type SidebandReader struct {
	packets  *pktline.Reader
	progress io.Writer
	pending  []byte
	err      error
}

// NewSidebandReader returns a reader that copies the progress band to progress.
func NewSidebandReader(packets *pktline.Reader, progress io.Writer) *SidebandReader {
	return &SidebandReader{packets: packets, progress: progress}
}

func (r *SidebandReader) Read(buffer []byte) (int, error) {
	for len(r.pending) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.pending, r.err = r.readPacket()
	}
	size := copy(buffer, r.pending)
	r.pending = r.pending[size:]
	return size, nil
}

// readPacket consumes one packet and returns its bytes for the data band.
func (r *SidebandReader) readPacket() ([]byte, error) {
	kind, payload, err := r.packets.ReadPacket()
	switch {
	case errors.Is(err, io.EOF):
		return nil, io.ErrUnexpectedEOF
	case err != nil:
		return nil, err
	case kind != pktline.Data:
		return nil, io.EOF
	case len(payload) == 0:
		return nil, errors.New("sideband packet has no band number")
	}
	switch payload[0] {
	case bandData:
		return payload[1:], nil
	case bandProgress:
		_, err := r.progress.Write(payload[1:])
		return nil, err
	case bandError:
		return nil, &RemoteError{Message: string(bytes.TrimSpace(payload[1:]))}
	}
	if message, found := bytes.CutPrefix(payload, []byte("ERR ")); found {
		return nil, &RemoteError{Message: string(bytes.TrimSpace(message))}
	}
	return nil, fmt.Errorf("invalid sideband number %d", payload[0])
}
