package protocol

import (
	"sync"
	"time"
)

// DefaultKeepaliveInterval is under half of the shortest known idle timeout, the 5 s of Node's default HTTP agent.
const DefaultKeepaliveInterval = 2 * time.Second

// StartKeepalive calls send, usually SidebandWriter.WriteKeepalive, at every
// interval until it fails or stop is called. No call of send is in progress or
// starts once stop has returned. It costs one timer and no goroutine.
func StartKeepalive(interval time.Duration, send func() error) (stop func()) {
	var (
		mutex   sync.Mutex
		timer   *time.Timer
		stopped bool
	)
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !stopped && send() == nil {
			timer.Reset(interval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		stopped = true
		timer.Stop()
	}
}
