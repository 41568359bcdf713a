package repository

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// stateLoadMemory covers a checkpoint that holds its refs itself, and the slots that are read beside it.
	stateLoadMemory = 4 << 20
	// maxCountedRefBytes covers such refs. The requests that load the blocks of a larger table reserve those.
	maxCountedRefBytes = 2 << 20
	// streamedRefsRatio times a repository's share of admission.States is where AdmitStream refuses.
	streamedRefsRatio = 3
	// maxUnadmittedLoadSize is about what the connection of a request holds anyway.
	maxUnadmittedLoadSize = 64 << 10
	stateChargeInterval   = time.Second
)

// stateCharge is the admission of a repository that has running requests. Its admission.States ends about a stateChargeInterval
// after the load, since a long request must not delay other loads. Its admission.Refs ends with the last request.
type stateCharge struct {
	// waitPermit lets one request wait for the leases on behalf of all.
	waitPermit chan struct{}

	// Repository.chargeMutex guards the other fields.
	requestCount     int
	lease, refsLease *admission.Lease
	timer            *time.Timer
	isLoadAdmitted   bool
	wasCold          bool
}

// AdmitWrite counts a running request until release is called, which evicts other states if it has loaded a large one.
// It never waits, because the preconditions of a write refer to the state at its arrival.
func (r *Repository) AdmitWrite(ctx context.Context) (release func()) {
	charge := r.openCharge(ctx)
	return func() { r.closeCharge(charge) }
}

// AdmitRead is AdmitWrite, but waits while the store is overloaded, and for room
// if a large state has yet to be loaded. The caller must hold no admission.Memory.
func (r *Repository) AdmitRead(ctx context.Context) (release func(), err error) {
	if err := admission.AwaitStoreCapacity(ctx, string(r.Name)); err != nil {
		return nil, err
	}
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
		ctx = admission.WithPriority(ctx, admission.High)
		lease := admission.OpenEmptyLease(ctx, admission.States)
		if lease == nil {
			return nil
		}
		charge := &stateCharge{
			waitPermit: make(chan struct{}, 1), lease: lease, refsLease: admission.OpenEmptyLease(ctx, admission.Refs), wasCold: r.isCold(),
		}
		r.charge, charge.timer = charge, time.AfterFunc(stateChargeInterval, func() { r.updateCharge(charge) })
		r.chargeRefsLocked(charge)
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
	if !charge.isLoadAdmitted && charge.refsLease.TryResize(maxCountedRefBytes) {
		if charge.lease.TryResize(stateLoadMemory) {
			charge.markLoadAdmitted()
		} else {
			charge.refsLease.TryResize(0)
		}
	}
	return charge.isLoadAdmitted
}

// awaitLoadAdmission spends a listing, so that neither a small or absent repository nor the error of an outage waits in the queue.
func (r *Repository) awaitLoadAdmission(ctx context.Context, charge *stateCharge) error {
	if size, err := r.Log.Store.EstimateLoadSize(); err != nil || size <= maxUnadmittedLoadSize {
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
	ctx = admission.WithPriority(ctx, admission.High)
	refsLease, err := admission.Reserve(ctx, admission.Refs, maxCountedRefBytes)
	if err != nil {
		return err
	}
	lease, err := admission.Reserve(ctx, admission.States, stateLoadMemory)
	if err != nil {
		refsLease.Release()
		return err
	}
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	charge.releaseLeases()
	charge.lease, charge.refsLease = lease, refsLease
	charge.markLoadAdmitted()
	return nil
}

func (c *stateCharge) markLoadAdmitted() {
	c.isLoadAdmitted = true
	c.timer.Reset(stateChargeInterval)
}

func (c *stateCharge) releaseLeases() {
	c.lease.Release()
	c.refsLease.Release()
}

// updateCharge runs once per stateChargeInterval, because requests load blocks of refs at any time.
func (r *Repository) updateCharge(charge *stateCharge) {
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	if charge.requestCount == 0 {
		return
	}
	charge.timer.Reset(stateChargeInterval)
	if !r.Log.Reader.IsLoading() {
		r.chargeRefsLocked(charge)
		charge.lease.ForceResize(0)
	}
}

// chargeRefsLocked counts as AdmitStream does, so neither streams nor a few huge repositories block the loads.
func (r *Repository) chargeRefsLocked(charge *stateCharge) {
	byteCount := int64(0)
	if state := r.Log.NewCursor().State; state.Refs.Len() > maxUnreservedRefCount {
		byteCount = min(state.Refs.EstimateSize(), maxCountedRefBytes)
	}
	charge.refsLease.ForceResize(byteCount)
}

func (r *Repository) countRequests() int {
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	if r.charge == nil {
		return 0
	}
	return r.charge.requestCount
}

// AdmitStream refuses an admitted request without an end, if it would keep too many large states in memory.
func (m *Manager) AdmitStream(ctx context.Context, streamed *Repository) error {
	if streamed.countRequests() != 1 || streamed.Log.NewCursor().State.Refs.Len() <= maxUnreservedRefCount {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	byteCount := int64(0)
	for _, cached := range m.entries {
		if cached.repository.countRequests() > 0 {
			byteCount += min(cached.repository.Log.NewCursor().State.Refs.EstimateSize(), maxCountedRefBytes)
		}
	}
	if byteCount/streamedRefsRatio > admission.GetMaxAmount(ctx, admission.States) {
		return admission.NewOverloadError("the memory for the refs of streamed repositories is in use")
	}
	return nil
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
	if charge.wasCold && isLargeState(r.Log.NewCursor().State) {
		r.evictExcessStates()
	}
	charge.releaseLeases()
}
