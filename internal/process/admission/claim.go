package admission

import "cmp"

const (
	// overtakingShare is the reciprocal of the share of a Pool below which a namespace may use claimed capacity.
	overtakingShare = 8
	// negligibleShare is the reciprocal of the share of a Pool whose release no claim waits for.
	negligibleShare = 16
)

// claim makes capacity accumulate for one waiting lease that smaller ones would otherwise
// overtake without bound. They are granted as if it held its amount already. Only a namespace
// that holds little may use the claimed capacity, and only so much that the lease fits once
// the other holders have finished. See journal/bugs/sibling-push-starvation.md.
type claim struct {
	lease *Lease
	// overtakingAmounts is what each tenant, the root included, holds of the claimed capacity.
	overtakingAmounts map[*tenant]int64
}

// updateClaim returns the claim of priority, or nil if no lease needs one. Namespaces get it in round-robin order.
func (p *Pool) updateClaim(priority Priority) *claim {
	free := p.getFree(priority)
	if p.claims[priority] != nil || free <= 0 {
		return p.claims[priority]
	}
	var first *Lease
	hasBlockedLease := false
	for repository := range p.backlogged[priority] {
		lease := repository.getFirstWaiter(nil)
		if repository.held >= lease.amount { // It waits for its own repository's leases.
			continue
		}
		hasBlockedLease = hasBlockedLease || lease.amount > free || !repository.isWithinShare(lease.amount, free, nil)
		// A lease that is not blocked takes part too, or successive claims could starve it.
		if first == nil || compareClaimTurns(repository, first.repository) < 0 {
			first = lease
		}
	}
	if hasBlockedLease {
		p.turnCount++
		first.repository.parent.claimTurn = p.turnCount
		p.claims[priority] = &claim{lease: first, overtakingAmounts: map[*tenant]int64{}}
	}
	return p.claims[priority]
}

func compareClaimTurns(a, b *tenant) int {
	return cmp.Or(cmp.Compare(a.parent.claimTurn, b.parent.claimTurn), cmp.Compare(a.turn, b.turn))
}

// getToleratedAmount returns the part of holder.held whose release the claim does not wait for.
func (c *claim) getToleratedAmount(holder *tenant) int64 {
	return min(holder.held, c.overtakingAmounts[holder]+min(c.lease.pool.usage.Capacity/negligibleShare, c.lease.amount-1))
}

// isSatisfied reports whether the lease may be granted out of free.
func (c *claim) isSatisfied(free int64) bool {
	amount, repository := c.lease.amount, c.lease.repository
	isAllowed := func(holder *tenant, ratio int64) bool {
		return holder.held == c.overtakingAmounts[holder] || isWithinRatio(holder.held, amount, free, ratio) ||
			holder.held == c.getToleratedAmount(holder) && holder.held+amount <= getMaxShare(c.lease.pool.usage.Capacity, ratio)
	}
	return amount <= free && isAllowed(repository, repositoryShareRatio) && isAllowed(repository.parent, namespaceShareRatio)
}

// fitsBeside reports whether repository may take amount out of free without using claimed capacity.
// While the lease waits for other leases of its own repository or namespace, it claims nothing outside that tenant.
func (c *claim) fitsBeside(repository *tenant, amount, free int64) bool {
	own := c.lease.repository
	if repository != own && own.held > c.getToleratedAmount(own) || repository.parent != own.parent && own.parent.held > c.getToleratedAmount(own.parent) {
		return true
	}
	free -= c.lease.amount
	return amount <= free && repository.isWithinShare(amount, free, c.lease)
}

// mayOvertake reports whether repository may take amount of the claimed capacity.
func (c *claim) mayOvertake(repository *tenant, amount int64) bool {
	p, claimant, namespace := c.lease.pool, c.lease.repository, repository.parent
	leavesRoom := func(holder *tenant, limit int64) bool {
		return c.getToleratedAmount(holder)+amount+c.lease.amount <= limit
	}
	holdsLittle := namespace.held < p.usage.Capacity/overtakingShare ||
		namespace == claimant.parent && c.overtakingAmounts[namespace] < p.usage.Capacity/negligibleShare
	return holdsLittle && leavesRoom(namespace.parent, p.getCapacity(c.lease.priority)) &&
		(namespace != claimant.parent || leavesRoom(namespace, getMaxShare(p.usage.Capacity, namespaceShareRatio))) &&
		(repository != claimant || leavesRoom(repository, getMaxShare(p.usage.Capacity, repositoryShareRatio)))
}

// admits reports whether repository may take amount out of free while the claim waits. c may be nil.
func (c *claim) admits(repository *tenant, amount, free int64) bool {
	return c == nil || c.fitsBeside(repository, amount, free) || c.mayOvertake(repository, amount)
}

// recordGrant is called before lease takes amount out of free. c may be nil.
func (c *claim) recordGrant(lease *Lease, amount, free int64) {
	if c == nil || c.fitsBeside(lease.repository, amount, free) {
		return
	}
	if lease.overtakenClaim != c {
		lease.overtakenClaim, lease.overtakingAmount = c, 0
	}
	lease.addOvertakingAmount(amount)
}

// addOvertakingAmount changes the part of the lease that is claimed capacity, down to at least 0.
func (l *Lease) addOvertakingAmount(amount int64) {
	if amount = max(amount, -l.overtakingAmount); amount == 0 {
		return
	}
	l.overtakingAmount += amount
	for holder := l.repository; holder != nil; holder = holder.parent {
		l.overtakenClaim.overtakingAmounts[holder] += amount
		if l.overtakenClaim.overtakingAmounts[holder] == 0 {
			delete(l.overtakenClaim.overtakingAmounts, holder)
		}
	}
}
