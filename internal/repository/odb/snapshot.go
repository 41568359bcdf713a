package odb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RefreshFunc returns a state that is at least as new as the call.
type RefreshFunc = func(context.Context) (*repostate.State, error)

// Snapshot reads the objects in the live packs of one state. If a pack has been
// deleted, it moves to a fresh state, whose packs hold the same objects. If a live pack
// is lost or damaged, it prefers the copies in other packs from then on.
//
// It is safe for concurrent use. It pins the data that it read last, so it
// should live no longer than one request.
type Snapshot struct {
	cache   *Cache
	refresh RefreshFunc
	current atomic.Pointer[packreader.Reader]
}

// OpenSnapshot does no I/O. If refresh is nil, a deleted pack is an error. For preferred, see packlist.NewPreferring.
func (c *Cache) OpenSnapshot(state *repostate.State, refresh RefreshFunc, preferred ...*repostate.Pack) *Snapshot {
	return Source{Packs: packlist.NewPreferring(state.Format, preferred, c.orders.GetOrder(state.Packs), c.derived), cache: c, refresh: refresh}.OpenSnapshot()
}

// Source identifies the packs of a Snapshot. It pins no data, so it may outlive a request.
type Source struct {
	Packs   *packlist.List
	cache   *Cache
	refresh RefreshFunc
}

// OpenSnapshot does no I/O.
func (s Source) OpenSnapshot() *Snapshot {
	snapshot := &Snapshot{cache: s.cache, refresh: s.refresh}
	snapshot.current.Store(s.cache.newReader(s.Packs))
	return snapshot
}

// NewSource returns a Source of packs, which s has read.
func (s *Snapshot) NewSource(packs *packlist.List) Source {
	return Source{Packs: packs, cache: s.cache, refresh: s.refresh}
}

// GetReader returns the reader of the current packs. Use it inside Retry, which replaces it.
func (s *Snapshot) GetReader() *packreader.Reader { return s.current.Load() }

// GetResources returns the resources of the snapshot's Cache.
func (s *Snapshot) GetResources() Resources { return s.cache.resources }

// GetFormat returns the repository's object format.
func (s *Snapshot) GetFormat() object.Format { return s.current.Load().Packs.Format }

// IsOptimized reports whether the first pack is optimized.
func (s *Snapshot) IsOptimized() bool {
	ordered := s.current.Load().Packs.Ordered
	return len(ordered) > 0 && IsOptimized(ordered[0])
}

// Retry calls operation, and calls it again on a fresh state whenever it fails
// because a pack was deleted or is damaged. Operation must create its object sets itself.
func (s *Snapshot) Retry(ctx context.Context, operation func() error) error {
	return s.retry(ctx, func(*packreader.Reader) error { return operation() })
}

func (s *Snapshot) retry(ctx context.Context, operation func(*packreader.Reader) error) error {
	for {
		used := s.current.Load()
		err := operation(used)
		if err == nil || !NeedsOtherPack(err) {
			return err
		}
		if err := s.ReplaceReader(ctx, used, err); err != nil {
			return err
		}
	}
}

// ReplaceReader moves the snapshot past used, on which an operation failed with cause.
func (s *Snapshot) ReplaceReader(ctx context.Context, used *packreader.Reader, cause error) error {
	if s.current.Load() != used {
		return nil
	}
	key, isUnreadable := FindUnreadablePack(cause)
	if isUnreadable && containsPack(used.Packs.ListPreferred(), key) {
		isLayer := slices.ContainsFunc(used.Packs.ListPreferred(), func(listed *repostate.Pack) bool { return listed.Key == key && listed.IsLayer() })
		if report := s.cache.options.OnUnreadableLayer; report != nil && isLayer {
			report(key)
		}
		s.current.CompareAndSwap(used, s.cache.newReader(packlist.New(used.Packs.Format, used.Packs.Live)))
		return nil
	}
	if s.refresh == nil || !isUnreadable || !containsPack(used.Packs.Ordered, key) {
		return cause
	}
	unreadableKeys := used.Packs.UnreadableKeys
	if errors.Is(cause, ErrPackMissing) {
		state, err := s.refresh(ctx)
		if err != nil {
			return fmt.Errorf("find the replacement of pack %s: %w", key, err)
		}
		if !containsPack(state.Packs, key) {
			s.current.CompareAndSwap(used, s.cache.newReader(packlist.New(state.Format, state.Packs, unreadableKeys...)))
			return nil
		}
		cause = &blockcache.DamageError{Key: key, Description: fmt.Sprintf("live pack %s is not in the store", key)}
	}
	if slices.Contains(unreadableKeys, key) {
		return cause
	}
	s.current.CompareAndSwap(used, s.cache.newReader(packlist.New(used.Packs.Format, used.Packs.Live, append(slices.Clip(unreadableKeys), key)...)))
	return nil
}

// FindUnreadablePack returns the key of the pack that err reports as missing, truncated or corrupted.
func FindUnreadablePack(err error) (key string, isFound bool) {
	if missing, isMissing := errors.AsType[*blockcache.MissingError](err); isMissing {
		return missing.Key, true
	}
	if damaged, isDamaged := errors.AsType[*blockcache.DamageError](err); isDamaged {
		return damaged.Key, true
	}
	return "", false
}

// NeedsOtherPack reports whether the read that failed with err may succeed after Snapshot.ReplaceReader.
func NeedsOtherPack(err error) bool {
	_, isUnreadable := FindUnreadablePack(err)
	return isUnreadable || errors.Is(err, ErrPackMissing)
}

func containsPack(packs []*repostate.Pack, key string) bool {
	return slices.ContainsFunc(packs, func(candidate *repostate.Pack) bool { return candidate.Key == key })
}

// RetryWithResult is Snapshot.Retry for an operation that takes the current reader and has a result.
func RetryWithResult[T any](ctx context.Context, s *Snapshot, operation func(*packreader.Reader) (T, error)) (result T, err error) {
	err = s.retry(ctx, func(current *packreader.Reader) error {
		result, err = operation(current)
		return err
	})
	return result, err
}

// runOne calls visit as a batch of one, so that its independent reads share round trips.
func (s *Snapshot) runOne(ctx context.Context, visit func(reader *packreader.Reader, access *blockcache.Access) error) error {
	return s.retry(ctx, func(reader *packreader.Reader) error {
		return reader.Blocks.RunBatch(ctx, 1, func(access *blockcache.Access, _ int) error { return visit(reader, access) })
	})
}
