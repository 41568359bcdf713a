package admission

import (
	"container/list"
	"sort"
)

// Lease is an amount that is held of a Pool. A nil *Lease belongs to no Pool and has no limit.
type Lease struct {
	pool     *Pool
	priority Priority
	// granted is closed when a lease that had to wait is granted.
	granted chan struct{}
	// caches is set if the lease is a reservation of Memory.
	caches *cacheCharge

	// The mutex of pool guards the other fields. repository is nil after Release.
	repository *tenant
	amount     int64
	queue      *list.List
	// position is in queue, and nil once the lease is granted.
	position *list.Element
	// overtakingAmount is the part of amount that was taken from the capacity of overtakenClaim.
	overtakenClaim   *claim
	overtakingAmount int64
	// optionalAmount is the part of amount above the minAmount of ResizeWithinShare.
	optionalAmount int64
}

// Release returns the amount. Further calls have no effect.
func (l *Lease) Release() {
	if l != nil && l.returnAmount() && l.caches != nil {
		l.caches.addReservations(-1)
	}
}

// returnAmount reports whether this is its first call.
func (l *Lease) returnAmount() bool {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case l.repository == nil:
		return false
	case l.position != nil:
		p.dequeue(l)
	default:
		l.addOvertakingAmount(-l.amount)
		l.setOptionalAmountLocked(0)
		p.addHeld(l.repository, -l.amount)
		p.usage.RunningCount--
	}
	l.repository.close()
	l.repository = nil
	p.grantWaiting()
	return true
}

// TryResize changes the amount without waiting, and reports whether it could. A smaller amount
// always succeeds. A larger one fails if it would delay a large lease that waits.
func (l *Lease) TryResize(amount int64) bool { return l.tryResize(amount, true) }

// ForceResize records an amount that is already in use, also beyond the capacity. Other leases then wait for longer.
func (l *Lease) ForceResize(amount int64) {
	if l == nil {
		return
	}
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.repository != nil && amount != l.amount {
		l.addOvertakingAmount(min(amount-l.amount, 0))
		l.setAmountLocked(amount)
	}
}

// ResizeWithinShare is ForceResize to maxAmount, but above a positive minAmount it takes only what the shares of the lease's repository and namespace allow.
func (l *Lease) ResizeWithinShare(minAmount, maxAmount int64) {
	if l == nil {
		return
	}
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.repository == nil {
		return
	}
	previousAmount := l.amount
	p.addHeld(l.repository, minAmount-previousAmount) // No waiter is granted before the second step.
	l.amount = minAmount
	free := p.getFree(l.priority)
	increase := sort.Search(int(maxAmount-minAmount), func(index int) bool { return !l.repository.isWithinShare(int64(index)+1, free, nil) })
	l.addOvertakingAmount(min(minAmount+int64(increase)-previousAmount, 0))
	l.setAmountLocked(minAmount + int64(increase))
	l.setOptionalAmountLocked(int64(increase))
}

// GetShareUsage returns what the namespace of l holds, and what all leases of the Pool hold without the parts above the minAmount of ResizeWithinShare.
func (l *Lease) GetShareUsage() (namespaceAmount, requiredAmount int64) {
	if l == nil {
		return 0, 0
	}
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.repository != nil {
		namespaceAmount = l.repository.parent.held
	}
	return namespaceAmount, l.pool.usage.Held - l.pool.optionalAmount
}

func (l *Lease) setOptionalAmountLocked(amount int64) {
	l.pool.optionalAmount += amount - l.optionalAmount
	l.optionalAmount = amount
}

// tryResize ignores waiting leases unless respectsClaim is set.
func (l *Lease) tryResize(amount int64, respectsClaim bool) bool {
	if l == nil {
		return true
	}
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	increase, free := amount-l.amount, p.getFree(l.priority)
	switch {
	case l.repository == nil:
		return false
	case increase <= 0:
		l.addOvertakingAmount(increase)
	case increase > free || !l.repository.isWithinShare(increase, free, nil):
		return false
	case respectsClaim:
		current := p.claims[l.priority]
		if !current.admits(l.repository, increase, free) {
			return false
		}
		current.recordGrant(l, increase, free)
	}
	l.setAmountLocked(amount)
	return true
}

func (l *Lease) setAmountLocked(amount int64) {
	l.setOptionalAmountLocked(0)
	l.pool.addHeld(l.repository, amount-l.amount)
	l.amount = amount
	l.pool.grantWaiting()
}
