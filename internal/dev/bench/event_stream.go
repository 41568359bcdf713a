package bench

import (
	"bufio"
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, output := io.Pipe()
	defer stream.Close()
	go func() {
		path := fmt.Sprintf("%s%s/events/stream?after=%d", gitclient.RepositoriesPath, f.name, afterSlot)
		output.CloseWithError(f.client.SendHTTP(ctx, http.MethodGet, path, nil, nil, output))
	}()
	lines, isReported := bufio.NewScanner(stream), make(map[*agent]bool, pushCount)
	for previous := (logevent.Event{}); len(isReported) < pushCount; {
		event, err := readEvent(lines)
		if err != nil {
			return fmt.Errorf("event stream after %d of %d pushes: %w", len(isReported), pushCount, err)
		}
		pusher := f.findPusher(event)
		isInOrder := cmp.Or(cmp.Compare(previous.Slot, event.Slot), cmp.Compare(previous.Index, event.Index)) < 0
		if pusher == nil || isReported[pusher] || !isInOrder {
			return fmt.Errorf("event %d.%d is unknown, repeated or out of order: %v", event.Slot, event.Index, event.Updates)
		}
		previous, isReported[pusher] = event, true
		results.recordOperation(eventLagOperation, pusher.acknowledgeFirstPush(), nil)
	}
	return nil
}

// readEvent returns the next server-sent event that has data.
func readEvent(lines *bufio.Scanner) (event logevent.Event, err error) {
	for lines.Scan() {
		if data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); isData {
			err = json.Unmarshal(data, &event)
			return event, err
		}
	}
	return event, cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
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
