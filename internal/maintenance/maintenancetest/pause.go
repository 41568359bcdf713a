package maintenancetest

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
)

// Pause stops all store requests of an instance from a chosen one on, as SIGSTOP would.
type Pause struct {
	// Reached is closed when the instance has stopped.
	Reached chan struct{}
	resumed chan struct{}
	matches func(objstore.Request) bool
}

// Resume lets the instance continue.
func (p *Pause) Resume() { close(p.resumed) }

// PauseBefore stops the instance just before the first request that matches.
func (i *Instance) PauseBefore(matches func(objstore.Request) bool) *Pause {
	i.pauser.mutex.Lock()
	defer i.pauser.mutex.Unlock()
	i.pauser.pause = &Pause{Reached: make(chan struct{}), resumed: make(chan struct{}), matches: matches}
	return i.pauser.pause
}

// PauseAfterRequests stops the instance once it has sent requestCount more requests.
func (i *Instance) PauseAfterRequests(requestCount int) *Pause {
	return i.PauseBefore(func(objstore.Request) bool {
		requestCount--
		return requestCount < 0
	})
}

type pauser struct {
	mutex sync.Mutex
	pause *Pause
}

func (p *pauser) interceptRequest(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
	if pause := p.findPause(request); pause != nil {
		select {
		case <-pause.resumed:
		case <-ctx.Done():
			return objstore.Response{}, ctx.Err()
		}
	}
	return send(ctx)
}

// findPause returns the pause that request must wait for, or nil.
func (p *pauser) findPause(request objstore.Request) *Pause {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pause != nil && p.pause.matches != nil {
		if !p.pause.matches(request) {
			return nil
		}
		p.pause.matches = nil
		close(p.pause.Reached)
	}
	return p.pause
}
