package admission

import (
	"cmp"
	"container/list"
)

// A tenant may hold at most this many times what it leaves free. So one
// repository gets 3/4 of a Pool and one namespace 7/8, and any number of busy
// tenants leave room for another.
const (
	repositoryShareRatio = 3
	namespaceShareRatio  = 7
)

// tenant is the use of one Pool by a priority, by a namespace within it, or by a repository within that.
type tenant struct {
	name     string
	parent   *tenant
	children map[string]*tenant
	held     int64
	// leaseCount includes the leases that wait. A tenant without any is removed.
	leaseCount int
	// turn is the Pool's turnCount when the tenant arrived or was last served.
	turn uint64
	// claimTurn is the Pool's turnCount when the namespace arrived or last got the claim.
	claimTurn uint64
	// A repository's leases wait in arrival order within each queueRank.
	queues [rankCount]list.List
}

func (t *tenant) openChild(name string, turn uint64) *tenant {
	child := t.children[name]
	if child == nil {
		if t.children == nil {
			t.children = map[string]*tenant{}
		}
		child = &tenant{name: name, parent: t, turn: turn, claimTurn: turn}
		t.children[name] = child
	}
	child.leaseCount++
	return child
}

// close undoes the calls of openChild that returned t and its ancestors.
func (t *tenant) close() {
	for ; t.parent != nil; t = t.parent {
		t.leaseCount--
		if t.leaseCount == 0 {
			delete(t.parent.children, t.name)
		}
	}
}

// getFirstWaiter returns nil if no lease other than excluded waits.
func (t *tenant) getFirstWaiter(excluded *Lease) *Lease {
	for rank := len(t.queues) - 1; rank >= 0; rank-- {
		for element := t.queues[rank].Front(); element != nil; element = element.Next() {
			if lease := element.Value.(*Lease); lease != excluded {
				return lease
			}
		}
	}
	return nil
}

// isWithinShare reports whether the repository t may take amount out of free. assumed, unless nil, counts as granted.
func (t *tenant) isWithinShare(amount, free int64, assumed *Lease) bool {
	repositoryHeld, namespaceHeld := t.held, t.parent.held
	if assumed != nil && assumed.repository.parent == t.parent {
		namespaceHeld += assumed.amount
		if assumed.repository == t {
			repositoryHeld += assumed.amount
		}
	}
	return isWithinRatio(repositoryHeld, amount, free, repositoryShareRatio) && isWithinRatio(namespaceHeld, amount, free, namespaceShareRatio)
}

func isWithinRatio(held, amount, free, ratio int64) bool {
	return held == 0 || (held+amount+ratio-1)/ratio <= free-amount // A product could overflow.
}

// getMaxShare returns what the only tenant of capacity may hold.
func getMaxShare(capacity, ratio int64) int64 { return capacity - capacity/(ratio+1) }

// compareRepositories orders repositories by who is served first.
func compareRepositories(a, b *tenant) int {
	return cmp.Or(
		cmp.Compare(a.parent.held, b.parent.held), cmp.Compare(a.parent.turn, b.parent.turn),
		cmp.Compare(a.held, b.held), cmp.Compare(a.turn, b.turn),
	)
}
