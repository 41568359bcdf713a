// Package inflate decodes the zlib streams (RFC 1950 and 1951) of pack entries.
// Unlike a general library, it uses the size that the entry declares to decode
// straight into the result, and has no set-up cost for each stream, which
// dominates with git's small objects; see journal/pack-indexing.md.
//
// It accepts exactly the streams that zlib accepts: stored entries are copied
// into clones, so a stream that only this package could read would break them.
package inflate

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// windowSize is the largest distance of a match.
	windowSize = 32 << 10
	// streamBufferSize is the memory of DecodeChunks.
	streamBufferSize = 8 * windowSize
	// maxStepLength bounds the output of one symbol.
	maxStepLength = 258
)

var (
	// ErrMalformed is wrapped by every error that the stream's content causes.
	ErrMalformed = errors.New("malformed zlib stream")

	errHeader   = fmt.Errorf("%w: invalid header", ErrMalformed)
	errBlock    = fmt.Errorf("%w: invalid block header", ErrMalformed)
	errCode     = fmt.Errorf("%w: invalid Huffman code", ErrMalformed)
	errDistance = fmt.Errorf("%w: match starts before the output", ErrMalformed)
	errSize     = fmt.Errorf("%w: length differs from the declared size", ErrMalformed)
	errChecksum = fmt.Errorf("%w: wrong checksum", ErrMalformed)
)

// Decoder decodes consecutive streams from its Input. The zero value is ready
// for use once Input is set. It takes about 12 KiB.
type Decoder struct {
	Input Input
	// UsesSmallChunks, if set before the first DecodeChunks, reduces its buffer from 256 to 48 KiB.
	UsesSmallChunks bool

	output []byte
	// written is the length of the decoded part of output.
	written int
	// flushLimit is the value of written above which output is passed to chunks.
	flushLimit int
	chunks     chunkWriter

	literals, distances huffmanTable
}

// Decode fills output from the next stream, which must have exactly that length.
func (d *Decoder) Decode(output []byte) error {
	d.output, d.written, d.flushLimit = output, 0, len(output)
	checksum, err := d.decodeStream()
	d.output = nil
	switch {
	case err != nil:
		return err
	case d.written != len(output):
		return errSize
	case updateChecksum(initialChecksum, output) != checksum:
		return errChecksum
	}
	return nil
}

// decodeStream returns the checksum that the stream declares.
func (d *Decoder) decodeStream() (checksum uint32, err error) {
	const deflateMethod, maxWindowBits, dictionaryFlag = 8, 7, 0x20
	header, err := d.Input.readBytes(2)
	if err != nil {
		return 0, err
	}
	if header[0]&0x0f != deflateMethod || header[0]>>4 > maxWindowBits ||
		header[1]&dictionaryFlag != 0 || binary.BigEndian.Uint16(header)%31 != 0 {
		return 0, errHeader
	}
	for isFinal := false; !isFinal; {
		if isFinal, err = d.decodeBlock(); err != nil {
			return 0, err
		}
	}
	trailer, err := d.Input.readBytes(4)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint32(trailer), nil
}

func (d *Decoder) decodeBlock() (isFinal bool, err error) {
	const stored, fixedCodes, dynamicCodes = 0, 1, 2
	header, err := d.Input.readBits(3)
	if err != nil {
		return false, err
	}
	switch header >> 1 {
	case stored:
		err = d.copyStoredBlock()
	case fixedCodes:
		tables := getFixedTables()
		err = d.decodeCompressedBlock(&tables.literals, &tables.distances)
	case dynamicCodes:
		if err = d.readDynamicTables(); err == nil {
			err = d.decodeCompressedBlock(&d.literals, &d.distances)
		}
	default:
		err = errBlock
	}
	return header&1 != 0, err
}

func (d *Decoder) copyStoredBlock() error {
	header, err := d.Input.readBytes(4)
	if err != nil {
		return err
	}
	length := binary.LittleEndian.Uint16(header)
	if length != ^binary.LittleEndian.Uint16(header[2:]) {
		return errBlock
	}
	for remaining := int(length); remaining > 0; {
		if err := d.prepareStep(); err != nil {
			return err
		}
		data := d.Input.GetBuffered()
		count := copy(d.output[d.written:], data[:min(remaining, len(data))])
		if count == 0 {
			return errSize
		}
		d.Input.Skip(count)
		d.written, remaining = d.written+count, remaining-count
	}
	return nil
}

func (d *Decoder) decodeCompressedBlock(literals, distances *huffmanTable) error {
	for {
		if err := d.prepareStep(); err != nil {
			return err
		}
		d.decodeFast(literals, distances)
		if err := d.prepareStep(); err != nil {
			return err
		}
		if isEnd, err := d.decodeSymbol(literals, distances); isEnd || err != nil {
			return err
		}
	}
}

// prepareStep ensures Lookahead bytes of input and, in DecodeChunks, room for
// maxStepLength bytes of output.
func (d *Decoder) prepareStep() error {
	if d.written > d.flushLimit {
		if err := d.flushChunk(); err != nil {
			return err
		}
	}
	return d.Input.Require(Lookahead)
}
