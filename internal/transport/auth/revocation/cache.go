package revocation

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
)

const (
	// MaxAge bounds the age of a list that allows a request, and so the delay of a revocation.
	MaxAge = 9 * time.Second
	// refreshAge is the age from which a request starts a refresh without waiting for it.
	refreshAge = 6 * time.Second
)

// Cache is an instance's copy of the list. Only requests refresh it, so an idle
// instance sends nothing to the store. It is safe for concurrent use.
type Cache struct {
	store     objstore.Store
	current   atomic.Pointer[snapshot]
	refreshes singleflight.Group
	// writer keeps the calls of AddEntry from racing for each revision.
	writer *semaphore.Weighted
	// settingsWriter is acquired before writer, so that a revocation waits for at most one change of settings.
	settingsWriter *semaphore.Weighted
}

// snapshot is a list that has every entry that was stored before readAt.
type snapshot struct {
	list   List
	readAt time.Time
}

// getAge uses both clocks: the monotonic one stops while the machine is suspended, and the wall clock can be set back.
func (s *snapshot) getAge(now time.Time) time.Duration {
	return max(now.Sub(s.readAt), now.Round(0).Sub(s.readAt))
}

// NewCache returns an empty Cache. It sends no request.
func NewCache(store objstore.Store) *Cache {
	cache := &Cache{store: store, writer: semaphore.NewWeighted(1), settingsWriter: semaphore.NewWeighted(1)}
	cache.current.Store(&snapshot{})
	return cache
}

// Prefetch starts a refresh if one is due. It returns the cached list if that is
// within MaxAge, and otherwise an empty one.
func (c *Cache) Prefetch() (list List, isRecent bool) {
	current := c.current.Load()
	age := current.getAge(time.Now())
	if age >= refreshAge {
		c.startRefresh()
	}
	if age > MaxAge {
		return List{}, false
	}
	return current.list, true
}

// LoadRecentList returns a list that has every entry that was stored MaxAge before the call.
func (c *Cache) LoadRecentList(ctx context.Context) (List, error) {
	calledAt := time.Now()
	if list, isRecent := c.Prefetch(); isRecent {
		return list, nil
	}
	defer trace.StartWait(ctx, trace.PhaseSync)()
	// The first refresh may have been sent before a pause of the process.
	for c.current.Load().getAge(calledAt) > MaxAge {
		select {
		case result := <-c.startRefresh():
			if result.Err != nil {
				return List{}, result.Err
			}
		case <-ctx.Done():
			return List{}, ctx.Err()
		}
	}
	return c.current.Load().list, nil
}

// AddEntryOnce stores a revision in which target has entry, and waits for a refresh that follows it.
// A copy of the request with requestID, unless that is 0, changes no entry, and returns that of the first.
func (c *Cache) AddEntryOnce(ctx context.Context, requestID uint64, target Target, entry Entry) (Entry, error) {
	entry, err := c.storeEntry(ctx, requestID, target, entry)
	if err != nil {
		return entry, err
	}
	_ = c.awaitLaterRefresh(ctx) // If it fails, the entry still applies within MaxAge.
	return entry, nil
}

// awaitLaterRefresh waits for a refresh that starts after the call.
func (c *Cache) awaitLaterRefresh(ctx context.Context) (err error) {
	for range 2 { // The first refresh may have been sent earlier.
		select {
		case result := <-c.startRefresh():
			err = result.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (c *Cache) storeEntry(ctx context.Context, requestID uint64, target Target, entry Entry) (Entry, error) {
	if err := c.writer.Acquire(ctx, 1); err != nil {
		return entry, err
	}
	defer c.writer.Release(1)
	return addEntryOnce(ctx, c.store, requestID, target, entry)
}

// startRefresh starts or joins a refresh. It outlives the request that needs it;
// the store's retry period bounds it.
func (c *Cache) startRefresh() <-chan singleflight.Result {
	return c.refreshes.DoChan("", func() (any, error) {
		readAt := time.Now()
		list, err := c.readCurrentList(context.Background())
		if err == nil {
			c.current.Store(&snapshot{list: list, readAt: readAt})
		}
		return nil, err
	})
}

func (c *Cache) readCurrentList(ctx context.Context) (List, error) {
	if current := c.current.Load(); !current.readAt.IsZero() {
		return refreshList(ctx, c.store, current.list)
	}
	return readList(ctx, c.store)
}
