package objstore

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// A window settles where the share of throttled requests is 1/(8*size).
const (
	initialWindowSize = 32
	windowDecrease    = 3.0 / 4
	windowIncrease    = 1.0 / 32
	// fastWindowIncrease applies once a window exceeds the last throttled size by
	// fastIncreaseMargin, or has not shrunk for fastIncreaseDelay. Either shows that other
	// instances have released their share of the rate, or that this one has too small a share.
	fastWindowIncrease = 1.0 / 4
	fastIncreaseMargin = 1
	fastIncreaseDelay  = time.Second
	// windowLifetime counts from the last throttled request.
	windowLifetime = 2 * time.Second
)

// throttleWindows limits the concurrent requests of priority Low under each prefix that
// the store is throttling, by additive increase and multiplicative decrease.
type throttleWindows struct {
	mutex    sync.Mutex
	byPrefix map[string]*throttleWindow
}

type throttleWindow struct {
	size        float64
	turns       *admission.Pool
	expiry      *time.Timer
	decreasedAt time.Time
	// throttledSize is the size before the last decrease.
	throttledSize float64
}

func (w *throttleWindow) resize(size float64) {
	w.size = max(size, 1)
	w.turns.SetCapacity(int64(w.size))
}

// getIncrease returns the growth of size per successful request.
func (w *throttleWindow) getIncrease() float64 {
	if w.size > w.throttledSize+fastIncreaseMargin || time.Since(w.decreasedAt) > fastIncreaseDelay {
		return fastWindowIncrease
	}
	return windowIncrease
}

// acquireTurn returns nil at once if prefix has no window.
func (t *throttleWindows) acquireTurn(ctx context.Context, prefix string) (*admission.Lease, error) {
	t.mutex.Lock()
	window := t.byPrefix[prefix]
	t.mutex.Unlock()
	if window == nil {
		return nil, nil
	}
	return window.turns.Acquire(ctx, 1)
}

func (t *throttleWindows) growWindow(prefix string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if window := t.byPrefix[prefix]; window != nil {
		window.resize(window.size + window.getIncrease())
	}
}

// shrinkWindow ignores a request that was sent before the last decrease.
func (t *throttleWindows) shrinkWindow(prefix string, sentAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	window := t.byPrefix[prefix]
	if window == nil {
		if t.byPrefix == nil {
			t.byPrefix = map[string]*throttleWindow{}
		}
		window = &throttleWindow{size: initialWindowSize, turns: admission.NewPool(admission.PoolOptions{})}
		window.expiry = time.AfterFunc(windowLifetime, func() { t.expireWindow(prefix) })
		t.byPrefix[prefix] = window
	}
	window.expiry.Reset(windowLifetime)
	if !sentAt.Before(window.decreasedAt) {
		window.throttledSize = window.size
		window.resize(window.size * windowDecrease)
		window.decreasedAt = time.Now()
	}
}

// expireWindow keeps a window in which requests wait, because they would all be sent at once.
func (t *throttleWindows) expireWindow(prefix string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if window := t.byPrefix[prefix]; window != nil && window.turns.GetUsage().WaitingCount > 0 {
		window.expiry.Reset(windowLifetime)
	} else {
		delete(t.byPrefix, prefix)
	}
}
