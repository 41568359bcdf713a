package admission

import (
	"cmp"
	"context"
)

const (
	// MaxSmallRequestSize is the size of a request's body up to which it may keep priority High.
	MaxSmallRequestSize = 1 << 20
	// connectionSize approximates the stacks and the buffers of one request.
	connectionSize = 64 << 10
	// spareDiskShare is the reciprocal of the share of Disk up to which UseSpareDisk grants it.
	spareDiskShare = 2
	// jobMeterTenant owns the Meters of background jobs, whose own reservation may be their whole share. No namespace has this name.
	jobMeterTenant = "(jobs)"
)

// Meter charges an amount that grows while it is in use. It never waits, so it
// cannot deadlock with the leases of its request. A nil *Meter has no limit.
type Meter struct {
	ctx         context.Context //nolint:containedctx // A Meter lives as long as its request.
	resource    Resource
	description string
	lease       *Lease
}

// NewDiskMeter returns the Meter of one temporary file.
func NewDiskMeter(ctx context.Context) *Meter {
	return &Meter{ctx: ctx, resource: Disk, description: "temporary disk space"}
}

// UseSpareDisk calls grow if a file that its request can do without may grow by byteCount. A push is
// refused without disk space. byteCount is charged meanwhile, so concurrent calls cannot pass the limit together.
func UseSpareDisk(ctx context.Context, byteCount int64, grow func() error) (hasGrown bool) {
	meter := NewDiskMeter(WithOptionalDisk(ctx))
	defer meter.Close()
	return meter.SetSize(byteCount) == nil && !exceedsShare(ctx, Disk, spareDiskShare) && grow() == nil
}

// HasSpareDisk reports whether byteCount more bytes fit the share of Disk that UseSpareDisk grants. It charges nothing.
func HasSpareDisk(ctx context.Context, byteCount int64) bool {
	pool := getClass(ctx).getPool(Disk)
	if pool == nil {
		return true
	}
	usage := pool.GetUsage()
	return usage.Held+byteCount <= usage.Capacity/spareDiskShare
}

// NewRequestMeter returns a Meter of the resource Requests.
func NewRequestMeter(ctx context.Context) *Meter {
	return &Meter{ctx: ctx, resource: Requests, description: "memory for waiting requests"}
}

// NewStreamMeter returns a Meter of the resource Streams.
func NewStreamMeter(ctx context.Context) *Meter {
	return &Meter{ctx: ctx, resource: Streams, description: "memory for HTTP/2 streams"}
}

// SetSize fails with ErrOverloaded if byteCount exceeds the tenant's share. Above
// MaxSmallRequestSize the amount has priority Low, and SetSize calls Yield.
func (m *Meter) SetSize(byteCount int64) error {
	if m == nil {
		return nil
	}
	if byteCount > MaxSmallRequestSize {
		if getClass(m.ctx).priority == High {
			m.lease.Release()
			m.ctx, m.lease = Demote(m.ctx), nil
		}
		Yield(m.ctx)
	}
	if owner := getClass(m.ctx); m.lease == nil && owner.getPool(m.resource) != nil {
		owner.repository = cmp.Or(owner.repository, jobMeterTenant)
		m.lease = owner.getPool(m.resource).openEmptyLease(owner)
	}
	if !m.lease.tryResize(byteCount, false) && !m.resizeByRevocation(byteCount) { // A job that can wait must not make a request fail.
		return NewOverloadError("this repository's share of the %s is in use", m.description)
	}
	return nil
}

// SetSizeOrOverflow is SetSize for a Meter of Requests. If that refuses work of priority
// High, it charges overflowByteCount to Overflow instead, as do all later calls.
func (m *Meter) SetSizeOrOverflow(byteCount, overflowByteCount int64) (hasOverflowed bool, err error) {
	if m.resource != Overflow {
		if err := m.SetSize(byteCount); err == nil || getClass(m.ctx).priority != High {
			return false, err
		}
		m.Close()
		m.resource = Overflow
	}
	return true, m.SetSize(overflowByteCount)
}

// TrySetOptionalSize is SetSize for an amount that the request can do without. It leaves a third of the resource to new requests.
func (m *Meter) TrySetOptionalSize(byteCount int64) bool {
	if pool := getClass(m.ctx).getPool(m.resource); pool != nil && m.lease == nil {
		if usage := pool.GetUsage(); usage.Held+byteCount > usage.Capacity/3*2 {
			return false
		}
	}
	return m.SetSize(byteCount) == nil
}

// Close returns the amount. SetSize may follow.
func (m *Meter) Close() {
	if m != nil {
		m.lease.Release()
		m.lease = nil
	}
}

// StartLowPriorityRequest charges a connection to Requests until end, or refuses it at once.
func StartLowPriorityRequest(ctx context.Context) (_ context.Context, end func(), err error) {
	ctx = WithPriority(ctx, Low)
	meter := NewRequestMeter(ctx)
	if err := meter.SetSize(connectionSize); err != nil {
		meter.Close()
		return nil, nil, err
	}
	return ctx, meter.Close, nil
}
