package logevent

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxSlotsPerPage bounds the store requests of a page whose slots hold few events.
const maxSlotsPerPage = 1000

// maxUpdatesPerPage is the number of ref updates after which a page takes no further event.
const maxUpdatesPerPage = 10_000

// maxTextBytesPerPage is the size of the users' text after which a page takes no further event.
const maxTextBytesPerPage = 1 << 20

// endOfSlot is the Position.Index after every decision of a slot.
const endOfSlot = math.MaxInt32

// Position is a point in a log. Its text is "SLOT.INDEX" for the point after a
// decision, and "SLOT" for the end of a slot.
type Position struct {
	Slot  uint64
	Index int
}

// GetEndOfSlot returns the position after every decision of slot.
func GetEndOfSlot(slot uint64) Position { return Position{Slot: slot, Index: endOfSlot} }

// ParsePosition parses the text of a Position.
func ParsePosition(text string) (Position, error) {
	slotText, indexText, hasIndex := strings.Cut(text, ".")
	slot, err := strconv.ParseUint(slotText, 10, 64)
	index := uint64(endOfSlot)
	if hasIndex && err == nil {
		index, err = strconv.ParseUint(indexText, 10, 31)
	}
	if err != nil {
		return Position{}, fmt.Errorf("invalid position %.40q: expected a slot number or the ID of an event", text)
	}
	return Position{Slot: slot, Index: int(index)}, nil
}

func (p Position) String() string {
	if p.Index == endOfSlot {
		return strconv.FormatUint(p.Slot, 10)
	}
	return fmt.Sprintf("%d.%d", p.Slot, p.Index)
}

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// FeedEvent is an Event with the position from which a feed resumes after it.
type FeedEvent struct {
	ID Position `json:"id"`
	Event
}

// NewFeedEvent returns event with its ID.
func NewFeedEvent(event Event) FeedEvent {
	return FeedEvent{ID: Position{Slot: event.Slot, Index: event.Index}, Event: event}
}

// Page is a run of consecutive user changes. A feed has no storage but the log,
// so it is ordered, gap-free and the same on every instance.
type Page struct {
	Events []FeedEvent `json:"events"`
	// Next is the position from which to continue, now or later.
	Next Position `json:"next"`
	// HasMore reports that the log continues after Next.
	HasMore bool `json:"has_more"`
}

// ReadPage returns up to limit user changes between after and state. after must not be past
// state.Slot. It skips the slots of former repositories, which may belong to somebody else.
func ReadPage(ctx context.Context, log *repolog.Log, after Position, state *repostate.State, limit int) (Page, error) {
	if err := log.Verdicts.AwaitFinalSlot(ctx, state.Slot, state.Stamp); err != nil {
		return Page{}, err
	}
	if after.Slot < state.FirstSlot {
		createdSlot, err := log.History.FindFirstSlot(ctx, state)
		if err != nil {
			return Page{}, err
		}
		if after.Slot < createdSlot {
			after = GetEndOfSlot(createdSlot - 1)
		}
	}
	firstSlot := after.Slot
	if after.Index == endOfSlot {
		firstSlot++
	}
	lastSlot := min(state.Slot, after.Slot+maxSlotsPerPage)
	page := Page{Events: []FeedEvent{}, Next: GetEndOfSlot(lastSlot), HasMore: lastSlot < state.Slot}
	updateCount, textBytes := 0, 0
	for record, err := range log.History.ReadCachedRecords(ctx, firstSlot, lastSlot) {
		if err == nil {
			err = loadRefFiles(ctx, log, record, state)
		}
		if err != nil {
			return Page{}, err
		}
		for _, event := range ListFeedEvents(record) {
			if event.Slot == after.Slot && event.Index <= after.Index {
				continue
			}
			if len(page.Events) == limit || updateCount >= maxUpdatesPerPage || textBytes >= maxTextBytesPerPage {
				page.Next, page.HasMore = page.Events[len(page.Events)-1].ID, true
				return page, nil
			}
			updateCount += len(event.Updates)
			textBytes += event.countTextBytes()
			page.Events = append(page.Events, event)
		}
	}
	return page, nil
}

// loadRefFiles fails for a lost file that state protects, instead of omitting refs. A reset ends that protection, and makes consumers read all refs.
func loadRefFiles(ctx context.Context, log *repolog.Log, record *repostate.SlotRecord, state *repostate.State) error {
	if err := log.History.LoadRefFiles(ctx, record); err != nil {
		return err
	}
	for _, file := range record.ListRefFiles() {
		if !file.IsLoaded() && repostate.NewKeySet(state.DescribeRefFiles())[file.Key] {
			return fmt.Errorf("the initial refs in slot %d are %w: %s is absent or fails its checksum (run 'packlog repair')", record.Slot, repostate.ErrDamaged, file.Key)
		}
	}
	return nil
}

// ListFeedEvents returns the user changes of record, in order.
func ListFeedEvents(record *repostate.SlotRecord) (events []FeedEvent) {
	for _, event := range ListEvents(record) {
		if event.IsUserChange() {
			event.Pack = "" // Store keys are for operators.
			events = append(events, NewFeedEvent(event))
		}
	}
	return events
}

// countTextBytes returns the size of the strings in the event's lists.
func (e *Event) countTextBytes() (byteCount int) {
	for _, text := range slices.Concat(e.PushOptions, e.Protect, e.Unprotect) {
		byteCount += len(text) + len(`"",`)
	}
	for _, update := range e.Updates {
		byteCount += len(update.Ref)
	}
	for _, merge := range e.Merges {
		byteCount += len(merge.ID) + len(merge.Actor) + len(merge.Source) + len(merge.SourceID)
	}
	for _, entry := range e.Queue {
		byteCount += entry.countTextBytes()
	}
	if e.Check != nil {
		byteCount += len(e.Check.URL) + len(e.Check.Description)
	}
	return byteCount
}
