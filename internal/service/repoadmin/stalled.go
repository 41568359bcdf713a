package repoadmin

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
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

// checkCreatedBeforeArrival rejects a stalled request if the last repository of the name was created during the stall. The
// request may have been repeated and undone by then. No observed slot can show that, because a stalled body may hold the name.
func (s *Service) checkCreatedBeforeArrival(ctx context.Context, repo observedRepository) error {
	if !repo.isStalled || repo.state.CreatedSlot == 0 {
		return nil
	}
	key := keys.GetSlotKey(repo.Name, repo.state.CreatedSlot)
	modifiedAt, err := s.readModificationTime(ctx, key)
	if err != nil {
		return fmt.Errorf("read the modification time of %s: %w", key, err)
	}
	// Both times are from the store's clock, so the skew of an instance does not matter.
	minCreationDelay := modifiedAt.Sub(s.clock.GetMaxStoreTime(repo.arrivedAt))
	switch {
	case repo.state.Exists() && minCreationDelay > 0:
		return newRejection(repo.Name, repostate.NotFound, "repository was created or restored during the request")
	case repo.state.Exists(), minCreationDelay < -storeTimeUncertainty:
		return nil
	}
	// Within the uncertainty, the instances' clocks decide.
	arrivalTime := s.clock.ReadTime().Add(-time.Since(repo.arrivedAt))
	if minCreationDelay > 0 || repo.state.CreatedAt.ToTime().Sub(arrivalTime) > minStallDuration {
		return newRejection(repo.Name, repostate.AlreadyExists, "another repository took the name during the request")
	}
	return nil
}

// readModificationTime follows the page tokens, since a page may be empty.
func (s *Service) readModificationTime(ctx context.Context, key string) (time.Time, error) {
	for info, err := range objstore.ListAll(ctx, s.store, objstore.ListQuery{Prefix: key, MaxKeys: 1}) {
		return info.ModifiedAt, err
	}
	return time.Time{}, objstore.ErrUnavailable
}
