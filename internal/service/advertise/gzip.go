package advertise

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// gzipHeader declares deflate, no flags, no time and an unknown system (RFC 1952).
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// finalDeflateBlock is an empty stored block with the BFINAL bit (RFC 1951).
	finalDeflateBlock = "\x01\x00\x00\xff\xff"
	// polynomialOne is x^0 in the reflected bit order of CRC-32.
	polynomialOne = 1 << 31
)

var compressorPool = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // Only an invalid level fails.
	return compressor
}}

// segment is a part of a response. A compressed one is a run of non-final
// deflate blocks that ends on a byte boundary and refers to no earlier text, so
// any concatenation of segments is the body of one gzip member. Clients need
// that: libcurl rejects a response with several members.
type segment struct {
	data     []byte
	checksum checksum
}

// newSegment returns the segment of text, which it does not retain.
func newSegment(text []byte, isCompressed bool) segment {
	if !isCompressed {
		return segment{data: bytes.Clone(text)}
	}
	compressor := compressorPool.Get().(*flate.Writer)
	defer compressorPool.Put(compressor)
	var output bytes.Buffer
	compressor.Reset(&output)
	_, _ = compressor.Write(text) // A bytes.Buffer never fails.
	_ = compressor.Flush()
	return segment{data: bytes.Clone(output.Bytes()), checksum: computeChecksum(text)}
}

func encodeGzipTrailer(total checksum) []byte {
	trailer := binary.LittleEndian.AppendUint32([]byte(finalDeflateBlock), total.crc)
	return binary.LittleEndian.AppendUint32(trailer, total.size)
}

// checksum is the CRC-32 and the size modulo 2^32 of a text.
type checksum struct {
	crc, size uint32
	// shift is x^(8*size) modulo the CRC polynomial. Only computeChecksum sets it.
	shift uint32
}

func computeChecksum(text []byte) checksum {
	shift, power := uint32(polynomialOne), uint32(polynomialOne>>8)
	for exponent := len(text); exponent > 0; exponent >>= 1 {
		if exponent&1 != 0 {
			shift = multiplyPolynomials(shift, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return checksum{crc: crc32.ChecksumIEEE(text), size: uint32(len(text)), shift: shift}
}

// concatenate returns the checksum of c's text followed by next's, as zlib's crc32_combine does.
func (c checksum) concatenate(next checksum) checksum {
	return checksum{crc: multiplyPolynomials(c.crc, next.shift) ^ next.crc, size: c.size + next.size}
}

// multiplyPolynomials returns a*b modulo the CRC-32 polynomial.
func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ crc32.IEEE&-(b&1)
	}
	return product
}
