package admission

import (
	"context"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/process/trace"
)

// PoolOptions configures a Pool.
type PoolOptions struct {
	Capacity int64
	// Reserved is the part of Capacity that only priority High may use.
	Reserved int64
	// MaxWaiting limits the waiting leases of one repository. 0 means no limit.
	MaxWaiting int
}

// Usage is the occupancy of a Pool.
type Usage struct {
	Capacity, Held             int64
	RunningCount, WaitingCount int
}

// Pool is a weighted semaphore that is fair among tenants. It is safe for concurrent use.
type Pool struct {
	mutex      sync.Mutex
	reserved   int64
	maxWaiting int
	usage      Usage
	turnCount  uint64
	roots      [priorityCount]tenant
	// backlogged holds the repositories that have a waiting lease.
	backlogged [priorityCount]map[*tenant]struct{}
	claims     [priorityCount]*claim
	// optionalAmount is the sum of Lease.optionalAmount.
	optionalAmount int64
}

// NewPool returns a Pool of which nothing is held.
func NewPool(options PoolOptions) *Pool {
	return &Pool{
		reserved: options.Reserved, maxWaiting: options.MaxWaiting, usage: Usage{Capacity: options.Capacity},
		backlogged: [priorityCount]map[*tenant]struct{}{{}, {}},
	}
}

// GetUsage returns the current occupancy.
func (p *Pool) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usage
}

// SetCapacity revokes no lease.
func (p *Pool) SetCapacity(capacity int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usage.Capacity = capacity
	p.grantWaiting()
}

// Acquire blocks until amount, which must fit the capacity, is granted to ctx's
// work. The caller must hold no other lease of p. The result is nil if a Promotion
// ends the wait. The error wraps ErrOverloaded or is the cause of ctx's cancellation.
func (p *Pool) Acquire(ctx context.Context, amount int64) (*Lease, error) {
	return p.acquire(ctx, getClass(ctx), amount)
}

// Waiter replaces the class of a context in the order of one Pool.
type Waiter struct {
	// Tenant has the form GROUP/NAME, like a repository.
	Tenant string
	// IsRetry precedes the other waiters of Tenant.
	IsRetry bool
}

// AcquireAs is Acquire of the amount 1 for waiter. It also waits while the capacity is 0.
func (p *Pool) AcquireAs(ctx context.Context, waiter Waiter) (*Lease, error) {
	owner := class{repository: waiter.Tenant, promoted: getPendingPromotion(ctx)}
	if waiter.IsRetry {
		owner.rank = expeditedRank
	}
	return p.acquire(ctx, owner, 1)
}

func (p *Pool) acquire(ctx context.Context, owner class, amount int64) (*Lease, error) {
	lease, err := p.enqueue(owner, amount)
	if err != nil || lease.granted == nil {
		return lease, err
	}
	defer trace.StartWait(ctx, trace.PhaseQueue)()
	select {
	case <-lease.granted:
		return lease, nil
	case <-owner.promoted:
	case <-ctx.Done():
	}
	lease.Release()
	return nil, context.Cause(ctx)
}

// enqueue returns a lease that is granted, or whose channel granted is set.
func (p *Pool) enqueue(owner class, amount int64) (*Lease, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lease := p.openLease(owner, amount)
	lease.queue = &lease.repository.queues[owner.rank]
	if p.maxWaiting > 0 && lease.queue.Len() >= p.maxWaiting {
		lease.repository.close()
		return nil, NewOverloadError("the limit of %d queued requests for this repository is reached", p.maxWaiting)
	}
	lease.position = lease.queue.PushBack(lease)
	p.backlogged[lease.priority][lease.repository] = struct{}{}
	p.usage.WaitingCount++
	p.grantWaiting()
	if lease.position != nil {
		lease.granted = make(chan struct{})
	}
	return lease, nil
}

// openEmptyLease returns a granted lease of amount 0, for TryResize.
func (p *Pool) openEmptyLease(owner class) *Lease {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usage.RunningCount++
	return p.openLease(owner, 0)
}

func (p *Pool) openLease(owner class, amount int64) *Lease {
	p.turnCount++
	namespace, name, _ := strings.Cut(owner.repository, "/")
	repository := p.roots[owner.priority].openChild(namespace, p.turnCount).openChild(name, p.turnCount)
	return &Lease{pool: p, priority: owner.priority, repository: repository, amount: amount}
}

// getCapacity returns the most that the leases of priority can hold together.
func (p *Pool) getCapacity(priority Priority) int64 {
	if priority == High {
		return p.usage.Capacity
	}
	return p.usage.Capacity - p.reserved
}

func (p *Pool) getFree(priority Priority) int64 {
	if priority == High {
		return p.usage.Capacity - p.usage.Held
	}
	return p.usage.Capacity - p.roots[Low].held - max(p.roots[High].held, p.reserved)
}

func (p *Pool) grantWaiting() {
	for priority := range priorityCount {
		for lease := p.selectLease(priority); lease != nil; lease = p.selectLease(priority) {
			p.dequeue(lease)
			p.claims[priority].recordGrant(lease, lease.amount, p.getFree(priority))
			p.addHeld(lease.repository, lease.amount)
			p.usage.RunningCount++
			p.turnCount++
			lease.repository.turn, lease.repository.parent.turn = p.turnCount, p.turnCount
			if lease.granted != nil {
				close(lease.granted)
			}
		}
	}
}

// selectLease returns the waiting lease to grant now, or nil.
func (p *Pool) selectLease(priority Priority) (first *Lease) {
	free, current := p.getFree(priority), p.updateClaim(priority)
	var claimant *Lease
	if current != nil {
		if claimant = current.lease; current.isSatisfied(free) {
			return claimant
		}
	}
	for repository := range p.backlogged[priority] {
		lease := repository.getFirstWaiter(claimant)
		if lease == nil || first != nil && compareRepositories(repository, first.repository) >= 0 {
			continue
		}
		if lease.amount <= free && repository.isWithinShare(lease.amount, free, nil) && current.admits(repository, lease.amount, free) {
			first = lease
		}
	}
	return first
}

func (p *Pool) dequeue(lease *Lease) {
	lease.queue.Remove(lease.position)
	lease.position = nil
	p.usage.WaitingCount--
	if current := p.claims[lease.priority]; current != nil && current.lease == lease {
		p.claims[lease.priority], current.lease = nil, nil
	}
	if lease.repository.getFirstWaiter(nil) == nil {
		delete(p.backlogged[lease.priority], lease.repository)
	}
}

func (p *Pool) addHeld(repository *tenant, amount int64) {
	p.usage.Held += amount
	for holder := repository; holder != nil; holder = holder.parent {
		holder.held += amount
	}
}
