package packreader

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// attachmentFileKey identifies an opened attachment.
type attachmentFileKey struct{ ownerKey, key string }

// FindEntrySpan returns the entry that holds the object of row, a row of stored. For a pointer entry that lies in an attachment.
func (x *Index) FindEntrySpan(access *blockcache.Access, stored *storedpack.Pack, row *storedpack.Row) (blockcache.Span, error) {
	if !row.IsPointer() {
		return stored.GetEntrySpan(row), nil
	}
	pointer, err := readPointer(access, stored, stored.GetEntrySpan(row))
	if err != nil {
		return blockcache.Span{}, err
	}
	return x.OpenPointer(stored, &pointer), nil
}

// FindEntryAt is FindEntrySpan for the row at a location.
func (x *Index) FindEntryAt(access *blockcache.Access, at packlist.Location) (blockcache.Span, error) {
	var row storedpack.Row
	stored, position, err := x.OpenLocation(at)
	if err == nil {
		err = stored.ReadRow(access, position, &row)
	}
	if err != nil {
		return blockcache.Span{}, err
	}
	return x.FindEntrySpan(access, stored, &row)
}

// OpenPointer returns the entry that pointer, an entry of owner, locates. It does no I/O.
func (x *Index) OpenPointer(owner *storedpack.Pack, pointer *attachment.Pointer) blockcache.Span {
	return x.openAttachment(owner.File.GetKey(), pointer)
}

func (x *Index) openAttachment(ownerKey string, pointer *attachment.Pointer) blockcache.Span {
	key := attachmentFileKey{ownerKey, pointer.Key}
	file, isOpen := x.attachmentFiles.Load(key)
	if !isOpen {
		file, _ = x.attachmentFiles.LoadOrStore(key, pointer.OpenFile(x.Blocks, key.ownerKey))
	}
	return file.(*blockcache.File).GetSpan(pointer.Offset, pointer.Length)
}

// OpenCopy returns the entry that stored locates. Its errors name its own pack, in which nothing is read ahead. It does no I/O.
func (x *Index) OpenCopy(stored blockcache.Copy) blockcache.Span {
	return x.openAttachment(stored.Key, &attachment.Pointer{
		Attachment: attachment.Attachment{Key: stored.Key}, Checksums: stored.Checksums, Offset: stored.Offset, Length: stored.Length,
	})
}

func readPointer(access *blockcache.Access, owner *storedpack.Pack, entry blockcache.Span) (attachment.Pointer, error) {
	encoded, err := access.Read(entry)
	if err != nil {
		return attachment.Pointer{}, err
	}
	pointer, err := attachment.ParseEntry(owner.Format, owner.File.GetKey(), encoded)
	if err != nil {
		return pointer, owner.NewDamageError("pointer entry at offset %d: %w", entry.Offset, err)
	}
	return pointer, nil
}

// ReadPointers returns, by location, the pointers among members. It reads them as one batch, and nothing of a pack without attachments.
func (x *Index) ReadPointers(ctx context.Context, members *roaring.Bitmap) (map[packlist.Location]*attachment.Pointer, error) {
	type pointerEntry struct {
		at    packlist.Location
		owner *storedpack.Pack
		span  blockcache.Span
	}
	var entries []pointerEntry
	access := x.Blocks.NewAccess(ctx)
	err := x.VisitRanges(ctx, x.selectInOwners(members), func(rows RowRange) error {
		return rows.VisitRows(access, func(at packlist.Location, row *storedpack.Row) error {
			if row.IsPointer() {
				entries = append(entries, pointerEntry{at, rows.Stored, rows.Stored.GetEntrySpan(row)})
			}
			return nil
		})
	})
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	pointers := make(map[packlist.Location]*attachment.Pointer, len(entries))
	return pointers, x.Blocks.RunBatch(ctx, len(entries), func(access *blockcache.Access, index int) error {
		pointer, err := readPointer(access, entries[index].owner, entries[index].span)
		pointers[entries[index].at] = &pointer
		return err
	})
}

// selectInOwners returns those of members whose packs have attachments. It visits only the packs that have a member.
func (x *Index) selectInOwners(members *roaring.Bitmap) *roaring.Bitmap {
	selected := roaring.New()
	for iterator := members.Iterator(); iterator.HasNext(); {
		at := iterator.PeekNext()
		ordinal, position := x.Packs.SplitLocation(at)
		listed := x.Packs.GetPack(ordinal)
		end := at - position + listed.ObjectCount
		if attachment.IsOwner(listed) {
			selected.AddRange(uint64(at), uint64(end))
		}
		iterator.Next()
		iterator.AdvanceIfNeeded(end)
	}
	selected.And(members)
	return selected
}
