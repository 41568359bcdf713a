package repolog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxFailureCount is the number of failed actions without a new slot after
	// which waiting operations fail. A count, unlike a deadline, survives a pause of the process.
	maxFailureCount            = 3
	failureDelay    roundTrips = 4
)

// committer gets the operations of one Log into slots.
type committer struct {
	client   *Client
	reader   *Reader
	writerID uint64
	// proposedSlot is the last slot that this committer tried to create. Only its record shows who won.
	proposedSlot atomic.Uint64
	// lastBatchSize is the number of decisions in the last applied record.
	lastBatchSize atomic.Int64
	events        *eventQueue
	// uploadPermits admits maxConcurrentUploads small uploads.
	uploadPermits *semaphore.Weighted

	// mutex is acquired after the reader's.
	mutex         sync.Mutex
	announcements map[repostate.UploadID]*announcement
	isCommitting  bool
}

func newCommitter(reader *Reader) *committer {
	return &committer{
		client: reader.client, reader: reader, writerID: reader.client.drawRandom(),
		events: newEventQueue(), announcements: map[repostate.UploadID]*announcement{},
		uploadPermits: semaphore.NewWeighted(maxConcurrentUploads),
	}
}

// startCommitterLocked ensures that one goroutine works for the stored announcements.
func (c *committer) startCommitterLocked() {
	c.events.endWait()
	if !c.isCommitting {
		c.isCommitting = true
		c.client.startTask(c.runCommitter)
	}
}

// runCommitter runs the strategy's policy until no announcement waits.
func (c *committer) runCommitter(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	driver := &driver{committer: c, queue: newUploadQueue(c.reader)}
	defer driver.queue.setCharge(0)
	failureCount, failedSlot := 0, uint64(0)
	for c.continueCommitting() {
		err := driver.runPolicy(ctx)
		if err == nil {
			continue
		}
		if slot := c.reader.getState().Slot; slot != failedSlot {
			failureCount, failedSlot = 0, slot
		}
		failureCount++
		if failureCount >= maxFailureCount {
			c.failAnnouncements(err)
			failureCount = 0
		} else {
			ctxtime.Sleep(ctx, c.client.drawDuration(c.client.toDuration(failureDelay)))
		}
	}
}

func (c *committer) continueCommitting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCommitting = len(c.listStoredLocked()) > 0
	return c.isCommitting
}

func (c *committer) failAnnouncements(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, announced := range c.listStoredLocked() {
		c.resolveLocked(announced, Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause))
	}
}
