package ingest

import (
	"context"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// prepareUpload sets t.upload to a stored pack of the received and the condemned objects.
func (t *transaction) prepareUpload(ctx context.Context, condemned []object.ID) error {
	t.setUpload(t.received)
	if len(condemned) > 0 {
		extended, err := t.extendPack(ctx, condemned)
		if err != nil {
			return fmt.Errorf("copy objects from condemned packs: %w", err)
		}
		t.setUpload(extended)
	} else if t.hasResentTree() {
		reduced, err := t.omitStoredObjects(ctx)
		if err != nil {
			return fmt.Errorf("omit stored objects: %w", err)
		}
		t.setUpload(reduced)
	}
	return t.upload.appendTrailer(ctx, t.basis.objects.Snapshot)
}

// extendPack returns a pack of the received entries and of the stored objects ids, which may repeat.
func (t *transaction) extendPack(ctx context.Context, ids []object.ID) (*spooledPack, error) {
	plan, err := packgen.PlanObjects(ctx, t.basis.objects.GetLive(), ids)
	if err != nil {
		return nil, err
	}
	copied := pack.NewRequestSpool(ctx, t.options.SpoolDirectory)
	defer copied.Close()
	if err := plan.Write(ctx, copied); err != nil {
		return nil, err
	}
	getBody := func(source io.ReaderAt, size int64) io.Reader {
		return io.NewSectionReader(source, pack.HeaderSize, size-pack.HeaderSize-int64(t.request.Format.Size()))
	}
	body := getBody(copied, copied.Size())
	if t.received != nil {
		body = io.MultiReader(getBody(t.received.Spool, t.received.size), body)
	}
	// Offset deltas stay valid when the entries of two packs are concatenated.
	objectCount := len(t.received.getEntries()) + plan.GetObjectCount()
	return t.buildPack(ctx, objectCount, func(writer *pack.Writer) error { return writer.CopyEntries(body, objectCount) })
}

// buildPack returns the pack of the objectCount entries that writeEntries writes.
func (t *transaction) buildPack(ctx context.Context, objectCount int, writeEntries func(*pack.Writer) error) (*spooledPack, error) {
	output := pack.NewRequestSpool(ctx, t.options.SpoolDirectory)
	defer output.Close()
	writer, err := pack.NewWriter(output, t.request.Format, uint32(objectCount))
	if err != nil {
		return nil, err
	}
	if err := writeEntries(writer); err != nil {
		return nil, err
	}
	if _, err := writer.WriteTrailer(); err != nil {
		return nil, err
	}
	options := pack.IndexOptions{Format: t.request.Format, Limits: pack.NoLimits, SpoolDirectory: t.options.SpoolDirectory, ReservesDisk: true, MemoryLimit: minIndexMemory}
	indexed, err := pack.Index(ctx, output.NewReader(), options)
	if err != nil {
		return nil, err
	}
	return newSpooledPack(t.request.Format, indexed), nil
}
