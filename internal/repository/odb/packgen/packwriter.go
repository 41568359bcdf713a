package packgen

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

const (
	// windowBytes and maxWindowSteps limit the steps that are read before any of them is written.
	windowBytes    = 4 << 20
	maxWindowSteps = 4096
	// writeAheadBytes is how much of the following steps loads while a window is written.
	writeAheadBytes = 16 << 20
)

// packWriter executes one plan. It reads all of a step before it writes any of
// it, so that a read error always leaves the output between two entries.
type packWriter struct {
	plan *Plan
	view *odb.View
	// reader is the first one of view, to which the locations of plan refer.
	reader *packreader.Reader
	stream *packStream
	queue  encodeQueue
	// recording is nil unless this may be the first complete write of plan.
	recording *recording
	// offsets has the output offset of each step that was written.
	offsets     []int64
	objectCount int
	// nextLoadedStep is the first step whose load has not been started.
	nextLoadedStep int
	// parts holds the stored bytes that one window copies.
	parts        [][]byte
	headerBuffer []byte
}

// stepData is what a step needs of its stored entries.
type stepData struct {
	// deltaSize is from the header that the step replaces.
	deltaSize int64
	// The step copies packWriter.parts[firstPart:endPart].
	firstPart, endPart int32
}

func (p *Plan) newWriter(stream *packStream) *packWriter {
	w := &packWriter{plan: p, stream: stream, queue: encodeQueue{untaken: p.encodings, unstarted: p.encodings}}
	w.openReader()
	return w
}

// openReader also drops every reference to the blocks that were read before.
func (w *packWriter) openReader() {
	w.view = w.plan.source.OpenView()
	w.reader, w.parts = w.view.GetReader(), nil
	w.reader.Blocks.SetExpectedBytes(w.plan.byteCount)
	w.queue.reader, w.queue.permits = w.reader, w.view.GetResources().EncodePermits
}

// writeSteps calls onWindowEnd after each window. The windows depend only on the plan.
func (w *packWriter) writeSteps(ctx context.Context, onWindowEnd func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer w.queue.running.Wait()
	defer cancel()
	w.queue.startGroups(ctx)
	steps := w.plan.steps
	w.offsets = make([]int64, 0, len(steps))
	for first := 0; first < len(steps); first = len(w.offsets) {
		w.releaseWrittenBytes(first)
		err := w.loadAhead(ctx, first)
		switch {
		case err != nil:
		case steps[first].kind == stepRecompress:
			err = w.recompressEntry(ctx, &steps[first])
		case steps[first].kind == stepBlockDelta:
			err = w.writeBlockDelta(ctx, &steps[first])
		case isHugeStep(&steps[first]):
			err = w.writeHugeEntry(ctx, &steps[first])
		default:
			err = w.writeWindow(ctx, steps[first:w.findWindowEnd(first, windowBytes, maxWindowSteps)])
		}
		if err != nil {
			return err
		}
		onWindowEnd()
	}
	return nil
}

func isHugeStep(step *packStep) bool {
	return step.length > packreader.MaxBufferedEntryBytes
}

// findWindowEnd returns the end of the steps from first that fit the limits. It
// includes at least one. maxBytes limits the blocks that hold their entries.
func (w *packWriter) findWindowEnd(first int, maxBytes int64, maxSteps int) int {
	var footprint blockcache.Footprint
	steps := w.plan.steps[first:min(first+maxSteps, len(w.plan.steps))]
	for index := range steps {
		if span, err := w.getStepSpan(&steps[index]); err == nil && footprint.AddSpan(span) > maxBytes ||
			steps[index].kind == stepRecompress || steps[index].kind == stepBlockDelta {
			return first + max(index, 1)
		}
	}
	return first + len(steps)
}

// releaseWrittenBytes drops the references to what precedes the step at first in its pack.
func (w *packWriter) releaseWrittenBytes(first int) {
	clear(w.parts)
	if step := &w.plan.steps[first]; first > 0 && step.kind != stepEncode {
		if span, err := w.getStepSpan(step); err == nil {
			span.UnpinPrecedingChunks()
		}
	}
}

// startLoads starts to load the stored entries of the steps before end.
func (w *packWriter) startLoads(ctx context.Context, end int) {
	var spans []blockcache.Span
	for ; w.nextLoadedStep < end; w.nextLoadedStep++ {
		step := &w.plan.steps[w.nextLoadedStep]
		if span, err := w.getStepSpan(step); err == nil && !isHugeStep(step) && !span.IsLoaded() {
			spans = append(spans, span)
		}
	}
	blockcache.StartLoads(ctx, spans...)
}

