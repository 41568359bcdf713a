package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// periodicRaceInterval separates the races of a process that keeps creating objects. An idle one sends none.
	periodicRaceInterval = 10 * time.Minute
	// failedProbeLifetime is how long a failed probe fails every request. The next request then starts another.
	failedProbeLifetime = 5 * time.Second
)

// Guard stops a process from using a store that has ceased to enforce put-if-absent, as Ceph does once a bucket
// is versioned. On a suspicion it withholds every request and response until a Probe has passed. That includes
// reads, because a writer learns from a read that its Create took effect. The zero value is ready for Wrap.
// See journal/store-guard.md.
type Guard struct {
	probedStore Store
	conditions  *conditionChecker

	mutex sync.Mutex
	// blockingProbe is running or has failed. It is nil while the store is trusted.
	blockingProbe *guardProbe
	// isVersioningProbed is set if the last probe has passed with only versioned writes.
	isVersioningProbed bool
	lastRaceAt         time.Time
}

type guardProbe struct {
	hasUnversionedWrite bool
	// done is closed once err and endedAt are set.
	done    chan struct{}
	err     error
	endedAt time.Time
}

// Wrap returns a Store that g guards. store must not retry. Wrap must precede every other call.
func (g *Guard) Wrap(store Store) Store {
	g.probedStore, g.lastRaceAt = new(Retrier).Wrap(store), time.Now()
	g.conditions = &conditionChecker{store: new(Retrier).Wrap(WithHedging(store)), racedStore: g.probedStore, onOverwrite: g.startProbe}
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		if g.getBlockingProbe() == nil {
			if err := g.conditions.prepareRequest(ctx, request.Kind); err != nil {
				return Response{}, err
			}
		}
		if err := g.waitUntilTrusted(ctx); err != nil {
			return Response{}, err
		}
		if request.Kind == KindCreate {
			g.startRaceIfDue()
		}
		response, err := send(ctx)
		if err := g.waitUntilTrusted(ctx); err != nil {
			return Response{}, err
		}
		return response, err
	})
}

// ObserveWrite takes each successful write of the wrapped store, before that returns.
// isVersioned tells whether the store has assigned a version ID to the object.
func (g *Guard) ObserveWrite(isVersioned bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.blockingProbe != nil && !isVersioned:
		g.blockingProbe.hasUnversionedWrite = true
	case g.blockingProbe == nil && isVersioned && !g.isVersioningProbed:
		g.startProbeLocked()
	}
}

func (g *Guard) waitUntilTrusted(ctx context.Context) error {
	probe := g.getBlockingProbe()
	if probe == nil {
		return nil
	}
	select {
	case <-probe.done:
		return probe.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Guard) getBlockingProbe() *guardProbe {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if probe := g.blockingProbe; probe != nil && probe.err != nil && time.Since(probe.endedAt) > failedProbeLifetime {
		g.startProbeLocked()
	}
	return g.blockingProbe
}

// startProbeLocked starts a probe that outlives the request that caused it. The retry period bounds it.
func (g *Guard) startProbeLocked() {
	probe := &guardProbe{done: make(chan struct{})}
	g.blockingProbe = probe
	go func() {
		defer close(probe.done)
		err := Probe(context.Background(), g.probedStore)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if probe.endedAt = time.Now(); err != nil {
			probe.err = fmt.Errorf("%w until it passes the probe (if the bucket is versioned, suspend that): %w", ErrUnavailable, err)
			return
		}
		g.blockingProbe, g.isVersioningProbed = nil, !probe.hasUnversionedWrite
	}()
}

// startRaceIfDue races a few writes of one key in the background, which detects a change that no response announces.
func (g *Guard) startRaceIfDue() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.lastRaceAt) < periodicRaceInterval {
		return
	}
	g.lastRaceAt = time.Now()
	go func() {
		if err := checkRaces(context.Background(), g.probedStore, 1); errors.Is(err, ErrUnsuitable) {
			g.startProbe()
		}
	}()
}

// startProbe does nothing if a probe is running or has failed.
func (g *Guard) startProbe() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.blockingProbe == nil {
		g.startProbeLocked()
	}
}
