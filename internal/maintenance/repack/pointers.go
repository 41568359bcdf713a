package repack

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

// maxInliningBytes bounds the entries that are in memory on their way from attachments to the staging area.
const maxInliningBytes = 4 * packreader.MaxBufferedEntryBytes

// inputPointer is a pointer entry of the input with ownerKey.
type inputPointer struct {
	attachment.Pointer
	ownerKey string
}

// readPointers returns, by ID, the pointers of inputs, the newest first. It omits each blob of which an input has a
// copy. The catalog takes that copy, which the output verifies, so a pointer is never a delta base.
func (s *stagingArea) readPointers(format object.Format, inputs []stagedPack) (map[object.ID][]inputPointer, error) {
	pointers := make(map[object.ID][]inputPointer)
	for _, input := range slices.Backward(inputs) {
		for _, entry := range input.entries {
			if !entry.IsPointer {
				continue
			}
			encoded := make([]byte, entry.Length)
			if _, err := s.ReadAt(encoded, input.offset+entry.Offset); err != nil {
				return nil, err
			}
			pointer, err := attachment.ParseEntry(format, input.key, encoded)
			if err != nil {
				return nil, fmt.Errorf("%w: %s: pointer to %s: %w", odb.ErrDamaged, input.key, entry.ID, err)
			}
			pointers[entry.ID] = append(pointers[entry.ID], inputPointer{pointer, input.key})
		}
	}
	for index := 0; index < len(inputs) && len(pointers) > 0; index++ {
		for _, entry := range inputs[index].entries {
			if !entry.IsPointer {
				delete(pointers, entry.ID)
			}
		}
	}
	return pointers, nil
}

// resolvePointers returns the pointers that the output keeps, and stages the blobs of all others.
func (c *catalog) resolvePointers(ctx context.Context, objects *odb.View) (kept []attachment.Pointer, _ error) {
	var buffered, streamed []*node
	for index := range c.nodes {
		current := &c.nodes[index]
		if !current.IsPointer {
			continue
		}
		switch pointers := c.pointers[current.ID]; {
		case c.canKeepPointer(pointers):
			kept = append(kept, pointers[0].Pointer)
			if err := c.stageEntry(current, pointers[0].EncodeEntry()); err != nil { // The key differs if the input is a copy.
				return nil, err
			}
		case slices.ContainsFunc(pointers, func(pointer inputPointer) bool { return pointer.Length > packreader.MaxBufferedEntryBytes }):
			streamed = append(streamed, current)
		default:
			buffered = append(buffered, current)
		}
	}
	memory := semaphore.NewWeighted(maxInliningBytes)
	err := parallel.ForEach(ctx, parallel.NewPool(DownloadConcurrency), buffered, func(ctx context.Context, blob *node) error {
		length := c.pointers[blob.ID][0].Length
		if err := memory.Acquire(ctx, length); err != nil {
			return err
		}
		defer memory.Release(length)
		return c.inlineBlob(ctx, objects, blob, c.stageBufferedEntry)
	})
	for index := 0; err == nil && index < len(streamed); index++ {
		err = c.inlineBlob(ctx, objects, streamed[index], c.stageStreamedEntry)
	}
	return kept, err
}

// canKeepPointer takes all pointers to one blob. Of several, only a read shows which is intact: a user pushes a blob again to replace
// a damaged copy. The output also holds each git object once, so no object of the inputs may equal the pointer's content.
func (c *catalog) canKeepPointer(pointers []inputPointer) bool {
	if !c.options.KeepsPointers || len(pointers) > 1 || c.options.KeptIDs != nil && !c.options.KeptAttachments[pointers[0].Key] {
		return false
	}
	_, isTaken := c.indexes[c.format.HashObject(object.TypeBlob, pointers[0].EncodeContent())]
	return !isTaken
}

// inlineBlob replaces the pointer of blob with the first readable entry that a pointer locates, or else with any copy in objects.
func (c *catalog) inlineBlob(ctx context.Context, objects *odb.View, blob *node, stage func(blob *node, entry io.Reader, length int64) error) (firstErr error) {
	blob.IsPointer = false
	for _, pointer := range c.pointers[blob.ID] {
		err := stage(blob, objects.OpenAttachedEntry(ctx, pointer.ownerKey, &pointer.Pointer), pointer.Length)
		if !odb.NeedsOtherPack(err) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if objects.VisitWholeEntries(ctx, []object.ID{blob.ID}, func(_ int, entry []byte) error { return c.stageEntry(blob, entry) }) == nil {
		return nil
	}
	return fmt.Errorf("read blob %s: %w", blob.ID, firstErr)
}

func (c *catalog) stageEntry(target *node, entry []byte) (err error) {
	target.Length = int64(len(entry))
	target.Offset, err = c.staging.appendBytes(entry)
	return err
}

func (c *catalog) stageBufferedEntry(blob *node, entry io.Reader, length int64) error {
	encoded := make([]byte, length)
	if _, err := io.ReadFull(entry, encoded); err != nil {
		return err
	}
	return c.stageEntry(blob, encoded)
}

// stageStreamedEntry must be the only user of the staging area.
func (c *catalog) stageStreamedEntry(blob *node, entry io.Reader, length int64) error {
	blob.Offset, blob.Length = c.staging.spool.Size(), length
	_, err := io.CopyBuffer(c.staging.spool, entry, make([]byte, smallPackSize))
	return err
}

// describePointers gives each pointer among entries, which the indexer has found in the output, the ID and the size of its blob.
func (c *catalog) describePointers(entries []pack.Entry, order []int32) {
	for position := range min(len(entries), len(order)) {
		if blob := &c.nodes[order[position]]; blob.IsPointer {
			entries[position].ID, entries[position].Size, entries[position].IsPointer = blob.ID, blob.Size, true
		}
	}
}
