package odb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// errViewReplaced reports that object sets from before and after a refresh were combined.
var errViewReplaced = fmt.Errorf("%w: the live packs changed during the operation", ErrPackMissing)

// RefreshFunc returns a state that is at least as new as the call.
type RefreshFunc = func(context.Context) (*repostate.State, error)

// Snapshot reads the objects in the live packs of one state. If a pack has been
// deleted, it moves to a fresh state, whose packs hold the same objects.
//
// It is safe for concurrent use. It pins the data that it read last, so it
// should live no longer than one request.
type Snapshot struct {
	cache   *Cache
	refresh RefreshFunc
	current atomic.Pointer[view]
}

// OpenSnapshot does no I/O. If refresh is nil, a deleted pack is an error.
func (c *Cache) OpenSnapshot(state *repostate.State, refresh RefreshFunc) *Snapshot {
	return c.newSnapshot(c.newView(newPackList(state.Format, state.Packs)), refresh)
}

func (c *Cache) newSnapshot(initial *view, refresh RefreshFunc) *Snapshot {
	snapshot := &Snapshot{cache: c, refresh: refresh}
	snapshot.current.Store(initial)
	return snapshot
}

// GetFormat returns the repository's object format.
func (s *Snapshot) GetFormat() object.Format { return s.current.Load().packs.format }

// IsOptimized reports whether the first pack is optimized.
func (s *Snapshot) IsOptimized() bool {
	ordered := s.current.Load().packs.ordered
	return len(ordered) > 0 && IsOptimized(ordered[0])
}

// Retry calls operation, and calls it again on a fresh state whenever it fails
// because a pack was deleted. Operation must create its object sets itself.
func (s *Snapshot) Retry(ctx context.Context, operation func() error) error {
	return s.retry(ctx, func(*view) error { return operation() })
}

func (s *Snapshot) retry(ctx context.Context, operation func(*view) error) error {
	for {
		used := s.current.Load()
		err := operation(used)
		if err == nil || !errors.Is(err, ErrPackMissing) {
			return err
		}
		if err := s.replaceView(ctx, used, err); err != nil {
			return err
		}
	}
}

// replaceView moves the snapshot past used, on which an operation failed with cause.
func (s *Snapshot) replaceView(ctx context.Context, used *view, cause error) error {
	if s.current.Load() != used {
		return nil
	}
	var missing *blockcache.MissingError
	if s.refresh == nil || !errors.As(cause, &missing) || !containsPack(used.packs.ordered, missing.Key) {
		return cause
	}
	state, err := s.refresh(ctx)
	if err != nil {
		return fmt.Errorf("find the replacement of pack %s: %w", missing.Key, err)
	}
	if containsPack(state.Packs, missing.Key) {
		return fmt.Errorf("%w: live pack %s is not in the store", ErrDamaged, missing.Key)
	}
	s.current.CompareAndSwap(used, s.cache.newView(newPackList(state.Format, state.Packs)))
	return nil
}

func containsPack(packs []*repostate.Pack, key string) bool {
	return slices.ContainsFunc(packs, func(candidate *repostate.Pack) bool { return candidate.Key == key })
}

// retryWithResult is Snapshot.retry for an operation that has a result.
func retryWithResult[T any](ctx context.Context, s *Snapshot, operation func(*view) (T, error)) (result T, err error) {
	err = s.retry(ctx, func(current *view) error {
		result, err = operation(current)
		return err
	})
	return result, err
}

// runOne calls visit as a batch of one, so that its independent reads share round trips.
func (s *Snapshot) runOne(ctx context.Context, visit func(v *view, access *blockcache.Access) error) error {
	return s.retry(ctx, func(v *view) error {
		return v.reader.RunBatch(ctx, 1, func(access *blockcache.Access, _ int) error { return visit(v, access) })
	})
}
