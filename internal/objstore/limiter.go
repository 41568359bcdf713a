package objstore

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

// Requests of priority Low hold their size, between minLowPriorityBytes and maxLowPriorityBytes,
// out of lowPriorityBytesInFlight for reads and as much for writes. That limits each to 256
// connections, and bounds the queue that they can build on the link.
const (
	lowPriorityBytesInFlight = 128 << 20
	minLowPriorityBytes      = 512 << 10
	maxLowPriorityBytes      = 16 << 20
	// maxLowPriorityPartCount limits the parts in flight of all uploads above maxLowPriorityBytes.
	maxLowPriorityPartCount = 64
)

// requestClass orders requests by priority, highest first.
type requestClass int

const (
	highClass requestClass = iota
	lowClass
	sweepClass
	classCount
)

// throttleBudgets makes a class yield once the throttled share of the attempts exceeds about perAnswer/(1+perAnswer).
// All instances observe the same share, so the priorities also hold between instances.
var throttleBudgets = [classCount]throttleBudget{
	highClass:  {burst: 16, perAnswer: 3.0 / 2, refillInterval: 125 * time.Millisecond},
	lowClass:   {burst: 4, perAnswer: 1.0 / 20, refillInterval: 333 * time.Millisecond},
	sweepClass: {burst: 2, perAnswer: 1.0 / 96, refillInterval: 3 * time.Second, yieldsToAll: true},
}

// prefixSegmentCount selects one top-level directory of one repository.
const prefixSegmentCount = 3

// Limiter shares the store's request rate and the link among all requests of one instance, in order of
// priority. See journal/store-overload.md for the rate, and journal/instance-budget.md for the link.
type Limiter struct {
	// Reads and writes have separate quotas, and use opposite directions of the link.
	reads, writes *directionLimits
	parts         *admission.Pool
	admissions    admissionQueue
	deletions     deletionPacer
}

type directionLimits struct {
	lowPriorityBytes *admission.Pool
	byClass          [classCount]*adaptiveLimit
	scope            throttleScope
}

// NewLimiter returns a Limiter that has seen no throttling.
func NewLimiter() *Limiter {
	return &Limiter{
		reads: newDirectionLimits(), writes: newDirectionLimits(), parts: admission.NewPool(admission.PoolOptions{Capacity: maxLowPriorityPartCount}),
	}
}

func newDirectionLimits() *directionLimits {
	limits := &directionLimits{lowPriorityBytes: admission.NewPool(admission.PoolOptions{Capacity: lowPriorityBytesInFlight})}
	for class, budget := range throttleBudgets {
		limits.byClass[class] = newAdaptiveLimit(budget)
	}
	return limits
}

type (
	partPoolKey  struct{}
	sweepKey     struct{}
	limitHookKey struct{}
)

// WithRepositoryLimitHook returns a context whose requests call onLimit whenever they may have to wait because the store
// throttles their repository, but not the whole bucket. The caller can then release what other repositories need.
func WithRepositoryLimitHook(ctx context.Context, onLimit func()) context.Context {
	return context.WithValue(ctx, limitHookKey{}, onLimit)
}

func (l *directionLimits) runLimitHook(ctx context.Context) {
	if onLimit, isSet := ctx.Value(limitHookKey{}).(func()); isSet && !l.scope.isBucketWide() {
		onLimit()
	}
}

// WithSweepPriority returns a context of priority Low whose requests are the first to yield when the store throttles.
func WithSweepPriority(ctx context.Context) context.Context {
	return context.WithValue(admission.WithPriority(ctx, admission.Low), sweepKey{}, true)
}

// WithoutSweepPriority reverts ctx from the class of sweeps to that of compaction. It is for a job that holds a claim:
// only one instance runs it, and it must keep up with the pushes, which it cannot at the concurrency of a limited sweep.
func WithoutSweepPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, sweepKey{}, nil)
}

func getRequestClass(ctx context.Context) requestClass {
	switch {
	case admission.GetPriority(ctx) == admission.High:
		return highClass
	case ctx.Value(sweepKey{}) != nil:
		return sweepClass
	default:
		return lowClass
	}
}

// AwaitCapacity delays a new client request for repository while the store throttles reads, so that the pushes in progress commit first.
func (l *Limiter) AwaitCapacity(ctx context.Context, repository string) error {
	return l.admissions.awaitAdmission(ctx, repository, &l.reads.scope)
}

// Wrap returns a Store whose attempts l limits. store must not retry. The result needs a Retrier, because it splits large deletions.
func (l *Limiter) Wrap(store Store) Store {
	return pacedStore{Store: Intercept(store, l.sendLimited), pacer: &l.deletions}
}

func (l *Limiter) sendLimited(ctx context.Context, request Request, send Sender) (response Response, err error) {
	limits, class := l.writes, getRequestClass(ctx)
	if request.Kind.isRead() {
		limits = l.reads
	}
	if entry := getQueueEntry(ctx); entry != nil {
		response, err = entry.sendInTurn(ctx, send)
	} else {
		response, err = l.sendWithPermit(ctx, limits, class, request, send)
	}
	isThrottled := errors.Is(err, ErrThrottled)
	if isThrottled {
		limits.scope.addRepository(getKeyRepository(request.Key))
		limits.runLimitHook(ctx)
	}
	switch {
	case !isThrottled && !isConclusive(err):
	case class == highClass && request.Kind.isRead():
		l.admissions.recordRead(isThrottled)
	case request.Kind == KindPut || request.Kind == KindCreate:
		l.deletions.recordOtherWrite(isThrottled)
	}
	for _, lowerLimit := range limits.byClass[class+1:] {
		lowerLimit.recordResult(err, true)
	}
	return response, err
}

func (l *Limiter) sendWithPermit(ctx context.Context, limits *directionLimits, class requestClass, request Request, send Sender) (_ Response, err error) {
	var permit *admission.Lease
	if class == sweepClass || limits.scope.includesRepository(getKeyRepository(request.Key)) {
		if limits.byClass[class].isActive.Load() {
			limits.runLimitHook(ctx)
		}
		start := time.Now()
		permit, err = limits.byClass[class].acquirePermit(ctx, admission.Waiter{Tenant: getRatePrefix(request.Key), IsRetry: ctx.Value(retriedKey{}) != nil})
		if class == highClass && limits == l.reads {
			l.admissions.recordPermitWait(time.Since(start))
		}
		if err != nil {
			return Response{}, err
		}
	}
	defer permit.Release()
	isLargePut := request.Kind == KindPut && request.Size > maxLowPriorityBytes
	if isLargePut {
		permit.Release() // The duration of the upload has no bound.
	}
	if class != highClass && isLargePut {
		ctx = context.WithValue(ctx, partPoolKey{}, l.parts)
	} else if class != highClass {
		connection, err := limits.lowPriorityBytes.Acquire(ctx, min(max(request.Size, minLowPriorityBytes), maxLowPriorityBytes))
		if err != nil {
			return Response{}, err
		}
		defer connection.Release()
	}
	return limits.byClass[class].sendAttempt(ctx, send)
}

func getRatePrefix(key string) string {
	length := 0
	for range prefixSegmentCount {
		length += strings.IndexByte(key[length:], '/') + 1
	}
	return key[:length]
}

// AcquirePartConnection waits for the connection of one request of a large Put of priority Low,
// which holds none between its requests. In any other context it returns nil at once.
func AcquirePartConnection(ctx context.Context) (*admission.Lease, error) {
	parts, isLargePut := ctx.Value(partPoolKey{}).(*admission.Pool)
	if !isLargePut {
		return nil, nil
	}
	return parts.Acquire(ctx, 1)
}
