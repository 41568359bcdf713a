package packgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// writeHugeEntry reads an entry into a temporary file first, because the
// replacement of a deleted pack may encode it differently. Without spare disk space
// it streams the entry, and the deletion of its pack meanwhile is an error.
func (w *packWriter) writeHugeEntry(ctx context.Context, step *packStep) error {
	header, body, err := w.splitStep(w.reader.Blocks.NewAccess(ctx), step)
	if err != nil {
		return err
	}
	spool := pack.NewRequestSpool(ctx, w.reader.Blocks.GetTemporaryDirectory())
	defer func() { _ = spool.Close() }() // The content is no longer needed.
	source := blockcache.NewStreamReader(ctx, body)
	if err := copyToSpareDisk(ctx, spool, body); err == nil {
		source = spool.NewReader()
	} else if errors.Is(err, pack.ErrSpool) {
		_ = spool.Close() // A slow client must not hold the disk space of an incomplete copy.
	} else {
		return err
	}
	if err := w.beginStep(step, header); err != nil {
		return err
	}
	if _, err = io.Copy(w.stream, source); odb.NeedsOtherPack(err) {
		return fmt.Errorf("pack %s was deleted or damaged while an entry of %d bytes was sent", body.File.GetKey(), body.Length)
	}
	return err
}

// copyToSpareDisk fails with pack.ErrSpool once the rest of body would take the disk space that pushes need.
func copyToSpareDisk(ctx context.Context, spool *pack.Spool, body blockcache.Span) error {
	for source := blockcache.NewStreamReader(ctx, body); spool.Size() < body.Length; {
		remainingBytes := body.Length - spool.Size()
		if !admission.HasSpareDisk(ctx, remainingBytes) {
			return pack.ErrSpool
		}
		if _, err := io.CopyN(spool, source, min(remainingBytes, admission.MaxSmallRequestSize)); err != nil {
			return err
		}
	}
	return nil
}

// recompressEntry also completes the entry in a temporary file before it writes any of it.
func (w *packWriter) recompressEntry(ctx context.Context, step *packStep) error {
	var row storedpack.Row
	if err := w.reader.ReadRow(w.reader.Blocks.NewAccess(ctx), step.first, &row); err != nil {
		return err
	}
	content, err := w.reader.Contents.Open(ctx, step.first)
	if err != nil {
		return err
	}
	spool := pack.NewRequestSpool(ctx, w.reader.Blocks.GetTemporaryDirectory())
	defer spool.Close()
	if err := cmp.Or(pack.DeflateStream(ctx, spool, content), content.Close()); err != nil {
		return err
	}
	if err := w.beginStep(step, pack.EntryHeader{Type: row.Type, Size: row.Size}); err != nil {
		return err
	}
	_, err = io.Copy(w.stream, spool.NewReader())
	return err
}
