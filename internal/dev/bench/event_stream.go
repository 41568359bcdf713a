package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/repository/logevent"
)

const eventLagOperation = "event after its ok"

// followPushes reads the event stream after afterSlot until it has had the first push of pushCount agents.
// It fails unless the events are in the order of the log, and each reports a different one of those pushes.
func (f *fixture) followPushes(ctx context.Context, results *recorder, afterSlot uint64, pushCount int) error {
	var previous eventPosition
	isReported := make(map[*agent]bool, pushCount)
	err := f.readEvents(ctx, fmt.Sprint(afterSlot), func(data []byte) error {
		var event logevent.Event
		if err := json.Unmarshal(data, &event); err != nil {
			return err
		}
		pusher, position := f.findPusher(event), eventPosition{event.Slot, event.Index}
		if pusher == nil || isReported[pusher] || !previous.isBefore(position) {
			return fmt.Errorf("event %s is unknown, repeated or out of order: %v", position, event.Updates)
		}
		previous, isReported[pusher] = position, true
		if results.recordOperation(eventLagOperation, pusher.acknowledgeFirstPush(), nil); len(isReported) == pushCount {
			return io.EOF
		}
		return nil
	})
	if len(isReported) < pushCount {
		return fmt.Errorf("event stream after %d of %d pushes: %w", len(isReported), pushCount, err)
	}
	return nil
}

// eventPosition is the position of an event in the log.
type eventPosition struct {
	slot  uint64
	index int
}

func (p eventPosition) String() string { return fmt.Sprintf("%d.%d", p.slot, p.index) }

func (p eventPosition) isBefore(other eventPosition) bool {
	return cmp.Or(cmp.Compare(p.slot, other.slot), cmp.Compare(p.index, other.index)) < 0
}

// readEvents passes the data of each server-sent event that follows after to handle, until that or the stream fails.
func (f *fixture) readEvents(ctx context.Context, after string, handle func(data []byte) error) error {
	path := fmt.Sprintf("%s%s/events/stream?after=%s", gitclient.RepositoriesPath, f.name, after)
	return cmp.Or(f.client.SendHTTP(ctx, http.MethodGet, path, nil, nil, &eventWriter{handle: handle}), io.ErrUnexpectedEOF)
}

// eventWriter calls handle for each complete data line that is written to it.
type eventWriter struct {
	handle      func(data []byte) error
	partialLine []byte
}

func (w *eventWriter) Write(chunk []byte) (int, error) {
	for line := range bytes.Lines(chunk) {
		isComplete := line[len(line)-1] == '\n'
		if len(w.partialLine) > 0 || !isComplete {
			w.partialLine = append(w.partialLine, line...)
			line = w.partialLine
		}
		if !isComplete {
			break
		}
		w.partialLine = w.partialLine[:0]
		if data, isData := bytes.CutPrefix(line[:len(line)-1], []byte("data: ")); isData {
			if err := w.handle(data); err != nil {
				return 0, err
			}
		}
	}
	return len(chunk), nil
}

// findPusher returns the agent whose prepared push event reports, or nil.
func (f *fixture) findPusher(event logevent.Event) *agent {
	if len(event.Updates) != 1 {
		return nil
	}
	if pusher := f.agents[event.Updates[0].Ref]; pusher != nil && pusher.next.ID.String() == event.Updates[0].New {
		return pusher
	}
	return nil
}

// acknowledgeFirstPush returns when that push was first known to be applied, which is at the latest now.
func (a *agent) acknowledgeFirstPush() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history[0].acknowledge()
	return a.history[0].acknowledgedAt
}
