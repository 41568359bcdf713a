// Package connpool keeps idle connections for reuse. No goroutine watches a
// connection, so that a request and its response run on the caller's alone.
package connpool

import (
	"slices"
	"sync"
	"time"
)

// MaxIdleTime is below the 20 s after which S3 closes an idle connection.
const MaxIdleTime = 15 * time.Second

// Connection is what a Pool holds.
type Connection interface {
	// IsReusable reports whether the peer has neither closed the idle connection nor written to it.
	IsReusable() bool
	Close()
}

// Pool holds idle connections to one address, each for at most MaxIdleTime. The zero value is empty.
type Pool[C Connection] struct {
	mutex sync.Mutex
	// idle is ordered oldest first.
	idle []idleConnection[C]
	// expiryTimer is nil or runs. It runs whenever idle is not empty.
	expiryTimer *time.Timer
}

type idleConnection[C Connection] struct {
	connection C
	expiresAt  time.Time
}

// TakeConnection removes the most recently added connection that is reusable.
func (p *Pool[C]) TakeConnection() (connection C, isFound bool) {
	for {
		if connection, isFound = p.takeNewest(); !isFound || connection.IsReusable() {
			return connection, isFound
		}
		connection.Close()
	}
}

// AddConnection keeps connection for a later TakeConnection.
func (p *Pool[C]) AddConnection(connection C) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, idleConnection[C]{connection, time.Now().Add(MaxIdleTime)})
	if p.expiryTimer == nil {
		p.expiryTimer = time.AfterFunc(MaxIdleTime, p.closeExpired)
	}
}

func (p *Pool[C]) takeNewest() (connection C, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return connection, false
	}
	connection = p.idle[last].connection
	p.idle = slices.Delete(p.idle, last, last+1)
	return connection, true
}

func (p *Pool[C]) closeExpired() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closeExpiredLocked(time.Now()); len(p.idle) == 0 {
		p.expiryTimer = nil
	} else {
		p.expiryTimer.Reset(time.Until(p.idle[0].expiresAt))
	}
}

func (p *Pool[C]) closeExpiredLocked(now time.Time) {
	expiredCount := 0
	for ; expiredCount < len(p.idle) && !p.idle[expiredCount].expiresAt.After(now); expiredCount++ {
		p.idle[expiredCount].connection.Close()
	}
	p.idle = slices.Delete(p.idle, 0, expiredCount)
}
