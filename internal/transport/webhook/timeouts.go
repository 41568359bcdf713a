package webhook

import (
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	// timeoutBackoff is the time after a timeout in which CatchUp posts nothing to a receiver that
	// never answers, which would otherwise take a sweep requestTimeout for each repository.
	timeoutBackoff = 2 * requestTimeout
	// minTimedOutCount is the number of different repositories whose messages must time out, without a success between them, before a backoff.
	minTimedOutCount = 64
)

// timeoutTracker tells a receiver that never answers from one that is slow for some messages. It is safe for concurrent use.
type timeoutTracker struct {
	mutex sync.Mutex
	// hasTimedOut holds up to minTimedOutCount names.
	hasTimedOut   map[reponame.Name]bool
	lastTimeoutAt time.Time
}

func (t *timeoutTracker) recordSuccess() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasTimedOut = nil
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
	t.lastTimeoutAt = time.Now()
}

func (t *timeoutTracker) isBackingOff() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.hasTimedOut) == minTimedOutCount && time.Since(t.lastTimeoutAt) <= timeoutBackoff
}
