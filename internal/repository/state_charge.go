package repository

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// stateLoadMemory covers a checkpoint that holds its refs itself, and the slots that are read beside it.
	stateLoadMemory = 4 << 20
	// maxStateCharge covers such refs. The requests that load the blocks of a larger table reserve those.
	maxStateCharge = 2 << 20
	// maxUnadmittedLoadSize is about what the connection of a request holds anyway.
	maxUnadmittedLoadSize = 64 << 10
	stateChargeInterval   = time.Second
)

// stateCharge is the admission.States of a repository that has running requests, which keep its state in memory even after an eviction.
type stateCharge struct {
	// waitPermit lets one request wait for the lease on behalf of all.
	waitPermit chan struct{}

	// Repository.chargeMutex guards the other fields.
	requestCount        int
	lease               *admission.Lease
	timer               *time.Timer
	wasCold, isAdmitted bool
}

// AdmitWrite charges the state to admission.States, as far as that has room, until release is called.
// It never waits, because the preconditions of a write refer to the state at its arrival.
func (r *Repository) AdmitWrite(ctx context.Context) (release func()) {
	charge := r.openCharge(ctx)
	return func() { r.closeCharge(charge) }
}

// AdmitRead is AdmitWrite, but waits for room if a large state has yet to be loaded. The caller must hold no admission.Memory.
func (r *Repository) AdmitRead(ctx context.Context) (release func(), err error) {
	charge := r.openCharge(ctx)
	if charge != nil && !r.tryAdmitLoad(charge) {
		if err := r.awaitLoadAdmission(ctx, charge); err != nil {
			r.closeCharge(charge)
			return nil, err
		}
	}
	return func() { r.closeCharge(charge) }, nil
}

func (r *Repository) isCold() bool { return r.Log.NewCursor().State.Slot == 0 }

// openCharge returns nil if admission.States has no limit.
func (r *Repository) openCharge(ctx context.Context) *stateCharge {
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	if r.charge == nil {
		lease := admission.OpenEmptyLease(admission.WithPriority(ctx, admission.High), admission.States)
		if lease == nil {
			return nil
		}
		charge := &stateCharge{waitPermit: make(chan struct{}, 1), lease: lease, wasCold: r.isCold()}
		charge.timer = time.AfterFunc(stateChargeInterval, func() { r.updateCharge(charge) })
		r.charge = charge
	}
	r.charge.requestCount++
	return r.charge
}

func (r *Repository) tryAdmitLoad(charge *stateCharge) bool {
	if !r.isCold() {
		return true
	}
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	charge.isAdmitted = charge.isAdmitted || charge.lease.TryResize(stateLoadMemory)
	return charge.isAdmitted
}

// awaitLoadAdmission spends a listing, so that neither a small or absent repository nor the error of an outage waits in the queue.
func (r *Repository) awaitLoadAdmission(ctx context.Context, charge *stateCharge) error {
	if size, err := r.Log.EstimateLoadSize(); err != nil || size <= maxUnadmittedLoadSize {
		return err
	}
	select {
	case charge.waitPermit <- struct{}{}:
		defer func() { <-charge.waitPermit }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if r.tryAdmitLoad(charge) {
		return nil
	}
	lease, err := admission.Reserve(admission.WithPriority(ctx, admission.High), admission.States, stateLoadMemory)
	if err != nil {
		return err
	}
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	charge.lease.Release()
	charge.lease, charge.isAdmitted = lease, true
	charge.timer.Reset(stateChargeInterval)
	return nil
}

// updateCharge replaces the estimate by the size of the refs, unless those are being loaded.
func (r *Repository) updateCharge(charge *stateCharge) {
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	if charge.requestCount == 0 {
		return
	}
	if !r.Log.IsLoading() {
		charge.lease.TryResize(min(r.Log.NewCursor().State.Refs.EstimateSize(), maxStateCharge))
	}
	charge.timer.Reset(stateChargeInterval)
}

// closeCharge makes room in the Manager for a newly loaded state, before the next load is admitted.
func (r *Repository) closeCharge(charge *stateCharge) {
	if charge == nil {
		return
	}
	r.chargeMutex.Lock()
	charge.requestCount--
	isLastRequest := charge.requestCount == 0
	if isLastRequest {
		charge.timer.Stop()
		r.charge = nil
	}
	r.chargeMutex.Unlock()
	if !isLastRequest {
		return
	}
	if charge.wasCold && r.Log.NewCursor().State.Refs.Len() > maxUnreservedRefCount {
		r.evictExcessStates()
	}
	charge.lease.Release()
}
