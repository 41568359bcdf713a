package packgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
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

// writeBlockDelta writes the object whole if the delta is no smaller.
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
		writeDelta := func(output io.Writer) error {
			return w.computeBlockDelta(ctx, output, base, baseRow.Size, step.first, row.Size)
		}
		deltaSize, err := w.compressBlockDelta(ctx, compressed, &row, writeDelta)
		switch header := (pack.EntryHeader{Type: pack.TypeRefDelta, Size: deltaSize, BaseID: baseRow.GetID()}); {
		case err == nil:
			if err = w.beginStep(step, header); err == nil {
				_, err = io.Copy(w.stream, compressed.NewReader())
			}
			return err
		case errors.Is(err, pack.ErrDeltaTooLarge):
			w.reader.Derived.Set(key, true, 3*packreader.IDBytes)
		case !errors.Is(err, pack.ErrSpool):
			return err
		case deltaSize > 0 && row.Base == storedpack.NoBase && baseRow.Base == storedpack.NoBase: // Reading a stored delta needs disk space too.
			_ = compressed.Close() // The content is incomplete.
			return w.streamBlockDelta(step, header, writeDelta)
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

// compressBlockDelta returns a deltaSize of 0 unless it has computed the whole delta.
func (w *packWriter) compressBlockDelta(ctx context.Context, output *pack.Spool, row *storedpack.Row, writeDelta func(io.Writer) error) (deltaSize int64, err error) {
	delta := &spareSpool{
		spool:        pack.NewRequestSpool(ctx, w.reader.Blocks.GetTemporaryDirectory()),
		hasSpareDisk: sync.OnceValue(func() bool { return admission.UseSpareDisk(ctx, row.Size, func() error { return nil }) }),
	}
	defer delta.spool.Close()
	if err := writeDelta(delta); err != nil {
		return 0, err
	}
	if delta.isComplete() {
		err = pack.DeflateStream(ctx, output, delta.spool.NewReader())
	} else {
		err = pack.DeflateOutput(output, writeDelta)
	}
	if err == nil && row.Base == storedpack.NoBase && output.Size() >= row.EstimateLength() {
		err = pack.ErrDeltaTooLarge
	}
	return delta.byteCount, err
}

// streamBlockDelta needs no disk space. As in writeHugeEntry, the deletion of a pack meanwhile is an error.
func (w *packWriter) streamBlockDelta(step *packStep, header pack.EntryHeader, writeDelta func(io.Writer) error) error {
	if err := w.beginStep(step, header); err != nil {
		return err
	}
	err := pack.DeflateOutput(w.stream, writeDelta)
	if odb.NeedsOtherPack(err) {
		return fmt.Errorf("a pack was deleted or damaged while a delta of %d bytes was sent", header.Size)
	}
	return err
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

// spareSpool keeps a large delta, which can be computed again, from taking the disk space that pushes need. It then only counts its input.
type spareSpool struct {
	spool        *pack.Spool
	hasSpareDisk func() bool
	byteCount    int64
}

func (s *spareSpool) isComplete() bool { return s.spool.Size() == s.byteCount }

func (s *spareSpool) Write(data []byte) (int, error) {
	if s.isComplete() && (s.byteCount <= admission.MaxSmallRequestSize || s.hasSpareDisk()) {
		_, _ = s.spool.Write(data) // isComplete reports a failure.
	}
	s.byteCount += int64(len(data))
	return len(data), nil
}
