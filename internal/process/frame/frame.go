// Package frame encloses a stored value in a magic number, a version and a checksum.
package frame

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
)

var (
	// ErrDamaged reports stored bytes that fail their checksum or are malformed.
	ErrDamaged = errors.New("damaged")
	// ErrUnknownVersion reports intact bytes that a newer release wrote.
	ErrUnknownVersion = errors.New("unknown format version")
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Encode returns magic, version, body, and the CRC-32C of those.
func Encode(magic string, version byte, body []byte) []byte {
	data := make([]byte, 0, len(magic)+1+len(body)+crc32.Size)
	data = append(append(append(data, magic...), version), body...)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

// Decode returns the version and the body of data, a result of Encode with a version from minVersion to maxVersion.
func Decode(magic string, minVersion, maxVersion byte, data []byte) (version byte, body []byte, _ error) {
	bodyEnd := len(data) - crc32.Size
	switch {
	case bodyEnd <= len(magic) || string(data[:len(magic)]) != magic:
		return 0, nil, fmt.Errorf("%w: magic number %q is missing", ErrDamaged, magic)
	case binary.BigEndian.Uint32(data[bodyEnd:]) != crc32.Checksum(data[:bodyEnd], checksumTable):
		return 0, nil, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	case data[len(magic)] < minVersion || data[len(magic)] > maxVersion:
		return 0, nil, fmt.Errorf("%w %d: this release reads versions %d to %d", ErrUnknownVersion, data[len(magic)], minVersion, maxVersion)
	}
	return data[len(magic)], data[len(magic)+1 : bodyEnd], nil
}

// DecodeContentAddressed returns the body of data, whose key holds its SHA-256. It also accepts data that was stored without a frame, if that hash matches.
func DecodeContentAddressed(magic string, version byte, key string, data []byte) ([]byte, error) {
	if !bytes.HasPrefix(data, []byte(magic)) && strings.Contains(key, fmt.Sprintf("%x", sha256.Sum256(data))) {
		return data, nil
	}
	_, body, err := Decode(magic, version, version, data)
	return body, err
}
