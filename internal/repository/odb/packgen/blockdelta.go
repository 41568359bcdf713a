package packgen

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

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
	key := packreader.NewDerivedKey(w.reader.Packs, step.first, unusableBase{baseRow.GetID()})
	if _, isUnusable := packreader.GetDerived[bool](w.reader.Derived, key); !isUnusable {
		compressed := pack.NewRequestSpool(ctx, w.reader.Blocks.GetTemporaryDirectory())
		defer compressed.Close()
		switch deltaSize, err := w.compressBlockDelta(ctx, compressed, step, &baseRow, &row); {
		case err == nil:
			if err = w.beginStep(step, pack.EntryHeader{Type: pack.TypeRefDelta, Size: deltaSize, BaseID: baseRow.GetID()}); err == nil {
				_, err = io.Copy(w.stream, compressed.NewReader())
			}
			return err
		case errors.Is(err, pack.ErrDeltaTooLarge):
			w.reader.Derived.Set(key, true, 3*packreader.IDBytes)
		case !errors.Is(err, pack.ErrSpool):
			return err
		}
		_ = compressed.Close() // The whole object needs its disk space.
	}
	if row.Base == storedpack.NoBase {
		return w.writeHugeEntry(ctx, &packStep{first: step.first, count: 1, offset: row.Offset, length: row.Length})
	}
	return w.recompressEntry(ctx, step)
}

// unusableBase is the cache key of a base that has too little in common with an object.
type unusableBase struct{ id object.ID }

func (w *packWriter) compressBlockDelta(ctx context.Context, output *pack.Spool, step *packStep, baseRow, row *storedpack.Row) (deltaSize int64, _ error) {
	delta := pack.NewRequestSpool(ctx, w.reader.Blocks.GetTemporaryDirectory())
	defer delta.Close()
	limited := spareSpool{delta, sync.OnceValue(func() bool { return admission.UseSpareDisk(ctx, row.Size, func() error { return nil }) })}
	err := w.computeBlockDelta(ctx, limited, w.plan.blockDeltaBases[step.base], baseRow.Size, step.first, row.Size)
	if err == nil {
		err = pack.DeflateStream(ctx, output, delta.NewReader())
	}
	if err == nil && row.Base == storedpack.NoBase && output.Size() >= row.Length {
		err = pack.ErrDeltaTooLarge
	}
	return delta.Size(), err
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

// spareSpool keeps a large delta, which is optional, from taking the disk space that pushes need.
type spareSpool struct {
	spool        *pack.Spool
	hasSpareDisk func() bool
}

func (s spareSpool) Write(data []byte) (int, error) {
	if s.spool.Size() > admission.MaxSmallRequestSize && !s.hasSpareDisk() {
		return 0, pack.ErrSpool
	}
	return s.spool.Write(data)
}
