package webhook

import (
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// receiptDelay lets the consecutive slots of a busy repository share a receipt.
const receiptDelay = time.Second

// attemptDelays holds the delay before each attempt of a slot's writer.
var attemptDelays = []time.Duration{0, 100 * time.Millisecond, time.Second, 5 * time.Second, 30 * time.Second, 2 * time.Minute}

// ObserveWonSlot starts the deliveries of a slot that this process has written. It never blocks.
func (s *Service) ObserveWonSlot(name reponame.Name, record *repostate.SlotRecord) {
	settings, isCached := s.options.Settings.GetCachedSettings(name.GetNamespace())
	mayHaveWebhook := s.options.TenantClient != nil && (settings.Webhook.URL != "" || !isCached)
	if s.options.Endpoint == nil && !mayHaveWebhook {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.options.Endpoint != nil && s.fleet.beginTaskLocked() {
		go s.fleet.deliverPromptly(name, record) // A closure would retain record during the retries.
	}
	if !mayHaveWebhook {
		return
	}
	if target := s.beginTenantTaskLocked(name.GetNamespace()); target != nil {
		go target.deliverPromptly(name, record)
	}
}

func (r *receiver) deliverPromptly(name reponame.Name, record *repostate.SlotRecord) {
	defer r.endTask()
	if _, err := r.loadEndpoint(r.taskContext); err != nil {
		return
	}
	// A sweep delivers whatever the slot finally holds.
	if r.store.GetProfile().MayOverwrite && r.options.OpenRepository(name).Log.Verdicts.AwaitFinalSlot(r.taskContext, record.Slot, record.Stamp) != nil {
		return
	}
	posted, err := loadMessage(name, record, logstore.NewRefFileReader(r.taskContext, r.store))
	if slot := record.Slot; err == nil && (posted == nil || r.postWithRetries(posted)) {
		r.storeReceipt(name, slot)
	}
}

func (r *receiver) postWithRetries(posted *message) (isDelivered bool) {
	release := r.reserveMemory(posted)
	if release == nil {
		return false
	}
	defer release()
	for _, delay := range attemptDelays {
		if delay > 0 && !ctxtime.Sleep(r.waitContext, delay) {
			break
		}
		if err := r.postAttempt(posted); err == nil || errors.Is(err, errNoEndpoint) {
			return err == nil
		}
	}
	return false
}

// reserveMemory returns nil if posted does not fit. A repository with a recent timeout gets no extra
// memory. A namespace also takes its extra memory from a pool that it shares with others in its condition.
func (r *receiver) reserveMemory(posted *message) (release func()) {
	size := posted.getSize()
	if r.promptMemory.TryAcquire(size) {
		return func() { r.promptMemory.Release(size) }
	}
	if r.timeouts.hasRecentTimeout(posted.repository) || !r.extraPromptMemory.TryAcquire(size) {
		return nil
	} else if r.namespace == "" {
		return func() { r.extraPromptMemory.Release(size) }
	}
	pool := r.healthyTenantMemory
	if r.isFailing.Load() {
		pool = r.failingTenantMemory
	}
	if !pool.TryAcquire(size) {
		r.extraPromptMemory.Release(size)
		return nil
	}
	return func() { r.extraPromptMemory.Release(size); pool.Release(size) }
}

// postAttempt leaves half of the connections to the repositories without a recent timeout.
func (r *receiver) postAttempt(posted *message) error {
	if r.timeouts.hasRecentTimeout(posted.repository) {
		if err := r.timedOutConnections.Acquire(r.taskContext, 1); err != nil {
			return err
		}
		defer r.timedOutConnections.Release(1)
	}
	return r.postMessage(r.taskContext, posted)
}

// storeReceipt joins the batch of name. The call that starts a batch stores it.
func (r *receiver) storeReceipt(name reponame.Name, slot uint64) {
	r.mutex.Lock()
	batch, isStarted := r.unstored[name]
	if !isStarted {
		batch = &receipts{name: name, stream: r.stream}
		r.unstored[name] = batch
	}
	batch.addRange(slot, slot)
	r.mutex.Unlock()
	if isStarted {
		return
	}
	ctxtime.Sleep(r.waitContext, receiptDelay)
	r.mutex.Lock()
	delete(r.unstored, name)
	r.mutex.Unlock()
	_ = batch.storeRanges(r.taskContext, r.store) // A lost receipt costs a duplicate.
}
