// Package object defines git object IDs and parses commits, trees and tags.
package object

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

// Format is the hash algorithm that names a repository's objects.
type Format uint8

// The values are stored in the bucket.
const (
	SHA1   Format = 0
	SHA256 Format = 1
)

const (
	sha1Size   = 20
	sha256Size = 32
)

// ParseFormat parses the value of git's object-format capability.
func ParseFormat(name string) (Format, error) {
	switch strings.ToLower(name) {
	case "sha1":
		return SHA1, nil
	case "sha256":
		return SHA256, nil
	}
	return 0, fmt.Errorf("unknown object format %q: expected sha1 or sha256", name)
}

// String returns the value of git's object-format capability.
func (f Format) String() string {
	if f == SHA256 {
		return "sha256"
	}
	return "sha1"
}

// Size returns the length of an ID in bytes.
func (f Format) Size() int {
	if f == SHA256 {
		return sha256Size
	}
	return sha1Size
}

// ParseID parses a hexadecimal ID of format f. All zeros give the zero ID.
func (f Format) ParseID(text string) (ID, error) {
	var raw [sha256Size]byte
	if len(text) != 2*f.Size() {
		return ID{}, fmt.Errorf("invalid %s object ID %.80q: expected %d hexadecimal digits", f, text, 2*f.Size())
	}
	if _, err := hex.Decode(raw[:], []byte(text)); err != nil {
		return ID{}, fmt.Errorf("invalid %s object ID %q: %w", f, text, err)
	}
	return NewID(raw[:f.Size()]), nil
}

// FormatID returns id in hexadecimal, and the zero ID as git's all-zero ID.
func (f Format) FormatID(id ID) string {
	return hex.EncodeToString(id.raw[:f.Size()])
}

// ID is a comparable object ID of either format. The zero value means "no object".
type ID struct {
	raw  [sha256Size]byte
	size uint8
}

// NewID returns the ID with the given 20 or 32 bytes. All zeros give the zero ID.
func NewID(raw []byte) ID {
	var id ID
	size := copy(id.raw[:], raw)
	if id.raw != [sha256Size]byte{} {
		id.size = uint8(size)
	}
	return id
}

// IsZero reports whether id is the zero ID.
func (id ID) IsZero() bool { return id.size == 0 }

// Bytes returns the binary ID, which is empty for the zero ID.
func (id ID) Bytes() []byte { return id.raw[:id.size] }

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id.raw[:], other.raw[:]) }

// String returns the hexadecimal ID, which is empty for the zero ID.
func (id ID) String() string { return hex.EncodeToString(id.raw[:id.size]) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (id ID) MarshalBinary() ([]byte, error) { return id.Bytes(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (id *ID) UnmarshalBinary(raw []byte) error {
	if len(raw) != 0 && len(raw) != sha1Size && len(raw) != sha256Size {
		return fmt.Errorf("invalid object ID length %d", len(raw))
	}
	*id = NewID(raw)
	return nil
}
