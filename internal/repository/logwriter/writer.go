package logwriter

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxFailureCount is the number of failed actions without a new slot after
	// which waiting operations fail. A count, unlike a deadline, survives a pause of the process.
	maxFailureCount            = 3
	failureDelay    roundTrips = 4
)

// Writer gets the operations of one Log into slots.
type Writer struct {
	client   *Client
	name     reponame.Name
	store    objstore.Store
	log      Log
	guard    Guard
	writerID uint64
	// proposedSlot is the last slot that this Writer tried to create. Only its record shows who won.
	proposedSlot atomic.Uint64
	// lastBatchSize is the number of decisions in the last applied record.
	lastBatchSize atomic.Int64
	// baseline is nil until ExpectUpload has started one.
	baseline atomic.Pointer[baselineListing]
	signs    pushSigns
	// uploadPermits admits maxConcurrentUploads small uploads.
	uploadPermits *semaphore.Weighted

	// mutex is acquired after the Log's.
	mutex          sync.Mutex
	pendingUploads map[repostate.UploadID]*pendingUpload
	// committer is nil unless a goroutine works for the stored uploads.
	committer *driver
}

// NewWriter returns the Writer of log. The caller passes each applied record to DeliverVerdicts, and skips none up to FindLastRequiredSlot.
func (c *Client) NewWriter(name reponame.Name, store objstore.Store, log Log, guard Guard) *Writer {
	return &Writer{
		client: c, name: name, store: store, log: log, guard: guard, writerID: c.process.DrawRandom(),
		pendingUploads: map[repostate.UploadID]*pendingUpload{},
		uploadPermits:  semaphore.NewWeighted(maxConcurrentUploads),
	}
}

// IsOwnSlot reports whether w wrote the slot with stamp.
func (w *Writer) IsOwnSlot(stamp repostate.Stamp) bool { return stamp.WriterID == w.writerID }

// GetProposedSlot returns the last slot that w tried to create.
func (w *Writer) GetProposedSlot() uint64 { return w.proposedSlot.Load() }

func (w *Writer) getState() *repostate.State {
	current, _ := w.log.WatchPosition()
	return current.State
}

// startCommitterLocked ensures that one goroutine works for the stored uploads.
func (w *Writer) startCommitterLocked() {
	if w.committer != nil {
		w.committer.events.endWait()
		return
	}
	driver := w.newDriver()
	w.committer = driver
	w.client.process.StartTask(func(ctx context.Context) { w.runCommitter(ctx, driver) })
}

// runCommitter runs the strategy's policy until no upload waits. Its first run may precede the end of the first upload.
func (w *Writer) runCommitter(ctx context.Context, driver *driver) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer driver.queue.setCharge(0)
	failureCount, failedSlot := 0, uint64(0)
	for isRequired := true; isRequired; isRequired = w.continueCommitting() {
		err := driver.runPolicy(ctx)
		if err == nil {
			continue
		}
		if slot := w.getState().Slot; slot != failedSlot {
			failureCount, failedSlot = 0, slot
		}
		failureCount++
		if failureCount >= maxFailureCount {
			w.failPendingUploads(err)
			failureCount = 0
		} else {
			ctxtime.Sleep(ctx, w.client.drawDuration(w.client.process.GetLatency().ToDuration(failureDelay)))
		}
	}
}

func (w *Writer) continueCommitting() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.listStoredLocked()) == 0 {
		w.committer = nil
	}
	return w.committer != nil
}

func (w *Writer) failPendingUploads(cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, pending := range w.listStoredLocked() {
		w.resolveLocked(pending, Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause))
	}
}
