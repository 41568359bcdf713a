package faultproxy

import (
	"strings"
	"sync"
	"time"
)

const (
	maxReadsPerSecond  = 5500
	maxWritesPerSecond = 3500
	// prefixSegmentCount makes each of a repository's top-level directories,
	// such as log/NAMESPACE/NAME/, one partition of the bucket.
	prefixSegmentCount = 3
	// maxBurst is the period whose quota a prefix may use at once.
	maxBurst = time.Second
)

// prefixLimiter enforces S3's request rates per prefix with the generic cell
// rate algorithm, which needs no state for a prefix that is idle.
type prefixLimiter struct {
	mutex sync.Mutex
	// busyUntil holds when each quota will have paid for its admitted requests.
	busyUntil map[quota]time.Time
	prunedAt  time.Time
	// unreported holds the admitted requests that takeUsage has not returned yet.
	unreported map[quota]time.Duration
}

func newPrefixLimiter() *prefixLimiter {
	return &prefixLimiter{busyUntil: map[quota]time.Time{}, unreported: map[quota]time.Duration{}}
}

type quota struct {
	Prefix  string
	IsWrite bool
}

// chargeRequest charges each key of request to its quota, and sets request.throttledKeys.
func (l *prefixLimiter) chargeRequest(request *storeRequest, isBucketWide bool) Fault {
	keys := []string{request.key}
	if request.kind == kindDelete && request.key == "" {
		keys = parseDeletedKeys(request.body)
	}
	for _, key := range keys {
		charged := quota{IsWrite: request.isWrite()}
		if !isBucketWide {
			charged.Prefix = getPrefix(key)
		}
		if !l.allowRequest(charged) {
			request.throttledKeys = append(request.throttledKeys, key)
		}
	}
	switch len(request.throttledKeys) {
	case 0:
		return FaultNone
	case len(keys):
		return FaultThrottle
	default:
		return FaultKeyThrottle
	}
}

func (l *prefixLimiter) allowRequest(key quota) bool {
	interval := time.Second / maxReadsPerSecond
	if key.IsWrite {
		interval = time.Second / maxWritesPerSecond
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.prunedAt) > maxBurst {
		l.pruneIdleQuotas(now)
	}
	backlog := l.getBacklog(key, now) + interval
	if backlog > maxBurst {
		return false
	}
	l.busyUntil[key] = now.Add(backlog)
	l.unreported[key] += interval
	return true
}

func (l *prefixLimiter) getBacklog(key quota, now time.Time) time.Duration {
	return max(l.busyUntil[key].Sub(now), 0)
}

func (l *prefixLimiter) pruneIdleQuotas(now time.Time) {
	busy := make(map[quota]time.Time)
	for key, until := range l.busyUntil {
		if until.After(now) {
			busy[key] = until
		}
	}
	l.busyUntil, l.prunedAt = busy, now
}

func getPrefix(key string) string {
	length := 0
	for range prefixSegmentCount {
		length += strings.IndexByte(key[length:], '/') + 1
	}
	return key[:length]
}
