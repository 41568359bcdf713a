package connpool

import (
	"context"
	"sync"
	"time"
)

const (
	// maxConcurrentDials keeps the handshakes of a burst from slowing the responses that would free connections.
	maxConcurrentDials = 32
	// maxCountedDialTime keeps dials whose packets are lost from delaying those after the network has recovered.
	maxCountedDialTime = 250 * time.Millisecond
)

// Dialer is a Pool that opens connections on demand.
type Dialer[C Connection] struct {
	dial        func() (C, error)
	idle        Pool[C]
	dialPermits chan struct{}
	// released passes a connection to the caller of AcquireConnection that has waited longest.
	released chan C
}

// NewDialer returns a Dialer without connections. dial must have a timeout.
func NewDialer[C Connection](dial func() (C, error)) *Dialer[C] {
	return &Dialer[C]{dial: dial, dialPermits: make(chan struct{}, maxConcurrentDials), released: make(chan C)}
}

// AcquireConnection returns an idle connection, or else a new or a released one, whichever is available first.
func (d *Dialer[C]) AcquireConnection(ctx context.Context) (none C, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if connection, isFound := d.idle.TakeConnection(); isFound {
		return connection, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialed, failed := make(chan C), make(chan error, 1)
	for permits := d.dialPermits; ; {
		select {
		case permits <- struct{}{}:
			permits = nil
			go d.runDial(ctx, dialed, failed)
		case connection := <-dialed:
			return connection, nil
		case connection := <-d.released:
			if connection.IsReusable() {
				return connection, nil
			}
			connection.Close()
		case err := <-failed:
			return none, err
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// runDial releases the new connection if ctx has ended.
func (d *Dialer[C]) runDial(ctx context.Context, dialed chan<- C, failed chan<- error) {
	releasePermit := sync.OnceFunc(func() { <-d.dialPermits })
	defer time.AfterFunc(maxCountedDialTime, releasePermit).Stop()
	connection, err := d.dial()
	releasePermit()
	if err != nil {
		failed <- err
		return
	}
	select {
	case dialed <- connection:
	case <-ctx.Done():
		d.ReleaseConnection(connection)
	}
}

// ReleaseConnection makes connection available to AcquireConnection.
func (d *Dialer[C]) ReleaseConnection(connection C) {
	select {
	case d.released <- connection:
	default:
		d.idle.AddConnection(connection)
	}
}

// CloseIdleConnections closes the connections that have been idle since idleSince.
func (d *Dialer[C]) CloseIdleConnections(idleSince time.Time) {
	d.idle.mutex.Lock()
	defer d.idle.mutex.Unlock()
	d.idle.closeExpiredLocked(idleSince.Add(MaxIdleTime))
}
