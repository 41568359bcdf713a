package repolog

import (
	"context"
	"iter"
	"time"

	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writerLog implements logwriter.Log. Its appender supplies the methods that write.
type writerLog struct {
	*appender
	log *Log
}

func exportPosition(current logreader.Position) logwriter.Position {
	exported := logwriter.Position{
		State: current.State, Head: current.Head, FirstAbsentSlot: current.FirstAbsentSlot, LoadedAt: current.LoadedAt,
		FreshAt: current.FreshAt, WrittenAt: current.WrittenAt, ReadAt: current.ReadAt, FetchAt: current.FetchAt, SlotInterval: current.SlotInterval,
	}
	if current.IsPaced() {
		exported.DueSlotCount = current.CountDueSlots()
	}
	return exported
}

func (w *writerLog) WatchPosition() (logwriter.Position, <-chan struct{}) {
	current, changed := w.reader.WatchPosition()
	return exportPosition(current), changed
}

func (w *writerLog) WithPosition(use func(logwriter.Position)) {
	w.prober.WithPosition(func(current logreader.Position) { use(exportPosition(current)) })
}

func (w *writerLog) ReadRecentHead(ctx context.Context) (uint64, error) {
	return w.reader.ReadRecentHead(ctx)
}

func (w *writerLog) ReadNewerSlots(ctx context.Context) error { return w.reader.ReadNewerSlots(ctx) }

func (w *writerLog) StartLookAhead() { w.prober.StartLookAhead() }

func (w *writerLog) ProbeSlot(ctx context.Context, slot uint64) error {
	return w.prober.ProbeSlot(ctx, slot)
}

func (w *writerLog) FindAnchor(slot uint64) (repostate.Position, bool) {
	return w.log.History.FindAnchor(slot)
}

func (w *writerLog) LoadAnchor(slot uint64) (repostate.Position, error) {
	return w.log.History.LoadAnchor(slot)
}

func (w *writerLog) ReadRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.SlotRecord, error] {
	return w.log.History.ReadCachedRecords(ctx, firstSlot, lastSlot)
}

func (w *writerLog) ReadRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	return w.log.ReadRefs(ctx, state, read)
}

func (w *writerLog) LoadStatesAround(ctx context.Context, record *repostate.SlotRecord) (previous, next *repostate.State, _ error) {
	return w.log.History.LoadStatesAround(ctx, record)
}

// verdictLog implements logguard.VerdictLog.
type verdictLog struct{ log *Log }

func (v verdictLog) HasActiveCombiner() bool { return v.log.Activity.HasActiveCombiner() }

func (v verdictLog) CountUnappliedSlots() uint64 {
	current, _ := v.log.Reader.WatchPosition()
	return current.Head - current.State.Slot
}

func (v verdictLog) EstimateSlotsBefore(instant time.Time) uint64 {
	return v.log.Activity.EstimateSlotsBefore(instant)
}

func (v verdictLog) ReadFreshState(ctx context.Context) (*repostate.State, error) {
	return v.log.ReadState(ctx, Fresh)
}

func (v verdictLog) WriteCheckpoint(ctx context.Context, state *repostate.State) {
	v.log.checkpointer.logCheckpointError(ctx, state, v.log.checkpointer.writeCheckpoint(ctx, state, reasonReplay))
}
