package ingest

import (
	"context"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// uploadBuilder builds the pack that a validated push stores.
type uploadBuilder struct {
	*pendingPush
	// upload is the received pack, one that is built from it, or nil.
	upload *spooledPack
	// storedSlot, unless 0, is the slot on which a push with trusted branches was validated before it stored upload.
	storedSlot uint64
}

// isStoredUploadValid reports whether the stored pack also serves a validation on state. Only a pruning, deletion or reset can outdate it.
func (b *uploadBuilder) isStoredUploadValid(state *repostate.State) bool {
	return b.storedSlot > 0 && b.storedSlot >= state.ValidationFloor
}

// prepareUpload sets b.upload to a stored pack of the received and the condemned objects.
func (b *uploadBuilder) prepareUpload(ctx context.Context, condemned []object.ID) error {
	if b.isStoredUploadValid(b.basis.state) {
		return nil
	}
	b.setUpload(b.received)
	if b.mayHaveResentObjects() {
		reduced, err := b.omitStoredObjects(ctx)
		if err != nil {
			return fmt.Errorf("omit stored objects: %w", err)
		}
		b.setUpload(reduced)
	}
	if len(condemned) > 0 {
		extended, err := b.extendPack(ctx, condemned)
		if err != nil {
			return fmt.Errorf("copy objects from condemned packs: %w", err)
		}
		b.setUpload(extended)
	}
	return b.upload.appendTrailer(ctx, b.basis.objects.View)
}

// extendPack returns a pack of the entries of b.upload and of the stored objects ids, which may repeat.
func (b *uploadBuilder) extendPack(ctx context.Context, ids []object.ID) (*spooledPack, error) {
	plan, err := packgen.PlanObjects(ctx, b.basis.objects.GetLive(), ids)
	if err != nil {
		return nil, err
	}
	copied := pack.NewRequestSpool(ctx, b.options.SpoolDirectory)
	defer copied.Close()
	if err := plan.Write(ctx, copied); err != nil {
		return nil, err
	}
	getBody := func(source io.ReaderAt, size int64) io.Reader {
		return io.NewSectionReader(source, pack.HeaderSize, size-pack.HeaderSize-int64(b.request.Format.Size()))
	}
	body := getBody(copied, copied.Size())
	if b.upload != nil {
		body = io.MultiReader(getBody(b.upload.Spool, b.upload.size), body)
	}
	// Offset deltas stay valid when the entries of two packs are concatenated.
	objectCount := len(b.upload.getEntries()) + plan.GetObjectCount()
	return b.buildPack(ctx, objectCount, func(writer *pack.Writer) error { return writer.CopyEntries(body, objectCount) })
}

// buildPack returns the pack of the objectCount entries that writeEntries writes.
func (b *uploadBuilder) buildPack(ctx context.Context, objectCount int, writeEntries func(*pack.Writer) error) (*spooledPack, error) {
	output := pack.NewRequestSpool(ctx, b.options.SpoolDirectory)
	defer output.Close()
	writer, err := pack.NewWriter(output, b.request.Format, uint32(objectCount))
	if err != nil {
		return nil, err
	}
	if err := writeEntries(writer); err != nil {
		return nil, err
	}
	if _, err := writer.WriteTrailer(); err != nil {
		return nil, err
	}
	options := pack.IndexOptions{Format: b.request.Format, Limits: pack.NoLimits, SpoolDirectory: b.options.SpoolDirectory, ReservesDisk: true, MemoryLimit: minIndexMemory}
	indexed, err := pack.Index(ctx, output.NewReader(), options)
	if err != nil {
		return nil, err
	}
	return newSpooledPack(b.request.Format, indexed), nil
}

func (b *uploadBuilder) setUpload(upload *spooledPack) {
	if b.upload != b.received {
		b.upload.close()
	}
	b.upload = upload
}
