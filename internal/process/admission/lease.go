package admission

import "container/list"

// Lease is an amount that is held of a Pool. A nil *Lease belongs to no Pool and has no limit.
type Lease struct {
	pool     *Pool
	priority Priority
	// granted is closed when a lease that had to wait is granted.
	granted chan struct{}

	// The mutex of pool guards the other fields. repository is nil after Release.
	repository *tenant
	amount     int64
	queue      *list.List
	// position is in queue, and nil once the lease is granted.
	position *list.Element
}

// Release returns the amount. Further calls have no effect.
func (l *Lease) Release() {
	if l == nil {
		return
	}
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case l.repository == nil:
		return
	case l.position != nil:
		p.dequeue(l)
	default:
		p.addHeld(l.repository, -l.amount)
		p.usage.RunningCount--
	}
	l.repository.close()
	l.repository = nil
	p.grantWaiting()
}

// TryResize changes the amount without waiting, and reports whether it could. A smaller amount always succeeds.
func (l *Lease) TryResize(amount int64) bool {
	if l == nil {
		return true
	}
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	increase, free := amount-l.amount, p.getFree(l.priority)
	if l.repository == nil || increase > 0 && (increase > free || !l.repository.isWithinShare(increase, free)) {
		return false
	}
	l.amount = amount
	p.addHeld(l.repository, increase)
	p.grantWaiting()
	return true
}
