package pktline

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
)

// ErrMalformed reports a packet with an invalid length field.
var ErrMalformed = errors.New("malformed pkt-line")

// Reader reads packets. It never reads past the end of a packet, so the source
// can be used for a pack that follows; give it a buffered source.
type Reader struct {
	source  io.Reader
	header  [HeaderSize]byte
	payload []byte
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// ReadPacket returns the next packet. The payload is valid until the next call.
// The error is io.EOF between packets and io.ErrUnexpectedEOF inside one.
func (r *Reader) ReadPacket() (Kind, []byte, error) {
	size, err := r.readSize()
	if err != nil {
		return Data, nil, err
	}
	if size < HeaderSize {
		return Kind(size), nil, nil
	}
	size -= HeaderSize
	r.payload = slices.Grow(r.payload[:0], size)[:size]
	if _, err := io.ReadFull(r.source, r.payload); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return Data, nil, err
	}
	return Data, r.payload, nil
}

// ReadLine is ReadPacket for text: it removes the optional final line feed.
func (r *Reader) ReadLine() (Kind, string, error) {
	kind, payload, err := r.ReadPacket()
	return kind, string(bytes.TrimSuffix(payload, []byte{'\n'})), err
}

func (r *Reader) readSize() (int, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, err
	}
	var raw [2]byte
	_, err := hex.Decode(raw[:], r.header[:])
	size := int(binary.BigEndian.Uint16(raw[:]))
	if err != nil || size == HeaderSize-1 || size > HeaderSize+MaxPayloadSize {
		return 0, fmt.Errorf("%w: invalid length field %q", ErrMalformed, r.header[:])
	}
	return size, nil
}
