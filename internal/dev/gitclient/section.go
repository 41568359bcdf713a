package gitclient

import (
	"bytes"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// readLine returns the next packet without its line feed. The line is valid
// until the next read. An ERR packet and the end of the stream are errors.
func readLine(packets *pktline.Reader) (pktline.Kind, []byte, error) {
	kind, payload, err := packets.ReadPacket()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	line := bytes.TrimSuffix(payload, []byte{'\n'})
	if message, found := bytes.CutPrefix(line, []byte("ERR ")); found {
		err = &protocol.RemoteError{Message: string(message)}
	}
	return kind, line, err
}

// errStopReading makes readAdvertisement succeed without visiting the remaining lines.
var errStopReading = errors.New("stop reading")

// readSection calls visit for each line, and returns the kind of the control packet that follows them.
func readSection(packets *pktline.Reader, visit func(line []byte) error) (pktline.Kind, error) {
	for {
		kind, line, err := readLine(packets)
		if err != nil || kind != pktline.Data {
			return kind, err
		}
		if err := visit(line); err != nil {
			return kind, err
		}
	}
}

// readAdvertisement calls visit for each line after the optional "# service=" section.
func readAdvertisement(packets *pktline.Reader, visit func(line []byte) error) error {
	isServiceSection := false
	_, err := readSection(packets, func(line []byte) error {
		if isServiceSection = bytes.HasPrefix(line, []byte("# service=")); isServiceSection {
			return nil
		}
		return visit(line)
	})
	if err == nil && isServiceSection {
		_, err = readSection(packets, visit)
	}
	if errors.Is(err, errStopReading) {
		return nil
	}
	return err
}
