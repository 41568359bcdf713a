package attachment

import (
	"encoding/binary"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	// maxPointerBytes exceeds the longest key with all other fields.
	maxPointerBytes = 64 << 10
	// maxFieldValue is the size limit of a stored pack.
	maxFieldValue = 1 << 40
)

var errMalformed = errors.New("malformed pointer or attachment list")

// Pointer is the content of a pointer entry. It locates the entry of a whole blob.
type Pointer struct {
	Attachment
	// Checksums are those of the attachment's summary.
	Checksums      blockcache.Checksums
	Offset, Length int64
}

// EncodeContent returns the content of the blob that stands for p in the git pack.
func (p Pointer) EncodeContent() (content []byte) {
	for _, value := range []int64{p.Offset, p.Length, p.Size, p.Checksums.TableOffset} {
		content = binary.AppendUvarint(content, uint64(value))
	}
	return append(append(content, p.Checksums.Tail...), p.Key...)
}

// EncodeEntry returns the bytes that ParseEntry accepts.
func (p Pointer) EncodeEntry() []byte {
	content := p.EncodeContent()
	return pack.Deflate(pack.AppendEntryHeader(nil, pack.EntryHeader{Type: object.TypeBlob, Size: int64(len(content))}), content)
}

// ParseEntry decodes a pointer entry of the pack with ownerKey, and resolves its key.
func ParseEntry(format object.Format, ownerKey string, entry []byte) (Pointer, error) {
	header, headerLength, err := pack.ParseEntryHeader(format, entry)
	if err != nil {
		return Pointer{}, err
	} else if header.Type != object.TypeBlob || header.Size > maxPointerBytes {
		return Pointer{}, errMalformed
	}
	content, _, err := pack.Inflate(nil, entry[headerLength:], header.Size)
	if err != nil {
		return Pointer{}, err
	}
	pointer, err := parseContent(content)
	pointer.Key = ResolveKey(ownerKey, pointer.Key)
	return pointer, err
}

func parseContent(content []byte) (pointer Pointer, err error) {
	if content, err = readIntegers(content, &pointer.Offset, &pointer.Length, &pointer.Size, &pointer.Checksums.TableOffset); err != nil {
		return Pointer{}, err
	}
	tailSize := pointer.Checksums.GetTailSize()
	if tailSize > int64(len(content)) || pointer.Length == 0 || pointer.Offset+pointer.Length > pointer.Checksums.TableOffset || pointer.Checksums.GetFileSize() > pointer.Size {
		return Pointer{}, errMalformed
	}
	pointer.Checksums.Tail, pointer.Key = content[:tailSize:tailSize], string(content[tailSize:])
	if _, isPack := keys.ParseContentKey(pointer.Key); !isPack {
		return Pointer{}, errMalformed
	}
	return pointer, nil
}

// readIntegers sets each of targets from a varint, and returns the rest of data.
func readIntegers(data []byte, targets ...*int64) ([]byte, error) {
	for _, target := range targets {
		value, length := binary.Uvarint(data)
		if length <= 0 || value > maxFieldValue {
			return nil, errMalformed
		}
		*target, data = int64(value), data[length:]
	}
	return data, nil
}

// OpenFile returns the attachment of p, whose errors name the pack with ownerKey. It does no I/O.
func (p Pointer) OpenFile(reader *blockcache.Reader, ownerKey string) *blockcache.File {
	file := reader.OpenFile(p.Key, p.Checksums)
	file.OwnerKey = ownerKey
	return file
}
