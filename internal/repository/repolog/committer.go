package repolog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxFailureCount is the number of failed steps without a new slot after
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

	// mutex is acquired after the reader's.
	mutex         sync.Mutex
	announcements map[repostate.UploadID]*announcement
	isCommitting  bool
}

func newCommitter(reader *Reader) *committer {
	return &committer{client: reader.client, reader: reader, writerID: reader.client.drawRandom(), announcements: map[repostate.UploadID]*announcement{}}
}

// startCommitterLocked ensures that one goroutine works for the stored announcements.
func (c *committer) startCommitterLocked() {
	if !c.isCommitting {
		c.isCommitting = true
		c.client.startTask(c.runCommitter)
	}
}

// runCommitter runs the strategy's steps until no announcement waits.
func (c *committer) runCommitter(ctx context.Context) {
	runStep := c.client.options.Strategy.newStep(c)
	failureCount, failedSlot := 0, uint64(0)
	for c.continueCommitting() {
		err := errors.Join(runStep(ctx), ctx.Err())
		if err == nil {
			continue
		}
		if slot := c.reader.GetCachedState().Slot; slot != failedSlot {
			failureCount, failedSlot = 0, slot
		}
		if failureCount++; failureCount >= maxFailureCount {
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

// proposeSlot is the commit step of every strategy. It decides proposals on
// the cached state and tries to create the next slot with the verdicts.
//
// Only a success proves what the slot holds. After any other reply the slot
// may be another writer's, this attempt's, or still empty, so the caller reads
// the log, and verdicts come only from there. A crash at any point leaves the
// slot whole or absent.
func (c *committer) proposeSlot(ctx context.Context, proposals []repostate.Proposal, isCombining bool, interval time.Duration) (won bool, err error) {
	current, _ := c.reader.watchView()
	stamp := repostate.Stamp{Time: repostate.NewTimestamp(c.client.options.ReadWallClock()), WriterID: c.writerID, Combining: isCombining}
	var record *repostate.Record
	if err := c.reader.ReadRefs(ctx, current.state, func(refs repostate.RefView) { record = refs.Decide(proposals, stamp) }); err != nil {
		return false, err
	}
	sentAt := time.Now()
	record.IntervalMilliseconds = uint16(min(interval.Milliseconds(), math.MaxUint16))
	isHeartbeat := isCombining && len(proposals) == 0
	if len(record.Decisions) == 0 && !isHeartbeat || record.Slot <= current.head {
		return false, nil
	}
	c.proposedSlot.Store(record.Slot)
	err = c.reader.store.Create(ctx, keys.GetSlotKey(c.reader.name, record.Slot), record.Encode())
	c.reader.suspectAfterSlowRequest(current.state, sentAt)
	switch {
	case err == nil:
		c.reader.observeHead(record.Slot, sentAt)
		c.reader.publishRecord(record)
		return true, nil
	case errors.Is(err, objstore.ErrExists):
		c.reader.observeHead(record.Slot, time.Time{})
		return false, nil
	default:
		_, syncErr := c.reader.Sync(ctx)
		return false, errors.Join(fmt.Errorf("create slot %d of %s: %w", record.Slot, c.reader.name, err), syncErr)
	}
}
