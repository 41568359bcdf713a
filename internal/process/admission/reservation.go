package admission

import "context"

// contendedShare is the reciprocal of the share of a Pool above which it is contended.
const contendedShare = 4

// IsContended reports whether a lease waits for resource, or so much is held that none should be kept while waiting for a client.
func IsContended(ctx context.Context, resource Resource) bool {
	return hasWaiters(ctx, resource) || exceedsShare(ctx, resource, contendedShare)
}

// IsNearlyIdle reports whether so little of resource is held that it delays no lease, even if it is never released.
func IsNearlyIdle(ctx context.Context, resource Resource) bool {
	return !hasWaiters(ctx, resource) && !exceedsShare(ctx, resource, negligibleShare)
}

func hasWaiters(ctx context.Context, resource Resource) bool {
	pool := getClass(ctx).getPool(resource)
	return pool != nil && pool.GetUsage().WaitingCount > 0
}

// exceedsShare reports whether more than 1/reciprocal of resource is held.
func exceedsShare(ctx context.Context, resource Resource, reciprocal int64) bool {
	pool := getClass(ctx).getPool(resource)
	if pool == nil {
		return false
	}
	usage := pool.GetUsage()
	return usage.Held > usage.Capacity/reciprocal
}

// Reservation is the Memory of one request, whose need changes from phase to phase. The zero value holds nothing.
type Reservation struct {
	memory, count *Lease
}

// Reserve replaces what r holds by byteCount of Memory and one of counter. It gives
// up everything before it waits, since requests that wait for each other's memory would deadlock.
func (r *Reservation) Reserve(ctx context.Context, byteCount int64, counter Resource) (err error) {
	r.count.Release()
	if counter == None && r.IsHeld() && r.memory.TryResize(byteCount) {
		return nil
	}
	r.Release()
	if r.count, err = Reserve(ctx, counter, 1); err == nil {
		r.memory, err = Reserve(ctx, Memory, byteCount)
	}
	return err
}

// TryGrow reports whether r holds at least byteCount of Memory, or could take that much without waiting.
func (r *Reservation) TryGrow(byteCount int64) bool {
	return r.memory == nil || byteCount <= r.memory.amount || r.memory.TryResize(byteCount)
}

// IsHeld reports whether r holds Memory of a Budget.
func (r *Reservation) IsHeld() bool { return r.memory != nil }

// ReleaseCount keeps only the Memory.
func (r *Reservation) ReleaseCount() { r.count.Release() }

// Shrink is ReleaseCount for a request that now needs only byteCount. It never waits.
func (r *Reservation) Shrink(byteCount int64) {
	r.count.Release()
	r.memory.TryResize(byteCount)
}

// Release may be followed by Reserve.
func (r *Reservation) Release() {
	r.count.Release()
	r.memory.Release()
	*r = Reservation{}
}
