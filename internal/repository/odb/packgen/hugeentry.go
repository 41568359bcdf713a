package packgen

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// writeHugeEntry reads an entry into a temporary file first, because the
// replacement of a deleted pack may encode it differently. Without disk space it streams the entry.
func (w *packWriter) writeHugeEntry(ctx context.Context, step *packStep) error {
	header, body, err := w.splitStep(w.reader.Blocks.NewAccess(ctx), step)
	if err != nil {
		return err
	}
	copied := newEntryCopy(ctx, w.reader.Blocks.GetTemporaryDirectory())
	defer copied.releaseDisk()
	switch err := copied.loadEntry(ctx, body); {
	case errors.Is(err, pack.ErrSpool):
		copied.closeFile() // A slow client must not hold the disk space of an incomplete copy.
		return w.streamHugeEntry(ctx, step, header, body, copied)
	case err != nil:
		return err
	case copied.isRevocable():
		return w.streamHugeEntry(ctx, step, header, body, copied)
	}
	if err := w.beginStep(step, header); err != nil {
		return err
	}
	_, err = io.Copy(w.stream, copied)
	return err
}

// errNoIdenticalEntry reports that no other pack can supply the rest of a partly written entry.
var errNoIdenticalEntry = errors.New("no pack has an identical entry")

// streamHugeEntry writes prefix, and then the rest of body from its pack. If the pack of a whole object becomes
// unreadable, it continues from another entry that starts with the written bytes.
func (w *packWriter) streamHugeEntry(ctx context.Context, step *packStep, header pack.EntryHeader, body blockcache.Span, prefix io.Reader) error {
	var row storedpack.Row
	if err := w.reader.ReadRow(w.reader.Blocks.NewAccess(ctx), step.first, &row); err != nil {
		return err
	}
	if err := w.beginStep(step, header); err != nil {
		return err
	}
	digest := sha256.New()
	output := io.MultiWriter(w.stream, digest)
	writtenBytes, err := io.Copy(output, prefix)
	for err == nil && writtenBytes < body.Length {
		var byteCount int64
		byteCount, err = streamOrCopy(ctx, output, body.Slice(writtenBytes, body.Length-writtenBytes), w.reader.Blocks.GetTemporaryDirectory())
		writtenBytes += byteCount
	}
	if odb.NeedsOtherPack(err) && step.kind == stepCopy && row.Base == storedpack.NoBase && step.count == 1 {
		view := w.plan.source.OpenView()
		err = view.Retry(ctx, func() error {
			suffix, err := openEntrySuffix(ctx, view.GetReader(), row.GetID(), body.Length, writtenBytes, digest.Sum(nil))
			if err != nil {
				return err
			}
			byteCount, err := io.Copy(output, suffix)
			writtenBytes += byteCount
			return err
		})
	}
	if odb.NeedsOtherPack(err) || errors.Is(err, errNoIdenticalEntry) {
		return fmt.Errorf("pack %s was deleted or damaged while an entry of %d bytes was sent", body.File.GetKey(), body.Length)
	}
	return err
}

// openEntrySuffix returns the entry of the object id from offset. It fails with errNoIdenticalEntry unless
// the entry has length bytes, and its bytes before offset have the SHA-256 hash prefixDigest.
func openEntrySuffix(ctx context.Context, reader *packreader.Reader, id object.ID, length, offset int64, prefixDigest []byte) (io.Reader, error) {
	var row storedpack.Row
	access := reader.Blocks.NewAccess(ctx)
	location, err := reader.Locator.Locate(access, &id, &row)
	if err != nil {
		return nil, err
	}
	if location == packlist.NoLocation || row.Base != storedpack.NoBase {
		return nil, errNoIdenticalEntry
	}
	span, err := reader.FindEntryAt(access, location)
	if err != nil {
		return nil, err
	} else if span.Length != length {
		return nil, errNoIdenticalEntry
	}
	entry, digest := blockcache.NewStreamReader(ctx, span), sha256.New()
	if _, err := io.CopyN(digest, entry, offset); err != nil {
		return nil, err
	}
	if !bytes.Equal(digest.Sum(nil), prefixDigest) {
		return nil, errNoIdenticalEntry
	}
	return entry, nil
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
