package repolog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// appender implements logwriter.Log.
type appender struct{ *Reader }

func (p *position) export() logwriter.Position {
	exported := logwriter.Position{
		State: p.state, Head: p.head, FirstAbsentSlot: p.firstAbsentSlot,
		FreshAt: p.freshAt, WrittenAt: p.writtenAt, ReadAt: p.readAt, SlotInterval: p.slotInterval,
	}
	if p.isPaced() {
		exported.DueSlotCount = p.countDueSlots()
	}
	return exported
}

func (a appender) WatchPosition() (logwriter.Position, <-chan struct{}) {
	current, changed := a.watchPosition()
	return current.export(), changed
}

func (a appender) WithPosition(use func(logwriter.Position)) {
	a.withPosition(func(current position) { use(current.export()) })
}

func (a appender) ReadNewerSlots(ctx context.Context) error { return a.readNewerSlots(ctx) }

func (a appender) FindAnchor(slot uint64) (repostate.Position, bool) { return a.findAnchor(slot) }

func (a appender) LoadAnchor(slot uint64) (repostate.Position, error) { return a.loadAnchor(slot) }

// StartLookAhead reads newer slots during an upload, so that the first slot attempt starts from a newer state.
func (a appender) StartLookAhead() {
	current, _ := a.watchPosition()
	if current.isPaced() {
		return
	}
	if current.head > current.state.Slot { // The round in flight ends at that head.
		a.client.startTask(func(ctx context.Context) { _ = a.fetchSlot(ctx, current.head+1) })
		a.joinAnyRound()
	} else {
		a.startBackgroundSync()
	}
}

// ProbeSlot applies slot if it exists. Its absence shows the head only if the slot before it exists.
func (a appender) ProbeSlot(ctx context.Context, slot uint64) error {
	known, _ := a.watchPosition()
	fetchSlot, sentAt := a.fetchSlot, time.Now()
	if known.isPaced() {
		fetchSlot = a.fetchExpectedSlot
	}
	if err := fetchSlot(ctx, slot); !errors.Is(err, objstore.ErrNotFound) {
		return err
	} else if slot <= known.head {
		return cmp.Or(a.checkHeadNotLost(ctx), reportGap(err))
	}
	if current, _ := a.watchPosition(); slot <= current.head+1 {
		a.observeHead(slot-1, sentAt)
	}
	return nil
}
