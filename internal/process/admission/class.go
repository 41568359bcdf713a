// Package admission shares the resources of one process among its requests:
// memory, temporary disk, CPU and store connections. A context carries the
// priority and the repository of its work, and every resource is a Pool that
// serves the higher priority first, then the namespace that holds least, then
// the repository that holds least. See journal/instance-budget.md.
package admission

import (
	"context"
	"sync"
)

// Priority orders the work that waits for a resource.
type Priority uint8

const (
	// High is for the commit path, ref advertisements and small pushes. It is the priority of a context that has none.
	High Priority = iota
	// Low is for fetches, API reads, Git LFS, large pushes and maintenance.
	Low
	priorityCount
)

// queueRank orders the waiting leases of one repository and priority. A higher one is served first.
type queueRank uint8

const (
	defaultRank queueRank = iota
	expeditedRank
	demotedRank
	rankCount
)

// class is what a context says about its work.
type class struct {
	priority Priority
	// rank is set by Demote and Expedite.
	rank queueRank
	// repository has the form NAMESPACE/NAME. It is empty for the process's own work.
	repository string
	// promoted is closed when work of priority High starts to wait for this work.
	promoted <-chan struct{}
	// account is nil for work outside a Budget.
	account *account
}

type classKey struct{}

func getClass(ctx context.Context) class {
	found, _ := ctx.Value(classKey{}).(class)
	return found
}

// WithPriority returns a context for work of priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	changed := getClass(ctx)
	changed.priority, changed.rank = priority, defaultRank
	return context.WithValue(ctx, classKey{}, changed)
}

// Demote returns the context of a write that is too large for priority High.
// It has priority Low, and is served before the other such work of its repository.
func Demote(ctx context.Context) context.Context {
	changed := getClass(ctx)
	changed.priority, changed.rank = Low, demotedRank
	return context.WithValue(ctx, classKey{}, changed)
}

// Expedite returns a context whose leases precede the other reads of its repository. The caller
// must hold them only briefly or limit their number, because those reads could otherwise starve.
func Expedite(ctx context.Context) context.Context {
	changed := getClass(ctx)
	changed.rank = expeditedRank
	return context.WithValue(ctx, classKey{}, changed)
}

// GetPriority returns the priority of ctx's work.
func GetPriority(ctx context.Context) Priority {
	current := getClass(ctx)
	select {
	case <-current.promoted:
		return High
	default:
		return current.priority
	}
}

// IsClientRequest reports whether a client waits for ctx's work.
func IsClientRequest(ctx context.Context) bool { return getClass(ctx).repository != "" }

// IsBackground reports whether ctx is that of the process's own work of priority Low, for which no client waits.
func IsBackground(ctx context.Context) bool {
	return !IsClientRequest(ctx) && GetPriority(ctx) == Low
}

// Promotion prevents priority inversion in work that several requests share.
type Promotion struct {
	promoted chan struct{}
	once     sync.Once
}

// NewPromotion returns a Promotion that has not happened.
func NewPromotion() *Promotion { return &Promotion{promoted: make(chan struct{})} }

// Attach returns the context of the shared work.
func (p *Promotion) Attach(ctx context.Context) context.Context {
	changed := getClass(ctx)
	changed.promoted = p.promoted
	return context.WithValue(ctx, classKey{}, changed)
}

// AddWaiter lets the shared work bypass every Pool if waiter has priority High.
func (p *Promotion) AddWaiter(waiter context.Context) {
	if GetPriority(waiter) == High {
		p.once.Do(func() { close(p.promoted) })
	}
}

// getPendingPromotion returns nil if ctx's work already has priority High.
func getPendingPromotion(ctx context.Context) <-chan struct{} {
	if GetPriority(ctx) == High {
		return nil
	}
	return getClass(ctx).promoted
}
