package admission

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/dustin/go-humanize"
)

// Resource names a Pool of a Budget, also in metrics.
type Resource string

const (
	// None has no limit.
	None Resource = ""
	// Memory is in bytes, and excludes the caches.
	Memory Resource = "memory"
	// Disk is the bytes of temporary files.
	Disk Resource = "disk"
	// Requests is the bytes of what requests hold even while they wait: connections, parsed arguments and pack plans.
	Requests Resource = "request"
	// States is the bytes of the states that are being loaded.
	States Resource = "state"
	// Refs is the bytes of the large tables of refs and Git LFS entries that running requests keep in memory.
	Refs Resource = "refs"
	// Overflow is the bytes of the writes that are being received although Requests has no room for them.
	Overflow Resource = "overflow"
	// Streams is the bytes of the running git and Git LFS reads that share an HTTP/2 connection.
	Streams Resource = "stream"
)

// These count the requests that are working, and not waiting for their client.
const (
	Pushes       Resource = "push"
	Fetches      Resource = "fetch"
	LFSTransfers Resource = "lfs"
	APIRequests  Resource = "api"
)

// BudgetOptions configures a Budget.
type BudgetOptions struct {
	// Pools omits the resources that have no limit.
	Pools map[Resource]PoolOptions
	// MaxRequestMemory is the amount of Memory above which Reserve fails. 0 means no limit.
	MaxRequestMemory int64
	// IsCPUSaturated makes Yield wait. If it is nil, Yield never waits.
	IsCPUSaturated func() bool
	// AwaitStoreCapacity implements the function of that name. If it is nil, that never waits.
	AwaitStoreCapacity func(ctx context.Context, repository string) error
}

// Budget holds the resources of one process.
type Budget struct {
	pools              map[Resource]*Pool
	maxRequestMemory   int64
	cpu                cpuGate
	revocable          revocableFiles
	awaitStoreCapacity func(context.Context, string) error
}

// account is the use of a Budget by one request or background job.
type account struct {
	*Budget
	// timeSliceEnd is the time since cpuGate.epoch until which Yield returns at once.
	timeSliceEnd atomic.Int64
	caches       cacheCharge
}

// NewBudget returns a Budget of which nothing is held.
func NewBudget(options BudgetOptions) *Budget {
	b := &Budget{pools: map[Resource]*Pool{}, maxRequestMemory: options.MaxRequestMemory, cpu: newCPUGate(options.IsCPUSaturated)}
	b.awaitStoreCapacity = options.AwaitStoreCapacity
	for resource, poolOptions := range options.Pools {
		b.pools[resource] = NewPool(poolOptions)
	}
	return b
}

// GetPools returns a map that callers must not modify.
func (b *Budget) GetPools() map[Resource]*Pool { return b.pools }

// NewContext returns the context of one request for repository, or of a
// background job if that is empty. b may be nil, which has no limits.
func (b *Budget) NewContext(ctx context.Context, repository string, priority Priority) context.Context {
	created := class{priority: priority, repository: repository}
	if b != nil {
		created.account = &account{Budget: b}
		created.account.startTimeSlice()
	}
	return context.WithValue(ctx, classKey{}, created)
}

// WithRepository is NewContext, with priority High, in the Budget of ctx.
func WithRepository(ctx context.Context, repository string) context.Context {
	var budget *Budget
	if parent := getClass(ctx).account; parent != nil {
		budget = parent.Budget
	}
	return budget.NewContext(ctx, repository, High)
}

func (c class) getPool(resource Resource) *Pool {
	if c.account == nil {
		return nil
	}
	return c.account.pools[resource]
}

// AwaitStoreCapacity delays a new client request for repository while the work in progress needs the store's whole request rate.
func AwaitStoreCapacity(ctx context.Context, repository string) error {
	if account := getClass(ctx).account; account != nil && account.awaitStoreCapacity != nil {
		return account.awaitStoreCapacity(ctx, repository)
	}
	return nil
}

// ClampMemory reduces an upper bound of a request's Memory to the most that Reserve accepts.
func ClampMemory(ctx context.Context, byteCount int64) int64 {
	if account := getClass(ctx).account; account != nil && account.maxRequestMemory > 0 {
		return min(byteCount, account.maxRequestMemory)
	}
	return byteCount
}

// Reserve is Pool.Acquire in the Budget of ctx. An amount above a repository's
// share is reduced to that, so such requests run one at a time.
func Reserve(ctx context.Context, resource Resource, amount int64) (*Lease, error) {
	owner := getClass(ctx)
	pool := owner.getPool(resource)
	if pool == nil {
		return nil, nil
	}
	if limit := owner.account.maxRequestMemory; resource == Memory && limit > 0 && amount > limit {
		return nil, refusalError{fmt.Errorf("%w: it needs about %s of memory, and the limit is %s",
			ErrTooLarge, humanize.IBytes(uint64(amount)), humanize.IBytes(uint64(limit)))}
	}
	lease, err := pool.Acquire(ctx, min(amount, GetMaxAmount(ctx, resource)))
	if lease != nil && resource == Memory {
		lease.caches = &owner.account.caches
		lease.caches.addReservations(1)
	}
	return lease, err
}

// OpenEmptyLease returns a lease of amount 0 for TryResize, or nil if resource has no limit.
func OpenEmptyLease(ctx context.Context, resource Resource) *Lease {
	owner := getClass(ctx)
	if pool := owner.getPool(resource); pool != nil {
		return pool.openEmptyLease(owner)
	}
	return nil
}

// GetMaxAmount returns a repository's share of resource, which is the most that Reserve grants.
func GetMaxAmount(ctx context.Context, resource Resource) int64 {
	pool := getClass(ctx).getPool(resource)
	if pool == nil {
		return math.MaxInt64
	}
	return getMaxShare(pool.GetUsage().Capacity-pool.reserved, repositoryShareRatio)
}

// GetUsage returns the zero Usage if resource has no limit.
func GetUsage(ctx context.Context, resource Resource) Usage {
	if pool := getClass(ctx).getPool(resource); pool != nil {
		return pool.GetUsage()
	}
	return Usage{}
}
