package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logevent"
)

const (
	// retainedEventCount is twice as far as one stream may fall behind another.
	retainedEventCount = 1 << 19
	// lagSamplesPerEvent is about the number of streams that record the lag of one event.
	lagSamplesPerEvent = 8
	startSlotLeadTime  = 5 * time.Second
	streamPollInterval = 20 * time.Millisecond
)

// eventChecker requires that all streams of a generator have the same events, in the order of the log, and among
// them each of its pushes once. The first stream to receive an event decodes it; the others compare its checksum.
type eventChecker struct {
	*mixedRun
	// startSlot precedes the first event.
	startSlot uint64
	// events is a ring. An element is written before eventCount covers it.
	events     []checkedEvent
	eventCount atomic.Int64

	mutex sync.Mutex
	// expected holds the pushes whose event no stream has had yet.
	expected map[logevent.RefUpdate]*pushRecord
}

type checkedEvent struct {
	checksum uint64
	position eventPosition
	// acknowledgedAt is zero unless the event is a push of this generator.
	acknowledgedAt time.Time
}

func newEventChecker(m *mixedRun) *eventChecker {
	return &eventChecker{mixedRun: m, events: make([]checkedEvent, retainedEventCount), expected: map[logevent.RefUpdate]*pushRecord{}}
}

func (c *eventChecker) getStreamCount() int {
	return (c.scaleCount(c.Streams) + c.PushGenerators - 1 - c.Generator) / c.PushGenerators
}

// expectUpdate must precede the push of update, whose error must be passed to recordOutcome.
func (c *eventChecker) expectUpdate(update gitclient.RefUpdate) (recordOutcome func(error)) {
	record := &pushRecord{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getStreamCount() > 0 {
		c.expected[logevent.RefUpdate{Ref: update.Name, Old: object.SHA1.FormatID(update.Old), New: object.SHA1.FormatID(update.New)}] = record
	}
	return func(err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil {
			record.acknowledge()
		}
	}
}

// readStartSlot waits until generator 0 must have ended its set-up.
func (c *eventChecker) readStartSlot(ctx context.Context) error {
	if err := c.harness.waitForStart(ctx, startSlotLeadTime); err != nil {
		return err
	}
	var listing struct{ Slot uint64 }
	err := c.busiest.getInstanceClient(0).CallAPI(ctx, http.MethodGet, c.busiest.name+"/refs?limit=1", nil, &listing)
	c.startSlot = listing.Slot
	return err
}

// startStreams returns a function that ends the streams, once each has had every acknowledged push.
func (c *eventChecker) startStreams(ctx context.Context, results *recorder) (finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	receivedCounts := make([]atomic.Int64, c.getStreamCount())
	var streams sync.WaitGroup
	for index := range receivedCounts {
		streams.Go(func() {
			if err := c.followEvents(ctx, results, index, &receivedCounts[index]); ctx.Err() == nil {
				results.recordFailure(fmt.Errorf("event stream: %w", err))
				receivedCounts[index].Store(-1)
			}
		})
	}
	return func() {
		err := c.checkCompleteness(receivedCounts)
		for deadline := time.Now().Add(c.busiest.timeout); err != nil && time.Now().Before(deadline) && ctxtime.Sleep(ctx, streamPollInterval); {
			err = c.checkCompleteness(receivedCounts)
		}
		results.recordFailure(err)
		cancel()
		streams.Wait()
	}
}

// checkCompleteness ignores the streams that have failed, whose count is negative.
func (c *eventChecker) checkCompleteness(receivedCounts []atomic.Int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range receivedCounts {
		if count := receivedCounts[index].Load(); count >= 0 && count < c.eventCount.Load() {
			return fmt.Errorf("an event stream has had only %d of %d events", count, c.eventCount.Load())
		}
	}
	for update, record := range c.expected {
		if !record.acknowledgedAt.IsZero() {
			return fmt.Errorf("no event stream has had the acknowledged push of %s to %s", update.New, update.Ref)
		}
	}
	return nil
}

// followEvents reads one stream, and reconnects when it ends. It returns a wrong answer, or when ctx ends.
func (c *eventChecker) followEvents(ctx context.Context, results *recorder, streamIndex int, receivedCount *atomic.Int64) error {
	after, samplingPeriod := fmt.Sprint(c.startSlot), int64(max(c.getStreamCount()/lagSamplesPerEvent, 1))
	for {
		var last checkedEvent
		err := c.busiest.readEvents(ctx, after, func(data []byte) (err error) {
			if last, err = c.checkEvent(receivedCount.Load(), data); err != nil {
				return err
			}
			if (receivedCount.Add(1)+int64(streamIndex))%samplingPeriod == 0 && !last.acknowledgedAt.IsZero() {
				results.recordOperation(eventLagOperation, last.acknowledgedAt, nil)
			}
			return nil
		})
		if !isTransient(err) || !ctxtime.Sleep(ctx, retryDelayStep) {
			return err
		}
		if last.position.slot > 0 {
			after = last.position.String()
		}
		c.newRetryHandler(ctx, results)(fmt.Errorf("event stream: %w", err))
	}
}

// checkEvent checks data as the event at index of a stream.
func (c *eventChecker) checkEvent(index int64, data []byte) (checkedEvent, error) {
	if index == c.eventCount.Load() {
		if err := c.appendEvent(index, data); err != nil {
			return checkedEvent{}, err
		}
	}
	if c.eventCount.Load()-index > retainedEventCount/2 {
		return checkedEvent{}, errors.New("it is too far behind the other streams to be checked")
	}
	event := c.events[index%retainedEventCount]
	if event.checksum != xxhash.Sum64(data) {
		return event, fmt.Errorf("another stream had event %s in place of %s", event.position, data)
	}
	return event, nil
}

// appendEvent does nothing if another stream has appended the event at index meanwhile.
func (c *eventChecker) appendEvent(index int64, data []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index < c.eventCount.Load() {
		return nil
	}
	var event logevent.Event
	if err := json.Unmarshal(data, &event); err != nil {
		return err
	}
	checked := checkedEvent{checksum: xxhash.Sum64(data), position: eventPosition{event.Slot, event.Index}}
	if index > 0 && !c.events[(index-1)%retainedEventCount].position.isBefore(checked.position) {
		return fmt.Errorf("event %s is out of order", checked.position)
	}
	for _, update := range event.Updates {
		if record := c.expected[update]; record != nil {
			record.acknowledge()
			checked.acknowledgedAt = record.acknowledgedAt
			delete(c.expected, update)
		} else if c.isOwnBranch(update.Ref) && !isExpiry(update) {
			return fmt.Errorf("event %s is unknown or repeated: %v", checked.position, update)
		}
	}
	c.events[index%retainedEventCount] = checked
	c.eventCount.Add(1)
	return nil
}

// isExpiry reports a deletion by the expiry rule, which branchRemover.checkExpiries checks.
func isExpiry(update logevent.RefUpdate) bool {
	return isExpiringBranch(update.Ref) && update.New == object.SHA1.FormatID(object.ID{})
}

func (c *eventChecker) isOwnBranch(name string) bool {
	var agentIndex int
	_, err := fmt.Sscanf(name, "refs/heads/agent-%d/", &agentIndex)
	return err == nil && c.ownsAgent(agentIndex)
}
