package webhook

import (
	"cmp"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	// timeoutBackoff is the time after a timeout in which CatchUp waits for no answer of a receiver that
	// never answers, which would otherwise take a sweep requestTimeout for each repository.
	timeoutBackoff = 2 * requestTimeout
	// minTimedOutCount is the number of different repositories whose messages must time out, without a success between them, before a backoff.
	minTimedOutCount = 64
	// maxProbeCount bounds the messages in flight that sweeps post during a backoff.
	maxProbeCount = 64
	// minProbeDelay is the least time after the timeout of a repository in which a backoff leaves the probes to the others.
	minProbeDelay = time.Hour
	// recentTimeoutAge covers the longest delay between two attempts of one message.
	recentTimeoutAge = 3 * time.Minute
	// maxHistoryCount bounds the repositories whose timeouts are remembered.
	maxHistoryCount = 1 << 15
)

// timeoutTracker tells a receiver that never answers from one that is slow for some messages. It is safe for concurrent use.
type timeoutTracker struct {
	mutex sync.Mutex
	// hasTimedOut holds up to minTimedOutCount names.
	hasTimedOut   map[reponame.Name]bool
	lastTimeoutAt time.Time
	histories     map[reponame.Name]timeoutHistory
	isProbed      map[reponame.Name]bool
}

// timeoutHistory holds the timeouts of one repository. firstAt is the first after its last success, or zero.
type timeoutHistory struct{ firstAt, lastAt time.Time }

func newTimeoutTracker() *timeoutTracker {
	return &timeoutTracker{histories: map[reponame.Name]timeoutHistory{}, isProbed: map[reponame.Name]bool{}}
}

func (t *timeoutTracker) recordSuccess(name reponame.Name) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasTimedOut = nil
	if lastAt := t.histories[name].lastAt; time.Since(lastAt) < recentTimeoutAge {
		t.histories[name] = timeoutHistory{lastAt: lastAt}
	} else {
		delete(t.histories, name)
	}
}

func (t *timeoutTracker) recordTimeout(name reponame.Name) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasTimedOut == nil {
		t.hasTimedOut = map[reponame.Name]bool{}
	}
	if len(t.hasTimedOut) < minTimedOutCount {
		t.hasTimedOut[name] = true
	}
	if len(t.histories) >= maxHistoryCount {
		clear(t.histories)
	}
	t.lastTimeoutAt = time.Now()
	t.histories[name] = timeoutHistory{firstAt: cmp.Or(t.histories[name].firstAt, t.lastTimeoutAt), lastAt: t.lastTimeoutAt}
}

func (t *timeoutTracker) hasRecentTimeout(name reponame.Name) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.histories[name].lastAt) < recentTimeoutAge
}

// claimProbe reports whether name may have a probe, which releaseProbe ends. The delay of a repository
// doubles with each timeout, so that the probes of successive sweeps reach every other one.
func (t *timeoutTracker) claimProbe(name reponame.Name) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := t.histories[name]
	isDelayed := !history.firstAt.IsZero() && time.Since(history.lastAt) < max(history.lastAt.Sub(history.firstAt), minProbeDelay)
	if isDelayed || t.isProbed[name] || len(t.isProbed) == maxProbeCount {
		return false
	}
	t.isProbed[name] = true
	return true
}

func (t *timeoutTracker) releaseProbe(name reponame.Name) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.isProbed, name)
}

func (t *timeoutTracker) isBackingOff() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.hasTimedOut) == minTimedOutCount && time.Since(t.lastTimeoutAt) <= timeoutBackoff
}
