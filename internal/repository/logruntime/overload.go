package logruntime

import "time"

const (
	// overloadPeriod keeps the instances of a fleet from exceeding a quota again at once: most see only one throttled read in several seconds.
	overloadPeriod = 10 * time.Second
	// A small read that takes minStalledReadTime despite its hedges has waited in a queue of the store.
	minStalledReadTime = time.Second
)

// ObserveOverload takes each read that the store has throttled or stalled.
func (r *Runtime) ObserveOverload() { r.overloadedAt.Store(new(time.Now())) }

// IsStoreOverloaded reports whether the store has throttled or stalled a read within overloadPeriod. Its quota may be that of the
// whole bucket, so every log of the process then omits its speculative reads, which only save time. See journal/reads-at-the-quota.md.
func (r *Runtime) IsStoreOverloaded() bool {
	overloadedAt := r.overloadedAt.Load()
	return overloadedAt != nil && time.Since(*overloadedAt) < overloadPeriod
}
