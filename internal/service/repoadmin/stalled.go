package repoadmin

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// minStallDuration is the time between the arrival of a request and its first fresh state from which it counts as stalled.
	minStallDuration = time.Second
	// storeTimeUncertainty covers the whole seconds of the store's Date header and modification times.
	storeTimeUncertainty = 4 * time.Second
)

// WithArrivalTime returns a Service for one write, whose request arrived at arrivedAt.
func (s *Service) WithArrivalTime(arrivedAt time.Time) *Service {
	service := *s
	service.arrivedAt = arrivedAt
	return &service
}

// checkDelayedOperation takes the operation that creates, changes or deletes repo, and fails if that could undo a change during the request.
func (s *Service) checkDelayedOperation(ctx context.Context, repo observedRepository, operation *repostate.Operation) error {
	if err := s.checkCreatedBeforeArrival(ctx, repo); err != nil {
		return err
	}
	return repolog.MarkUnknownIfKeyed(s.checkRepetitionNotUndone(ctx, repo, operation), s.requestID)
}

// checkCreatedBeforeArrival rejects a stalled request if the last repository of the name was created during the stall. The
// request may have been repeated and undone by then. No observed slot can show that, because a stalled body may hold the name.
func (s *Service) checkCreatedBeforeArrival(ctx context.Context, repo observedRepository) error {
	if err := repo.Log.CheckNameNotReusedDuringPause(ctx, repo.state); err != nil {
		return repolog.MarkUnknownIfKeyed(err, s.requestID)
	}
	if !repo.isStalled || repo.state.CreatedSlot == 0 {
		return nil
	}
	minDelay, err := s.measureMinSlotDelay(ctx, repo, repo.state.CreatedSlot)
	switch {
	case err != nil:
		return err
	case repo.state.Exists() && minDelay > 0:
		return newRejection(repo.Name, repostate.NotFound, "repository was created or restored during the request")
	case repo.state.Exists(), minDelay < -storeTimeUncertainty:
		return nil
	}
	// The creation may follow the arrival. The rejection is true if the repository held the name at any instant after that.
	lastSlot := getLastOccupiedSlot(repo.state)
	if minDelay, err = s.measureMinSlotDelay(ctx, repo, lastSlot); err != nil {
		return err
	}
	record, err := repo.Log.ReadRecord(ctx, lastSlot)
	if err != nil {
		return err
	}
	// Within the uncertainty, the instances' clocks decide.
	if minDelay > 0 || s.measureWriterDelay(repo, record.Time) > minStallDuration {
		return newRejection(repo.Name, repostate.AlreadyExists, "another repository took the name during the request")
	}
	return nil
}

// measureWriterDelay returns the time from the arrival to the timestamp of a slot, which includes the skew of its writer.
func (s *Service) measureWriterDelay(repo observedRepository, timestamp repostate.Timestamp) time.Duration {
	return timestamp.ToTime().Sub(s.clock.ReadTime().Add(-time.Since(repo.arrivedAt)))
}

// measureMinSlotDelay returns a lower bound of the time from the arrival to slot. It uses the store's clock, so the skew of an instance does not matter.
func (s *Service) measureMinSlotDelay(ctx context.Context, repo observedRepository, slot uint64) (time.Duration, error) {
	key := keys.GetSlotKey(repo.Name, slot)
	modifiedAt, err := objstore.ReadModificationTime(ctx, s.store, key)
	if err != nil {
		return 0, fmt.Errorf("read the modification time of %s: %w", key, err)
	}
	return modifiedAt.Sub(s.clock.GetMaxStoreTime(repo.arrivedAt)), nil
}

// getLastOccupiedSlot returns the last slot in which the free name of state is known to have held a repository.
func getLastOccupiedSlot(state *repostate.State) uint64 {
	slot := max(state.CreatedSlot, state.FrozenSlot)
	for _, pin := range state.Pins {
		if pin.Holder == "" { // State.DeletedSlot may be the removal of a redirect, which places no pin.
			slot = max(slot, pin.Slot)
		}
	}
	return slot
}
