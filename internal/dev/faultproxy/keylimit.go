package faultproxy

import (
	"maps"
	"sync"
	"time"
)

// keyLimiter enforces Faults.MinKeyWriteInterval. The zero value is ready to use.
type keyLimiter struct {
	mutex     sync.Mutex
	writtenAt map[string]time.Time
	prunedAt  time.Time
}

func (l *keyLimiter) allowWrite(key string, minInterval time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.prunedAt) > minInterval {
		maps.DeleteFunc(l.writtenAt, func(_ string, writtenAt time.Time) bool { return now.Sub(writtenAt) >= minInterval })
		l.prunedAt = now
	}
	if now.Sub(l.writtenAt[key]) < minInterval {
		return false
	}
	if l.writtenAt == nil {
		l.writtenAt = map[string]time.Time{}
	}
	l.writtenAt[key] = now
	return true
}
