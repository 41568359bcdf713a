package api

import (
	"bytes"
	"fmt"

	"github.com/veltrane/packlog/internal/repository/logevent"
)

// encodedEvents is the encoding of a page, from which each call copies the events that its filter selects.
type encodedEvents struct {
	// message has all events as server-sent events. Callers must not modify it.
	message []byte
	offsets map[logevent.Position]eventOffsets
}

// eventOffsets locates one server-sent event, and the JSON in it.
type eventOffsets struct{ start, jsonStart, end int }

const eventTerminator = "\n\n"

func encodeEvents(events []logevent.FeedEvent) *encodedEvents {
	var message bytes.Buffer
	offsets := make(map[logevent.Position]eventOffsets, len(events))
	for _, event := range events {
		start := message.Len()
		fmt.Fprintf(&message, "id: %s\nevent: %s\ndata: ", event.ID, event.Kind)
		jsonStart := message.Len()
		appendJSON(&message, event)
		message.WriteByte('\n')
		offsets[event.ID] = eventOffsets{start, jsonStart, message.Len()}
	}
	return &encodedEvents{bytes.Clone(message.Bytes()), offsets} // A stream reserves memory for the length, not the capacity.
}

// formatMessage returns selected, a subsequence of the page's events, as server-sent events.
func (e *encodedEvents) formatMessage(selected []logevent.FeedEvent) []byte {
	if len(selected) == len(e.offsets) {
		return e.message
	}
	parts := make([][]byte, len(selected))
	for index, event := range selected {
		offsets := e.offsets[event.ID]
		parts[index] = e.message[offsets.start:offsets.end]
	}
	return bytes.Join(parts, nil)
}

// formatPage is encodeJSON for a page with a subsequence of the events.
func (e *encodedEvents) formatPage(selected logevent.Page) []byte {
	events := selected.Events
	selected.Events = []logevent.FeedEvent{}
	prefix, suffix, _ := bytes.Cut(encodeJSON(selected), []byte("[]"))
	parts := [][]byte{prefix, []byte("[")}
	for index, event := range events {
		if index > 0 {
			parts = append(parts, []byte(","))
		}
		offsets := e.offsets[event.ID]
		parts = append(parts, e.message[offsets.jsonStart:offsets.end-len(eventTerminator)])
	}
	return bytes.Join(append(parts, []byte("]"), suffix), nil)
}
