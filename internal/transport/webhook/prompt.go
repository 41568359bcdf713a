package webhook

import (
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxPromptBytes bounds the messages that wait in memory. CatchUp posts those that do not fit.
	maxPromptBytes = 32 << 20
	// reservedPromptBytes is additional memory, which the messages of a repository with a recent timeout cannot fill.
	reservedPromptBytes = 4 << 20
	// receiptDelay lets the consecutive slots of a busy repository share a receipt.
	receiptDelay = time.Second
)

// attemptDelays holds the delay before each attempt of a slot's writer.
var attemptDelays = []time.Duration{0, 100 * time.Millisecond, time.Second, 5 * time.Second, 30 * time.Second, 2 * time.Minute}

// ObserveWonSlot starts the delivery of a slot that this process has written. It never blocks.
func (s *Service) ObserveWonSlot(openRepository func(reponame.Name) *repository.Repository, name reponame.Name, record *repostate.SlotRecord) {
	if !s.HasEndpoint() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waitContext.Err() == nil {
		s.tasks.Add(1)
		go s.deliverPromptly(openRepository, name, record) // A closure would retain record during the retries.
	}
}

func (s *Service) deliverPromptly(openRepository func(reponame.Name) *repository.Repository, name reponame.Name, record *repostate.SlotRecord) {
	defer s.tasks.Done()
	// A sweep delivers whatever the slot finally holds.
	if s.store.GetProfile().MayOverwrite && openRepository(name).Log.Verdicts.AwaitFinalSlot(s.taskContext, record.Slot, record.Stamp) != nil {
		return
	}
	if slot, posted := record.Slot, newMessage(name, record); posted == nil || s.postWithRetries(posted) {
		s.storeReceipt(name, slot)
	}
}

func (s *Service) postWithRetries(posted *message) (isDelivered bool) {
	memory := s.promptMemory
	if !memory.TryAcquire(posted.getSize()) {
		if memory = s.reservedMemory; s.timeouts.hasRecentTimeout(posted.repository) || !memory.TryAcquire(posted.getSize()) {
			return false
		}
	}
	defer memory.Release(posted.getSize())
	for _, delay := range attemptDelays {
		if delay > 0 && !ctxtime.Sleep(s.waitContext, delay) {
			break
		}
		if s.postAttempt(posted) == nil {
			return true
		}
	}
	return false
}

// postAttempt leaves half of the connections to the repositories without a recent timeout.
func (s *Service) postAttempt(posted *message) error {
	if s.timeouts.hasRecentTimeout(posted.repository) {
		if err := s.timedOutConnections.Acquire(s.taskContext, 1); err != nil {
			return err
		}
		defer s.timedOutConnections.Release(1)
	}
	return s.postMessage(s.taskContext, posted)
}

// storeReceipt joins the batch of name. The call that starts a batch stores it.
func (s *Service) storeReceipt(name reponame.Name, slot uint64) {
	s.mutex.Lock()
	batch, isStarted := s.unstored[name]
	if !isStarted {
		batch = &receipts{name: name}
		s.unstored[name] = batch
	}
	batch.addRange(slot, slot)
	s.mutex.Unlock()
	if isStarted {
		return
	}
	ctxtime.Sleep(s.waitContext, receiptDelay)
	s.mutex.Lock()
	delete(s.unstored, name)
	s.mutex.Unlock()
	_ = batch.storeRanges(s.taskContext, s.store) // A lost receipt costs a duplicate.
}
