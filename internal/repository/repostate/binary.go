package repostate

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// The key of a pack ends with keyHashSize bytes in hexadecimal and keySuffix.
	keyHashSize = 32
	keySuffix   = ".pack"
	// maxSharedLength bounds the prefix that a key takes from the previous one.
	maxSharedLength = math.MaxUint8
)

var errMalformedField = errors.New("a field is truncated or out of range")

// fieldWriter appends the fields that docs/storage-format.md defines.
type fieldWriter struct {
	data []byte
	// stem is the previous key without its hash and suffix.
	stem string
}

// fieldReader parses the output of fieldWriter. After an error it returns zero values.
type fieldReader struct {
	data []byte
	stem []byte
	err  error
}

func (w *fieldWriter) writeInteger(value uint64) { w.data = binary.AppendUvarint(w.data, value) }

func (r *fieldReader) readInteger(limit uint64) uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 || value > limit {
		r.setError(errMalformedField)
		return 0
	}
	r.data = r.data[length:]
	return value
}

func (w *fieldWriter) writeBytes(value []byte) {
	w.writeInteger(uint64(len(value)))
	w.data = append(w.data, value...)
}

// readBytes returns a part of the input, which the caller must not retain.
func (r *fieldReader) readBytes() []byte { return r.readFixedBytes(r.readInteger(math.MaxUint64)) }

func (r *fieldReader) readFixedBytes(length uint64) []byte {
	if length > uint64(len(r.data)) {
		r.setError(errMalformedField)
		return nil
	}
	value := r.data[:length]
	r.data = r.data[length:]
	return value
}

func (r *fieldReader) readID(id *object.ID) { r.setError(id.UnmarshalBinary(r.readBytes())) }

// writeKey omits the prefix that key shares with the previous key, and stores its hash and its manifest in binary.
func (w *fieldWriter) writeKey(key string) {
	stem, hash, manifest := splitKey(key)
	sharedLength := 0
	for sharedLength < min(len(stem), len(w.stem), maxSharedLength) && stem[sharedLength] == w.stem[sharedLength] {
		sharedLength++
	}
	w.writeInteger(uint64(sharedLength))
	w.writeBytes([]byte(stem[sharedLength:]))
	w.writeBytes(append(hash, manifest...))
	w.stem = stem
}

func (r *fieldReader) readKey() string { return keys.InsertManifest(r.readKeyParts()) }

// readKeyParts returns a part of the input as manifest.
func (r *fieldReader) readKeyParts() (shortKey string, manifest []byte) {
	sharedLength := r.readInteger(uint64(min(len(r.stem), maxSharedLength)))
	r.stem = append(r.stem[:sharedLength], r.readBytes()...)
	content := r.readBytes()
	if len(content) == 0 {
		return string(r.stem), nil
	}
	hashSize := min(len(content), keyHashSize)
	key := append(hex.AppendEncode(r.stem, content[:hashSize]), keySuffix...)
	r.stem = key[:len(r.stem)] // The next key reuses the buffer.
	return string(key), content[hashSize:]
}

// splitKey returns key as the stem unless key, without its manifest, ends with a hash in lower case and keySuffix.
func splitKey(key string) (stem string, hash, manifest []byte) {
	shortKey, manifest := keys.CutManifest(key)
	stemLength := max(0, len(shortKey)-len(keySuffix)-hex.EncodedLen(keyHashSize))
	hash, _ = hex.DecodeString(strings.TrimSuffix(shortKey[stemLength:], keySuffix))
	if len(hash) != keyHashSize || hex.EncodeToString(hash)+keySuffix != shortKey[stemLength:] {
		return key, nil, nil
	}
	return shortKey[:stemLength], hash, manifest
}

// setError keeps the first error that is not nil, and discards the remaining input.
func (r *fieldReader) setError(err error) {
	if err != nil && r.err == nil {
		r.data, r.err = nil, err
	}
}

// KeyList is a list of pack keys. Its stored form is a third of the text.
type KeyList []string

// MarshalBinary implements encoding.BinaryMarshaler.
func (l KeyList) MarshalBinary() ([]byte, error) {
	var writer fieldWriter
	for _, key := range l {
		writer.writeKey(key)
	}
	return writer.data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *KeyList) UnmarshalBinary(data []byte) error {
	reader := fieldReader{data: data}
	for *l = nil; len(reader.data) > 0; {
		*l = append(*l, reader.readKey())
	}
	return reader.err
}
