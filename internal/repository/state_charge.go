package repository

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	// stateLoadMemory covers a checkpoint that holds its refs itself, and the slots that are read beside it.
	stateLoadMemory = 4 << 20
	// loadMemoryPerStoredByte covers a larger checkpoint or slot, its decoded form and the state.
	loadMemoryPerStoredByte = 4
	// Loads of unknown size are admitted while less than 1/unsizedLoadShare of admission.States is held, which is one per 256 MiB of the memory limit.
	unsizedLoadShare = 8
	// initialHeldBytes covers such refs until the size of the state is known.
	initialHeldBytes = 2 << 20
	// A state counts with at most 1/maxHeldShare of admission.Refs, so three huge ones that are always in use block no load.
	maxHeldShare = 4
	// Above 1/maxForcedShare it counts only within the share of its namespace, so that it blocks no other namespace.
	maxForcedShare = 16
	// maxStreamedFraction of admission.Refs is where AdmitStream refuses, so streams alone block no load.
	maxStreamedFraction = 9.0 / 16
	// A namespace that holds at most 1/lightNamespaceShare counts only 1/maxForcedShare for each state, so that a few huge ones do not refuse its streams.
	lightNamespaceShare = 8
	// A streamed state is admitted again when it has grown by streamedGrowthFactor.
	streamedGrowthFactor = 5.0 / 4
	// maxUnadmittedLoadSize is about what the connection of a request holds anyway.
	maxUnadmittedLoadSize = 64 << 10
	stateChargeInterval   = time.Second
)

// StateAccount counts the running requests of a repository, and charges the state that they hold to the process's admission.
type StateAccount struct {
	name reponame.Name
	log  *repolog.Log
	// evictExcessStates is Manager.evictExcessStates.
	evictExcessStates func()
	// admissionCount is the number of requests that have been counted. It changes only under mutex.
	admissionCount atomic.Uint64

	mutex sync.Mutex
	// charge is nil while no request runs.
	charge *stateCharge
}

// stateCharge is the admission of a repository that has running requests. Its admission.States ends about a stateChargeInterval
// after the load, since a long request must not delay other loads. Its admission.Refs ends with the last request.
type stateCharge struct {
	// waitPermit lets one request wait for the leases on behalf of all.
	waitPermit chan struct{}
	// capacity is that of admission.Refs.
	capacity int64

	// StateAccount.mutex guards the other fields.
	requestCount     int
	lease, refsLease *admission.Lease
	timer            *time.Timer
	isLoadAdmitted   bool
	wasCold          bool
	// heldBytes is the charged size of the state, and streamedBytes its value at the last admission of a stream.
	heldBytes, streamedBytes int64
	// The requests that preceded the last of shrinkCount calls of retainCharge, of which retainingCount still run, may hold retainedBytes.
	shrinkCount, retainingCount int
	retainedBytes               int64
}

// AdmitWrite counts a running request until release is called, which evicts other states if it has loaded a large one.
// It never waits, because the preconditions of a write refer to the state at its arrival.
func (a *StateAccount) AdmitWrite(ctx context.Context) (release func()) {
	_, release = a.openCharge(ctx)
	return release
}

// AdmitRead is AdmitWrite, but waits while the store is overloaded, and for room
// if a large state has yet to be loaded. The caller must hold no admission.Memory.
func (a *StateAccount) AdmitRead(ctx context.Context) (release func(), err error) {
	if err := admission.AwaitStoreCapacity(ctx, string(a.name)); err != nil {
		return nil, err
	}
	return a.admitLoad(ctx)
}

// AdmitFetch is AdmitRead for a fetch or a ref listing. It does not wait for the store while its sync adds
// no request, or it would use up the admissions of the pushes. See journal/bugs/ref-listings-delay-pushes.md.
func (a *StateAccount) AdmitFetch(ctx context.Context) (release func(), err error) {
	if a.log.Activity.LimitsSyncs() {
		return a.admitLoad(ctx)
	}
	return a.AdmitRead(ctx)
}

