package repository

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// stateLoadMemory covers a checkpoint that holds its refs itself, and the slots that are read beside it.
	stateLoadMemory = 4 << 20
	// initialHeldBytes covers such refs until the size of the state is known.
	initialHeldBytes = 2 << 20
	// A state counts with at most 1/maxHeldShare of admission.Refs, so a few huge ones that are always in use block no load.
	maxHeldShare = 16
	// maxStreamedFraction of admission.Refs is where AdmitStream refuses, so streams alone block no load.
	maxStreamedFraction = 9.0 / 16
	// A streamed state is admitted again when it has grown by streamedGrowthFactor.
	streamedGrowthFactor = 5.0 / 4
	// maxUnadmittedLoadSize is about what the connection of a request holds anyway.
	maxUnadmittedLoadSize = 64 << 10
	stateChargeInterval   = time.Second
)

// stateCharge is the admission of a repository that has running requests. Its admission.States ends about a stateChargeInterval
// after the load, since a long request must not delay other loads. Its admission.Refs ends with the last request.
type stateCharge struct {
	// waitPermit lets one request wait for the leases on behalf of all.
	waitPermit chan struct{}
	// capacity is that of admission.Refs.
	capacity int64

	// Repository.chargeMutex guards the other fields.
	requestCount     int
	lease, refsLease *admission.Lease
	timer            *time.Timer
	isLoadAdmitted   bool
	wasCold          bool
	// heldBytes is the charged size of the state, and streamedBytes its value at the last admission of a stream.
	heldBytes, streamedBytes int64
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
			capacity: admission.GetUsage(ctx, admission.Refs).Capacity,
		}
		r.charge, charge.timer = charge, time.AfterFunc(stateChargeInterval, func() { r.updateCharge(charge) })
		r.chargeStateLocked(charge)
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
	if !charge.isLoadAdmitted && charge.refsLease.TryResize(initialHeldBytes) {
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
	refsLease, err := admission.Reserve(ctx, admission.Refs, initialHeldBytes)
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
		r.chargeStateLocked(charge)
		charge.lease.ForceResize(0)
	}
}

// chargeStateLocked charges the refs and Git LFS entries that the running requests keep in memory.
func (r *Repository) chargeStateLocked(charge *stateCharge) {
	charge.heldBytes = 0
	if state := r.Log.NewCursor().State; isLargeState(state) {
		charge.heldBytes = min(estimateTableSize(state), charge.capacity/maxHeldShare)
	}
	charge.refsLease.ForceResize(charge.heldBytes)
}

// ChargeLoadedRefs is called after many refs were loaded. Otherwise the states that a
// burst of listings loads would stay uncounted until the next timer, however many they are.
func (r *Repository) ChargeLoadedRefs() {
	r.chargeMutex.Lock()
	if r.charge != nil {
		r.chargeStateLocked(r.charge)
	}
	r.chargeMutex.Unlock()
	r.evictExcessStates()
}

func (r *Repository) countRequests() int {
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	if r.charge == nil {
		return 0
	}
	return r.charge.requestCount
}

// AdmitStream refuses an admitted request without an end, if it would keep too many large states
// in memory. The request calls it again after each wait, because the state may have grown.
func (r *Repository) AdmitStream(ctx context.Context) error {
	r.chargeMutex.Lock()
	defer r.chargeMutex.Unlock()
	charge := r.charge
	if charge == nil {
		return nil
	}
	if charge.streamedBytes == 0 {
		r.chargeStateLocked(charge)
	}
	if float64(charge.heldBytes) <= float64(charge.streamedBytes)*streamedGrowthFactor {
		return nil
	}
	if float64(admission.GetUsage(ctx, admission.Refs).Held) > float64(charge.capacity)*maxStreamedFraction {
		return admission.NewOverloadError("the memory for the refs of streamed repositories is in use")
	}
	charge.streamedBytes = charge.heldBytes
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
