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

// View reads the objects in the live packs of one state. If a pack has been
// deleted, it moves to a fresh state, whose packs hold the same objects. If a live pack
// is lost or damaged, it prefers the copies in other packs from then on.
//
// It is safe for concurrent use. It pins the data that it read last, so it
// should live no longer than one request.
type View struct {
	// OnUnreadablePreferredPack, unless nil, receives the key of the lost or damaged pack that ends the preference. Set it before the first read.
	OnUnreadablePreferredPack func(key string)

	cache   *Cache
	refresh RefreshFunc
	current atomic.Pointer[packreader.Reader]
	// maxUnchargedCacheBytes, unless 0, is the argument of LimitUnchargedCache.
	maxUnchargedCacheBytes int64
}

// OpenView does no I/O. If refresh is nil, a deleted pack is an error.
func (c *Cache) OpenView(state *repostate.State, refresh RefreshFunc) *View {
	return c.OpenPreferringView(state, refresh, packlist.Preference{})
}

// OpenPreferringView is OpenView for a view that searches preference first, until one of those packs is deleted or damaged.
func (c *Cache) OpenPreferringView(state *repostate.State, refresh RefreshFunc, preference packlist.Preference) *View {
	return Source{Packs: packlist.NewPreferring(state.Format, preference, c.orders.GetOrder(state.Packs, state.RoutingRuns, c.derived)), cache: c, refresh: refresh}.OpenView()
}

// Source identifies the packs of a View. It pins no data, so it may outlive a request.
type Source struct {
	Packs   *packlist.List
	cache   *Cache
	refresh RefreshFunc
	// onUnreadablePreferredPack is that of the View.
	onUnreadablePreferredPack func(key string)
}

// OpenView does no I/O.
func (s Source) OpenView() *View {
	view := &View{cache: s.cache, refresh: s.refresh, OnUnreadablePreferredPack: s.onUnreadablePreferredPack}
	view.current.Store(s.cache.newReader(s.Packs))
	return view
}

// NewSource returns a Source of packs, which s has read.
func (s *View) NewSource(packs *packlist.List) Source {
	return Source{Packs: packs, cache: s.cache, refresh: s.refresh, onUnreadablePreferredPack: s.OnUnreadablePreferredPack}
}

// GetReader returns the reader of the current packs. Use it inside Retry, which replaces it.
func (s *View) GetReader() *packreader.Reader { return s.current.Load() }

// LimitUnchargedCache is ContentReader.LimitUnchargedCache for the current reader and those that replace it. Call it before the first read.
func (s *View) LimitUnchargedCache(byteCount int64) {
	s.maxUnchargedCacheBytes = byteCount
	s.GetReader().Contents.LimitUnchargedCache(byteCount)
}

// GetResources returns the resources of the view's Cache.
func (s *View) GetResources() Resources { return s.cache.resources }

// GetFormat returns the repository's object format.
func (s *View) GetFormat() object.Format { return s.current.Load().Packs.Format }

// IsOptimized reports whether the first pack is optimized.
func (s *View) IsOptimized() bool {
	packs := s.current.Load().Packs
	return packs.CountPacks() > 0 && IsOptimized(packs.GetPack(0))
}

// Retry calls operation, and calls it again on a fresh state whenever it fails
// because a pack was deleted, is damaged or has no locations. Operation must create its object sets itself.
func (s *View) Retry(ctx context.Context, operation func() error) error {
	return s.retry(ctx, func(*packreader.Reader) error { return operation() })
}

func (s *View) retry(ctx context.Context, operation func(*packreader.Reader) error) error {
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

// ReplaceReader moves the view past used, on which an operation failed with cause.
func (s *View) ReplaceReader(ctx context.Context, used *packreader.Reader, cause error) error {
	if s.current.Load() != used {
		return nil
	}
	packs, err := s.findOtherPacks(ctx, used.Packs, cause)
	if err != nil {
		return err
	}
	replacement := s.cache.newReader(packs)
	if s.maxUnchargedCacheBytes > 0 {
		replacement.Contents.LimitUnchargedCache(s.maxUnchargedCacheBytes)
	}
	s.current.CompareAndSwap(used, replacement)
	return nil
}

// findOtherPacks returns the list on which to repeat an operation that failed on used, or else an error that may be cause.
func (s *View) findOtherPacks(ctx context.Context, used *packlist.List, cause error) (*packlist.List, error) {
	if detached, isDetached := errors.AsType[*packlist.DetachedError](cause); isDetached {
		return s.locateDetachedPacks(ctx, used, detached)
	}
	key, isUnreadable := FindUnreadablePack(cause)
	isLive := containsPack(used.Live, key)
	if isUnreadable && (containsPack(used.ListPreferred(), key) || !isLive && used.GetFirstLiveOrdinal() > len(used.ListPreferred())) {
		isLayer := slices.ContainsFunc(used.ListPreferred(), func(listed *repostate.Pack) bool { return listed.Key == key && listed.IsLayer() })
		if report := s.cache.options.OnUnreadableLayer; report != nil && isLayer {
			report(key)
		}
		if s.OnUnreadablePreferredPack != nil {
			s.OnUnreadablePreferredPack(key)
		}
		return used.Reopen(used.Format, used.Live, used.GetRuns(), nil), nil
	}
	if s.refresh == nil || !isUnreadable || !isLive {
		return nil, cause
	}
	unreadableKeys := used.UnreadableKeys
	if missing, isMissing := errors.AsType[*blockcache.MissingError](cause); isMissing {
		state, err := s.refresh(ctx)
		if err != nil {
			return nil, fmt.Errorf("find the replacement of pack %s: %w", key, err)
		}
		if isStillLive, err := s.isLive(ctx, state, key); err != nil {
			return nil, err
		} else if !isStillLive {
			return used.Reopen(state.Format, state.Packs, state.RoutingRuns, unreadableKeys), nil
		}
		cause = &blockcache.DamageError{Key: key, Description: fmt.Sprintf("live pack %s is not in the store", missing.DescribeKey())}
	}
	if slices.Contains(unreadableKeys, key) {
		return nil, cause
	}
	return used.Reopen(used.Format, used.Live, used.GetRuns(), append(slices.Clip(unreadableKeys), key)), nil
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

// NeedsOtherPack reports whether the read that failed with err may succeed after View.ReplaceReader.
func NeedsOtherPack(err error) bool {
	_, isUnreadable := FindUnreadablePack(err)
	_, isDetached := errors.AsType[*packlist.DetachedError](err)
	return isUnreadable || isDetached || errors.Is(err, ErrPackMissing)
}

func containsPack(packs []*repostate.Pack, key string) bool {
	return slices.ContainsFunc(packs, func(candidate *repostate.Pack) bool { return candidate.Key == key })
}

// RetryWithResult is View.Retry for an operation that takes the current reader and has a result.
func RetryWithResult[T any](ctx context.Context, s *View, operation func(*packreader.Reader) (T, error)) (result T, err error) {
	err = s.retry(ctx, func(current *packreader.Reader) error {
		result, err = operation(current)
		return err
	})
	return result, err
}

// runOne calls visit as a batch of one, so that its independent reads share round trips.
func (s *View) runOne(ctx context.Context, visit func(reader *packreader.Reader, access *blockcache.Access) error) error {
	return s.retry(ctx, func(reader *packreader.Reader) error {
		return reader.Blocks.RunBatch(ctx, 1, func(access *blockcache.Access, _ int) error { return visit(reader, access) })
	})
}
