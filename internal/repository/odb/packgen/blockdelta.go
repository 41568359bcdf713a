package packgen

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxBlockDeltaBytes is the default of git's core.bigFileThreshold, above which git computes no delta either.
const maxBlockDeltaBytes = 512 << 20

// planBlockDelta turns step into a stepBlockDelta if the client has a version of the blob, and either is too large for a stepEncode.
func (p *packPlanner) planBlockDelta(step *packStep, row *storedpack.Row) (isPlanned bool, _ error) {
	if row.Type != object.TypeBlob || row.Size <= packreader.MaxBufferedEntryBytes {
		return false, nil
	}
	baseID := p.hints.ClientVersions[row.GetID()]
	if baseID.IsZero() {
		return false, nil
	}
	var baseRow storedpack.Row
	base, err := p.locateObject(baseID, &baseRow)
	if err != nil || base == packlist.NoLocation || p.members.Contains(base) || baseRow.Type != row.Type {
		return false, err
	}
	if size := max(row.Size, baseRow.Size); size <= p.maxEncodedSize || size > maxBlockDeltaBytes || !p.depths.tryAddDelta(step.first, base) {
		return false, nil
	}
	step.kind, step.length, step.base = stepBlockDelta, 0, int32(len(p.blockDeltaBases))
	p.blockDeltaBases, p.hasRecompression = append(p.blockDeltaBases, base), true
	return true, nil
}

// writeBlockDelta writes the object whole if the delta is no smaller, or the spool has no spare room for it.
func (w *packWriter) writeBlockDelta(ctx context.Context, step *packStep) error {
	var row, baseRow storedpack.Row
	access, base := w.reader.Blocks.NewAccess(ctx), w.plan.blockDeltaBases[step.base]
	if err := cmp.Or(w.reader.ReadRow(access, step.first, &row), w.reader.ReadRow(access, base, &baseRow)); err != nil {
		return err
	}
	directory := w.reader.Blocks.GetTemporaryDirectory()
	delta, compressed := pack.NewRequestSpool(ctx, directory), pack.NewRequestSpool(ctx, directory)
	defer compressed.Close()
	err := pack.ErrSpool
	admission.UseSpareDisk(ctx, row.Size, func() error {
		defer delta.Close()
		if err = w.computeBlockDelta(ctx, delta, base, baseRow.Size, step.first, row.Size); err == nil {
			err = pack.DeflateStream(ctx, compressed, delta.NewReader())
		}
		return err
	})
	isStoredWhole := row.Base == storedpack.NoBase
	if err == nil && (!isStoredWhole || compressed.Size() < row.Length) {
		if err = w.beginStep(step, pack.EntryHeader{Type: pack.TypeRefDelta, Size: delta.Size(), BaseID: baseRow.GetID()}); err == nil {
			_, err = io.Copy(w.stream, compressed.NewReader())
		}
		return err
	}
	_ = compressed.Close() // The whole object needs its disk space.
	switch {
	case err != nil && !errors.Is(err, pack.ErrSpool) && !errors.Is(err, pack.ErrDeltaTooLarge):
		return err
	case isStoredWhole:
		return w.writeHugeEntry(ctx, &packStep{first: step.first, count: 1, offset: row.Offset, length: row.Length})
	default:
		return w.recompressEntry(ctx, step)
	}
}

func (w *packWriter) computeBlockDelta(ctx context.Context, output io.Writer, base packlist.Location, baseSize int64, target packlist.Location, targetSize int64) error {
	content, err := w.reader.Contents.Open(ctx, base)
	if err != nil {
		return err
	}
	index, err := pack.NewBlockIndex(admission.NewYieldingReader(ctx, content), baseSize)
	if err := cmp.Or(err, content.Close()); err != nil {
		return err
	}
	if content, err = w.reader.Contents.Open(ctx, target); err != nil {
		return err
	}
	return cmp.Or(index.WriteDelta(output, admission.NewYieldingReader(ctx, content), targetSize), content.Close())
}
