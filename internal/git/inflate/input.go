package inflate

import "encoding/binary"

// Lookahead is the number of bytes that a Decoder loads at once. It needs that
// many from its position, which is at most 4 bytes past the end of a stream.
const Lookahead = 8

// Source supplies the bytes of an Input.
type Source interface {
	// Refill returns a buffer that starts with unread, the end of the previous
	// buffer, and is longer.
	Refill(unread []byte) ([]byte, error)
}

// Input is a buffered reader of bits. Between streams it is at a byte boundary.
type Input struct {
	source Source
	buffer []byte
	// bitOffset is the position in buffer.
	bitOffset uint
	// bufferOffset is the number of bytes before buffer.
	bufferOffset int64
}

// NewInput returns an Input that reads buffer and then from source.
func NewInput(buffer []byte, source Source) Input { return Input{buffer: buffer, source: source} }

// GetOffset returns the number of whole bytes read.
func (in *Input) GetOffset() int64 { return in.bufferOffset + int64(in.bitOffset/8) }

// GetBuffered returns the unread part of the buffer.
func (in *Input) GetBuffered() []byte { return in.buffer[in.bitOffset/8:] }

// Skip consumes count bytes of GetBuffered.
func (in *Input) Skip(count int) { in.bitOffset += 8 * uint(count) }

// Require refills the buffer until GetBuffered has at least count bytes.
func (in *Input) Require(count int) error {
	if int(in.bitOffset/8)+count <= len(in.buffer) {
		return nil
	}
	return in.refillBuffer(count)
}

func (in *Input) refillBuffer(count int) error {
	for len(in.GetBuffered()) < count {
		buffer, err := in.source.Refill(in.GetBuffered())
		if err != nil {
			return err
		}
		in.buffer, in.bufferOffset, in.bitOffset = buffer, in.GetOffset(), in.bitOffset%8
	}
	return nil
}

// peekBits returns at least 57 bits. It needs Lookahead bytes.
func (in *Input) peekBits() uint64 {
	return binary.LittleEndian.Uint64(in.buffer[in.bitOffset/8:]) >> (in.bitOffset % 8)
}

func (in *Input) readBits(count uint) (uint, error) {
	if err := in.Require(Lookahead); err != nil {
		return 0, err
	}
	value := uint(in.peekBits()) & (1<<count - 1)
	in.bitOffset += count
	return value, nil
}

// readBytes reads from the next byte boundary.
func (in *Input) readBytes(count int) ([]byte, error) {
	in.bitOffset = (in.bitOffset + 7) &^ 7
	if err := in.Require(count); err != nil {
		return nil, err
	}
	data := in.GetBuffered()[:count]
	in.Skip(count)
	return data, nil
}