func (a *StateAccount) admitLoad(ctx context.Context) (release func(), err error) {
	charge, release := a.openCharge(ctx)
	if charge != nil && !a.tryAdmitUnsizedLoad(ctx, charge) {
		if err := a.awaitLoadAdmission(ctx, charge); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

func (a *StateAccount) isCold() bool { return a.log.NewCursor().State.Slot == 0 }

// openCharge returns a nil charge if admission.States has no limit.
func (a *StateAccount) openCharge(ctx context.Context) (_ *stateCharge, release func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.charge == nil {
		ctx = admission.WithPriority(ctx, admission.High)
		lease := admission.OpenEmptyLease(ctx, admission.States)
		if lease == nil {
			return nil, func() {}
		}
		charge := &stateCharge{
			waitPermit: make(chan struct{}, 1), lease: lease, refsLease: admission.OpenEmptyLease(ctx, admission.Refs), wasCold: a.isCold(),
			capacity: admission.GetUsage(ctx, admission.Refs).Capacity,
		}
		a.charge, charge.timer = charge, time.AfterFunc(stateChargeInterval, func() { a.updateCharge(charge) })
		a.chargeStateLocked(charge)
	}
	charge, shrinkCount := a.charge, a.charge.shrinkCount
	charge.requestCount++
	a.admissionCount.Add(1)
	return charge, func() { a.closeCharge(charge, shrinkCount) }
}

// tryAdmitUnsizedLoad reports whether the state needs no load, or its load may start without an estimate of its size.
func (a *StateAccount) tryAdmitUnsizedLoad(ctx context.Context, charge *stateCharge) bool {
	if !a.isCold() {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !charge.isLoadAdmitted && charge.refsLease.TryResize(initialHeldBytes) {
		isResized := charge.lease.TryResize(stateLoadMemory)
		// The usage includes this lease, so that concurrent calls cannot pass the limit together.
		if usage := admission.GetUsage(ctx, admission.States); isResized && usage.Held-stateLoadMemory < usage.Capacity/unsizedLoadShare {
			charge.markLoadAdmitted()
		} else {
			charge.lease.TryResize(0)
			charge.refsLease.TryResize(0)
		}
	}
	return charge.isLoadAdmitted
}

// awaitLoadAdmission spends a listing, so that neither a small or absent repository nor the error of an outage waits in the queue.
func (a *StateAccount) awaitLoadAdmission(ctx context.Context, charge *stateCharge) error {
	size, err := a.log.Store.EstimateLoadSize()
	if err != nil || size <= maxUnadmittedLoadSize {
		return err
	}
	select {
	case charge.waitPermit <- struct{}{}:
		defer func() { <-charge.waitPermit }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if a.isLoadAdmitted(charge) {
		return nil
	}
	ctx = admission.WithPriority(ctx, admission.High)
	refsLease, err := admission.Reserve(ctx, admission.Refs, initialHeldBytes)
	if err != nil {
		return err
	}
	lease, err := reserveLoadMemory(ctx, max(stateLoadMemory, loadMemoryPerStoredByte*size))
	if err != nil {
		refsLease.Release()
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	charge.releaseLeases()
	charge.lease, charge.refsLease = lease, refsLease
	charge.markLoadAdmitted()
	return nil
}

// reserveLoadMemory waits for byteCount only if not even stateLoadMemory is free. A namespace always
// leaves that much, so its loads delay no other namespace, however long the store takes to answer them.
func reserveLoadMemory(ctx context.Context, byteCount int64) (*admission.Lease, error) {
	lease := admission.OpenEmptyLease(ctx, admission.States)
	if lease.TryResize(stateLoadMemory) {
		lease.ResizeWithinShare(stateLoadMemory, byteCount)
		return lease, nil
	}
	lease.Release()
	return admission.Reserve(ctx, admission.States, byteCount)
}

func (a *StateAccount) isLoadAdmitted(charge *stateCharge) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return charge.isLoadAdmitted || !a.isCold()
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
func (a *StateAccount) updateCharge(charge *stateCharge) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if charge.requestCount == 0 {
		return
	}
	charge.timer.Reset(stateChargeInterval)
	if !a.log.Reader.IsLoading() {
		a.chargeStateLocked(charge)
		charge.lease.ForceResize(0)
	}
}

// chargeStateLocked charges the refs and Git LFS entries that the running requests keep in memory.
func (a *StateAccount) chargeStateLocked(charge *stateCharge) {
	charge.heldBytes = 0
	if state := a.log.NewCursor().State; isLargeState(state) {
		charge.heldBytes = min(max(estimateTableSize(state), charge.retainedBytes), charge.capacity/maxHeldShare)
	}
	charge.refsLease.ResizeWithinShare(min(charge.heldBytes, charge.capacity/maxForcedShare), charge.heldBytes)
}

// retainCharge precedes the replacement of the cached state by a smaller one. Its size stays charged until the running requests have ended.
func (a *StateAccount) retainCharge() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if charge := a.charge; charge != nil {
		if size := estimateTableSize(a.log.NewCursor().State); size >= charge.retainedBytes {
			charge.shrinkCount, charge.retainingCount, charge.retainedBytes = charge.shrinkCount+1, charge.requestCount, size
		}
	}
}

// ChargeLoadedRefs is called after many refs were loaded. Otherwise the states that a
// burst of listings loads would stay uncounted until the next timer, however many they are.
func (a *StateAccount) ChargeLoadedRefs() {
	a.mutex.Lock()
	if a.charge != nil {
		a.chargeStateLocked(a.charge)
	}
	a.mutex.Unlock()
	a.evictExcessStates()
}

func (a *StateAccount) countRequests() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.charge == nil {
		return 0
	}
	return a.charge.requestCount
}

// AdmitStream refuses an admitted request without an end, if it would keep too many large states
// in memory. The request calls it again after each wait, because the state may have grown.
func (a *StateAccount) AdmitStream(ctx context.Context) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	charge := a.charge
	if charge == nil {
		return nil
	}
	if charge.streamedBytes == 0 {
		a.chargeStateLocked(charge)
	}
	if float64(charge.heldBytes) <= float64(charge.streamedBytes)*streamedGrowthFactor {
		return nil
	}
	namespaceBytes, countedBytes := charge.refsLease.GetShareUsage()
	if max(namespaceBytes, charge.heldBytes) > charge.capacity/lightNamespaceShare {
		countedBytes = admission.GetUsage(ctx, admission.Refs).Held
	}
	if float64(countedBytes) > float64(charge.capacity)*maxStreamedFraction {
		return admission.NewOverloadError("the memory for the refs of streamed repositories is in use")
	}
	charge.streamedBytes = charge.heldBytes
	return nil
}

// closeCharge makes room in the Manager for a newly loaded state, before the next load is admitted.
func (a *StateAccount) closeCharge(charge *stateCharge, initialShrinkCount int) {
	a.mutex.Lock()
	if initialShrinkCount < charge.shrinkCount {
		if charge.retainingCount--; charge.retainingCount == 0 {
			charge.retainedBytes = 0
		}
	}
	charge.requestCount--
	isLastRequest := charge.requestCount == 0
	if isLastRequest {
		charge.timer.Stop()
		a.charge = nil
	}
	a.mutex.Unlock()
	if !isLastRequest {
		return
	}
	if charge.wasCold && isLargeState(a.log.NewCursor().State) {
		a.evictExcessStates()
	}
	charge.releaseLeases()
}
