package attachment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const listMagic, listVersion = "PLAT", 1

// Reader is the part of objstore.Store through which a list is read.
type Reader interface {
	Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error)
}

// EncodeList returns the attachments of a pack whose pointer entries are pointers.
func EncodeList(pointers []Pointer) storedpack.Attachments {
	if len(pointers) == 0 {
		return storedpack.Attachments{}
	}
	summary, sizes := storedpack.AttachmentSummary{MinBase: math.MaxInt64}, make(map[string]int64)
	for _, pointer := range pointers {
		sizes[pointer.Key] = pointer.Size
		summary.EntryBytes += pointer.Length
	}
	var body []byte
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		content, _ := keys.ParseContentKey(key)
		summary.MinBase, summary.MaxBase = min(summary.MinBase, int64(content.Base)), max(summary.MaxBase, int64(content.Base))
		summary.StoredBytes += sizes[key]
		body = append(binary.AppendUvarint(binary.AppendUvarint(body, uint64(sizes[key])), uint64(len(key))), key...)
	}
	list := frame.Encode(listMagic, listVersion, body)
	summary.Count, summary.ListBytes = int64(len(sizes)), int64(len(list))
	return storedpack.Attachments{Summary: summary, List: list}
}

// ReadList returns the attachments of owner. It sends one request, or none for a pack without attachments.
func ReadList(ctx context.Context, reader Reader, owner *repostate.Pack) ([]Attachment, error) {
	return ReadListAt(ctx, reader, owner.Key, owner)
}

// ReadListAt is ReadList for a verbatim copy of owner at storeKey, as a backup has. The result has the keys of the original.
func ReadListAt(ctx context.Context, reader Reader, storeKey string, owner *repostate.Pack) (attachments []Attachment, _ error) {
	if !IsOwner(owner) {
		return nil, nil
	}
	summary, err := storedpack.ParseSummary(owner.Summary)
	if err != nil {
		return nil, fmt.Errorf("%s is %w: %w", owner.Key, frame.ErrDamaged, err)
	}
	list, err := reader.Get(ctx, storeKey, objstore.Range{Offset: summary.PackSize, Length: summary.Attachments.ListBytes})
	if err == nil {
		attachments, err = parseList(owner.Key, list)
	}
	if err == nil && int64(len(attachments)) != summary.Attachments.Count {
		err = fmt.Errorf("%w: it has %d attachments, expected %d", frame.ErrDamaged, len(attachments), summary.Attachments.Count)
	}
	if err != nil {
		return nil, fmt.Errorf("read the attachment list of %s: %w", owner.Key, err)
	}
	return attachments, nil
}

// IsListLost reports whether ReadList has failed with err because the owner is absent or damaged.
func IsListLost(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, frame.ErrDamaged) || errors.Is(err, objstore.ErrCorrupt)
}

func parseList(ownerKey string, list []byte) (attachments []Attachment, _ error) {
	_, body, err := frame.Decode(listMagic, listVersion, listVersion, list)
	for err == nil && len(body) > 0 {
		var size, keyLength int64
		if body, err = readIntegers(body, &size, &keyLength); err != nil || keyLength > int64(len(body)) {
			return nil, fmt.Errorf("%w: %w", frame.ErrDamaged, errMalformed)
		}
		attachments = append(attachments, Attachment{Key: ResolveKey(ownerKey, string(body[:keyLength])), Size: size})
		body = body[keyLength:]
	}
	return attachments, err
}
