package webhook

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxBodySize is below the default limit of nginx, so that no message is refused forever for its size.
const maxBodySize = 1_000_000

// minUpdateSize is a lower bound of the JSON of a ref update, which has two IDs.
const minUpdateSize = 100

// message is the request for one slot.
type message struct {
	// id is the same on every instance. It differs for a slot number that a restored bucket uses again.
	id         string
	repository reponame.Name
	body       []byte
	writtenAt  time.Time
}

type payload struct {
	Type       string               `json:"type"`
	Timestamp  time.Time            `json:"timestamp"`
	Repository reponame.Name        `json:"repository"`
	Slot       uint64               `json:"slot"`
	Events     []logevent.FeedEvent `json:"events"`
	// Truncated means that Events is empty because it would exceed maxBodySize, or need a ref file that is lost.
	Truncated bool `json:"truncated,omitempty"`
}

// loadMessage returns nil if record has no event for users. It reads the ref file of a fork whose refs may fit.
func loadMessage(name reponame.Name, record *repostate.SlotRecord, readRefFile repostate.RefFileReader) (*message, error) {
	for _, file := range record.ListRefFiles() {
		if file.Table.Len()*minUpdateSize > maxBodySize {
			continue
		} else if err := file.Load(readRefFile); err != nil {
			return nil, err
		}
	}
	return newMessage(name, record), nil
}

func newMessage(name reponame.Name, record *repostate.SlotRecord) *message {
	// This check precedes ListFeedEvents, because another request may load the file of a shared record in between.
	lacksRefs := slices.ContainsFunc(record.ListRefFiles(), func(file *repostate.RefFile) bool { return !file.IsLoaded() })
	events := logevent.ListFeedEvents(record)
	if len(events) == 0 {
		return nil
	}
	content := payload{Type: "repository.changed", Timestamp: events[0].Time, Repository: name, Slot: record.Slot, Events: events}
	updateCount := 0
	for _, event := range events {
		updateCount += len(event.Updates)
	}
	var body []byte
	if updateCount*minUpdateSize <= maxBodySize && !lacksRefs {
		body, _ = json.Marshal(content) // Every field has an encoding.
	}
	if body == nil || len(body) > maxBodySize {
		content.Events, content.Truncated = events[:0], true
		body, _ = json.Marshal(content)
	}
	hash := sha256.Sum256(fmt.Appendln(nil, name, record.Slot, record.Time, record.WriterID))
	return &message{repository: name, id: fmt.Sprintf("msg_%x", hash[:16]), body: body, writtenAt: content.Timestamp}
}

func (m *message) getSize() int64 {
	const overheadSize = 16 << 10 // A goroutine's stack and a request.
	return overheadSize + int64(len(m.body))
}
