package storedpack

import (
	"encoding/binary"
	"math"
)

// versionWithAttachments is the version of a summary that has an AttachmentSummary after its flags.
const versionWithAttachments = 3

// AttachmentSummary describes the attachments of a merged pack: the uploads that hold the blobs of its pointer entries.
type AttachmentSummary struct {
	Count int64
	// ListBytes is the length of their list, which starts at Summary.PackSize.
	ListBytes int64
	// EntryBytes is the total length of the entries that the pointers locate, and StoredBytes that of the attachments.
	EntryBytes, StoredBytes int64
	// MinBase and MaxBase bound the bases in their keys.
	MinBase, MaxBase int64
}

func (a *AttachmentSummary) listFields() []*int64 {
	return []*int64{&a.Count, &a.ListBytes, &a.EntryBytes, &a.StoredBytes, &a.MinBase, &a.MaxBase}
}

func (a *AttachmentSummary) appendFields(encoded []byte) []byte {
	for _, field := range a.listFields() {
		encoded = binary.AppendUvarint(encoded, uint64(*field))
	}
	return encoded
}

func (a *AttachmentSummary) readFields(input *decoder) {
	for _, field := range a.listFields() {
		*field = input.readInteger(math.MaxInt64 / 2)
	}
	if a.Count == 0 || a.ListBytes == 0 || a.ListBytes > maxFileSize {
		*a, *input = AttachmentSummary{}, decoder{isMalformed: true}
	}
}

// HasAttachments reports whether an encoded summary has an AttachmentSummary.
func HasAttachments(encoded []byte) bool {
	return hasHeader(encoded) && encoded[0] == versionWithAttachments
}

// GetAttachments returns Summary.Attachments of an encoded summary without parsing the rest.
func GetAttachments(encoded []byte) AttachmentSummary {
	if !HasAttachments(encoded) {
		return AttachmentSummary{}
	}
	var attachments AttachmentSummary
	attachments.readFields(&decoder{data: encoded[getHeaderLength(encoded[0]):]})
	return attachments
}

// Attachments is the content of the attachment list of a pack. The zero value is no list.
type Attachments struct {
	Summary AttachmentSummary
	List    []byte
}
