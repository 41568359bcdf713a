package repack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Detachment selects the blobs that a pack merge leaves in their uploads. The zero value selects none.
type Detachment struct {
	// MinBlobBytes is the least length of the entry of such a blob. It must be whole, and no delta base.
	MinBlobBytes int64
	// MinBlobPercent is the least share of an upload that those entries have together. The rest of it is then stored twice.
	MinBlobPercent int64
}

// mayDetach reports whether input may have a selected blob. Only a push can become an attachment, so pointers form no chain.
func (d Detachment) mayDetach(input *repostate.Pack) bool {
	_, isUpload := keys.ParseUploadKey(input.Key)
	return d.MinBlobBytes > 0 && input.Size > d.MinBlobBytes && isUpload && input.Contents == repostate.SequenceRange{} &&
		!attachment.IsOwner(input) && !odb.IsOptimized(input)
}

// selectBlobs sets IsPointer in the selected entries of input, and reports whether there are any.
func (d Detachment) selectBlobs(input *repostate.Pack, entries []pack.Entry) bool {
	isBase := make(map[int64]bool)
	for index := range entries {
		isBase[entries[index].BaseOffset] = true
	}
	var selected []*pack.Entry
	var selectedBytes int64
	for index := range entries {
		if entry := &entries[index]; entry.Type == object.TypeBlob && entry.Length >= d.MinBlobBytes && entry.BaseOffset == 0 && !isBase[entry.Offset] {
			selected, selectedBytes = append(selected, entry), selectedBytes+entry.Length
		}
	}
	if len(selected) == 0 || 100*selectedBytes < d.MinBlobPercent*input.Size {
		return false
	}
	for _, entry := range selected {
		entry.IsPointer = true
	}
	return true
}

// stageWithoutBlobs stages upload with a pointer in place of each blob that detachment selects, and reads none of those.
// It reports false, and stages nothing, if there is none.
func (s *stagingArea) stageWithoutBlobs(ctx context.Context, objects *odb.View, upload *repostate.Pack, detachment Detachment, input *stagedPack) (bool, error) {
	stored, access, err := objects.OpenWithoutReadAhead(ctx, upload)
	if err == nil { // Commits and trees come first, so most uploads need no second round.
		err = access.Require(stored.GetTrailerSpan(), stored.GetPackSpan().Slice(0, 1))
	}
	if err == nil {
		input.entries, err = objects.ReadEntries(ctx, upload)
	}
	if err != nil || !detachment.selectBlobs(upload, input.entries) {
		return false, err
	}
	var copied []blockcache.Span
	for _, entry := range input.entries {
		if !entry.IsPointer && entry.Length <= smallPackSize {
			copied = append(copied, stored.File.GetSpan(entry.Offset, entry.Length))
		}
	}
	blockcache.StartLoads(ctx, copied...)
	return true, s.stageEntries(input, func(entry *pack.Entry) ([]byte, error) {
		if entry.IsPointer {
			return newPointer(upload, stored, entry).EncodeEntry(), nil
		}
		return access.Read(stored.File.GetSpan(entry.Offset, entry.Length))
	})
}

func newPointer(upload *repostate.Pack, stored *storedpack.Pack, entry *pack.Entry) attachment.Pointer {
	return attachment.Pointer{
		Attachment: attachment.Attachment{Key: upload.Key, Size: upload.Size}, Checksums: stored.Checksums, Offset: entry.Offset, Length: entry.Length,
	}
}

// stageEntries appends the result of encode for each entry of input, and updates their offsets, which still ascend.
func (s *stagingArea) stageEntries(input *stagedPack, encode func(*pack.Entry) ([]byte, error)) (err error) {
	if input.offset, err = s.appendBytes(pack.AppendHeader(nil, uint32(len(input.entries)))); err != nil { // No entry has the offset 0.
		return err
	}
	original := slices.Clone(input.entries)
	for index := range original {
		encoded, err := encode(&original[index])
		if err != nil {
			return err
		}
		offset, err := s.appendBytes(encoded)
		if err != nil {
			return err
		}
		input.entries[index].Offset, input.entries[index].Length = offset-input.offset, int64(len(encoded))
	}
	for index := range original {
		if base, isDelta := pack.FindEntry(original, original[index].BaseOffset); isDelta {
			input.entries[index].BaseOffset = input.entries[base].Offset
		}
	}
	return nil
}
