package repostate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// oldestInlineVersion is the first format version with manifests in the keys of packs. Stored slots repeat those keys.
const oldestInlineVersion = 2

// EncodeInlineManifest returns the compact form of operation for the key of its upload. If
// isPackInUpload, it may omit the pack's Key and Base, which follow from that key.
func EncodeInlineManifest(operation *Operation, isPackInUpload bool) []byte {
	writer := fieldWriter{data: []byte{FormatVersion}}
	bare := *operation
	if position := bare.CutPosition(); isPackInUpload && bare.fitsPushForm() {
		writer.writeInteger(formPush)
		writer.writeBytes([]byte(operation.Actor))
		writer.writeInteger(operation.ValidatedAt)
		writer.writePackContent(operation.Pack)
		writer.writeUpdates(operation.Push)
		writer.writeRequest(operation)
		if position != nil {
			writer.writeInteger(position.Slot)
			writer.data = append(writer.data, position.Hash[:]...)
		}
	} else {
		writer.writeInteger(formCBOR)
		writer.writeBytes(encodeValue(operation))
	}
	return binary.BigEndian.AppendUint32(writer.data, crc32.Checksum(writer.data, checksumTable))
}

// DecodeInlineManifest is the inverse of EncodeInlineManifest.
func DecodeInlineManifest(data []byte) (*Operation, error) {
	bodyEnd := len(data) - crc32.Size
	switch {
	case bodyEnd < 1 || binary.BigEndian.Uint32(data[bodyEnd:]) != crc32.Checksum(data[:bodyEnd], checksumTable):
		return nil, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	case data[0] < oldestInlineVersion || data[0] > FormatVersion:
		return nil, fmt.Errorf("%w %d of a manifest in a key", ErrUnknownVersion, data[0])
	}
	reader, operation := fieldReader{data: data[1:bodyEnd]}, &Operation{}
	if reader.readEnumeration(formPush) == formPush {
		operation.Actor, operation.ValidatedAt = string(reader.readBytes()), reader.readInteger(math.MaxUint64)
		operation.Pack, operation.Push = reader.readPackContent(), reader.readUpdates()
		reader.readRequest(operation)
		if len(reader.data) > 0 {
			operation.Position = &Position{Slot: reader.readInteger(math.MaxUint64)}
			copy(operation.Position.Hash[:], reader.readFixedBytes(uint64(len(SlotHash{}))))
		}
	} else {
		reader.setError(decoder.Unmarshal(reader.readBytes(), operation))
	}
	if isOfLaterFormat(reader.err) {
		return nil, fmt.Errorf("%w of a manifest in a key: %w", ErrUnknownVersion, reader.err)
	}
	if reader.err != nil || len(reader.data) > 0 || !operation.isWellFormed() {
		return nil, fmt.Errorf("%w: manifest in a key is malformed", ErrDamaged)
	}
	if data[0] < firstChainedVersion {
		operation.upgradeFromVersion(data[0])
	}
	return operation, nil
}

// isInPackKey reports whether the key of the operation's pack holds the operation.
func (o *Operation) isInPackKey() bool {
	_, _, manifest := splitKey(o.Pack.Key)
	inline, err := DecodeInlineManifest(manifest)
	if err != nil {
		return false
	}
	inline.CutPosition()
	return bytes.Equal(EncodeInlineManifest(inline, true), EncodeInlineManifest(o, true))
}

func (w *fieldWriter) writeInlinePush(decision *Decision) {
	w.writeUpload(decision)
	w.writeKey(decision.Operation.Pack.Key)
	w.writeInteger(decision.Operation.Pack.Base)
}

func (r *fieldReader) readInlinePush(decision *Decision) {
	r.readUpload(decision)
	shortKey, manifest := r.readKeyParts()
	operation, err := DecodeInlineManifest(manifest)
	if err != nil || operation.Pack == nil {
		r.setError(cmp.Or(err, errMalformedField))
		return
	}
	operation.Pack.Key, operation.Pack.Base = keys.InsertManifest(shortKey, manifest), r.readInteger(math.MaxUint64)
	operation.CutPosition()
	decision.Operation = operation
}
