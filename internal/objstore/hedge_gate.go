package objstore

import (
	"sync"
	"time"
)

// hedgeGate stops the hedges of an instance while the store is slow for every
// request. A copy then waits in the same queue, and delays the recovery.
type hedgeGate struct {
	mutex sync.Mutex
	// hedgeCount counts the hedges since the last answer that arrived within the hedge delay.
	hedgeCount int
	// minLatency is that of the fastest answer since the last hedge. It is valid if hasAnswer.
	minLatency time.Duration
	hasAnswer  bool
}

func (g *hedgeGate) recordLatency(latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasAnswer || latency < g.minLatency {
		g.minLatency, g.hasAnswer = latency, true
	}
}

// admitHedge allows maxHedgeCount hedges after each answer that took at most delay.
func (g *hedgeGate) admitHedge(delay time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hasAnswer && g.minLatency <= delay {
		g.hedgeCount = 0
	}
	if g.hedgeCount == maxHedgeCount {
		return false
	}
	g.hedgeCount, g.hasAnswer = g.hedgeCount+1, false
	return true
}