// getStepSpan returns the stored entries that step copies. A stepEncode has none.
func (w *packWriter) getStepSpan(step *packStep) (blockcache.Span, error) {
	stored, _, err := w.reader.OpenLocation(step.first)
	if err != nil {
		return blockcache.Span{}, err
	}
	if cached, isFound := w.plan.cachedCopies[step.first]; isFound && step.length > 0 {
		return w.reader.OpenCopy(cached), nil
	}
	if pointer := w.plan.pointers[step.first]; pointer != nil && step.length > 0 {
		return w.reader.OpenPointer(stored, pointer), nil
	}
	return stored.File.GetSpan(step.offset, step.length), nil
}

func (w *packWriter) writeWindow(ctx context.Context, steps []packStep) error {
	data := make([]stepData, len(steps))
	w.parts = slices.Grow(w.parts[:0], len(steps)+int(min(w.plan.byteCount, windowBytes)/blockcache.BlockSize))
	err := w.reader.Blocks.RunBatch(ctx, len(steps), func(access *blockcache.Access, index int) (err error) {
		data[index], err = w.readStep(access, &steps[index])
		return err
	})
	for index := 0; err == nil && index < len(steps); index++ {
		if steps[index].kind == stepEncode {
			err = w.writeEncodedEntry(ctx, &steps[index])
		} else {
			err = w.writeStep(&steps[index], pack.EntryHeader{Size: data[index].deltaSize}, w.parts[data[index].firstPart:data[index].endPart]...)
		}
	}
	return err
}

func (w *packWriter) writeEncodedEntry(ctx context.Context, step *packStep) error {
	entry, err := w.queue.takeEntry(ctx)
	if err != nil {
		return err
	}
	if w.recording != nil {
		w.recording.addEntry(entry, w.plan.getRecordedBytesLimit())
	}
	return w.writeStep(step, entry.header, entry.compressed)
}

func (w *packWriter) writeStep(step *packStep, header pack.EntryHeader, parts ...[]byte) error {
	err := w.beginStep(step, header)
	for index := 0; err == nil && index < len(parts); index++ {
		_, err = w.stream.Write(parts[index])
	}
	return err
}

// readStep returns the stored bytes that step copies.
func (w *packWriter) readStep(access *blockcache.Access, step *packStep) (stepData, error) {
	header, body, err := w.splitStep(access, step)
	if err != nil {
		return stepData{}, err
	}
	parts, err := access.AppendParts(w.parts, body)
	if err != nil {
		return stepData{}, err
	}
	data := stepData{deltaSize: header.Size, firstPart: int32(len(w.parts)), endPart: int32(len(parts))}
	w.parts = parts
	return data, nil
}

// splitStep returns the stored header that step replaces, and the bytes that it copies.
func (w *packWriter) splitStep(access *blockcache.Access, step *packStep) (header pack.EntryHeader, body blockcache.Span, err error) {
	if body, err = w.getStepSpan(step); err != nil || step.kind == stepCopy || step.kind == stepEncode {
		return header, body, err
	}
	start, err := access.Read(body.Slice(0, pack.MaxEntryHeaderSize))
	if err != nil {
		return header, body, err
	}
	header, headerLength, err := pack.ParseEntryHeader(w.plan.source.Packs.Format, start)
	if err != nil {
		return header, body, fmt.Errorf("%w: %s at offset %d: %w", odb.ErrDamaged, body.File.GetKey(), body.Offset, err)
	}
	return header, body.Slice(int64(headerLength), body.Length), nil
}

// beginStep writes what precedes the copied bytes of step.
func (w *packWriter) beginStep(step *packStep, header pack.EntryHeader) error {
	offset := w.stream.offset
	w.offsets = append(w.offsets, offset)
	w.objectCount += int(step.count)
	switch step.kind {
	case stepCopy:
		return nil
	case stepOffsetDelta:
		header.Type, header.BaseDistance = pack.TypeOffsetDelta, offset-w.offsets[step.base]-step.baseOffset
	case stepRefDelta:
		header.Type, header.BaseID = pack.TypeRefDelta, w.plan.baseIDs[step.base]
	case stepEncode:
		encoding := &w.plan.encodings[step.base]
		if index := slices.Index(encoding.bases[:], candidateBase{id: header.BaseID, isNamedByOffset: true}); index >= 0 {
			base := encoding.positions[index]
			header.Type, header.BaseDistance = pack.TypeOffsetDelta, offset-w.offsets[base.step]-base.offset
		}
	}
	w.headerBuffer = pack.AppendEntryHeader(w.headerBuffer[:0], header)
	_, err := w.stream.Write(w.headerBuffer)
	return err
}
