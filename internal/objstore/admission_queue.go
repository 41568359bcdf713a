package objstore

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
)

const (
	// New requests may use the tokens of controlInterval at once, and at least minAdmissionBurst.
	minAdmissionBurst = 4
	// For newRequestPeriod after its arrival, a request in the backlog may still use the tokens of new requests.
	newRequestPeriod = time.Second
	// An admission from the backlog costs a token per request, up to maxAdmissionCost, since the pushes that follow go to other instances.
	maxAdmissionCost = 4
	// The backlog admits its newest entry, so that the few requests deferred after an
	// overload wait briefly. One turn in oldestTurnPeriod goes to the oldest, which prevents starvation.
	oldestTurnPeriod = 4
	// Random throttling of half of the reads can make one wait up to maxRandomPermitWait for its permit.
	maxRandomPermitWait = 2 * time.Second
	// scopeCheckInterval also spreads the requests that leave the backlog because their repository is no longer throttled.
	scopeCheckInterval = 5 * time.Second
	// backlogPollInterval separates the admissions from the backlog.
	backlogPollInterval = 50 * time.Millisecond
)

// admissionQueue delays client requests while the store throttles the reads of those in progress. A request that exceeds
// the rate of new requests joins a backlog, which has its own rate, so a past overload does not delay later requests.
// The requests for one repository that arrive within newRequestPeriod are admitted together, and can share their reads. The zero value is ready to use.
type admissionQueue struct {
	mutex                           sync.Mutex
	rate                            admissionRate
	newRequestTokens, backlogTokens float64
	refilledAt                      time.Time
	// backlog holds each *waitingRepository in order of arrival, and backlogByName the newest of each name.
	backlog       list.List
	backlogByName map[string]*waitingRepository
	// turnCount counts the admissions from the backlog.
	turnCount int
	isPolling bool
}

type waitingRepository struct {
	name         string
	element      *list.Element
	arrivedAt    time.Time
	requestCount int
	admitted     chan struct{}
}

// awaitAdmission delays a request only while scope includes its repository.
func (q *admissionQueue) awaitAdmission(ctx context.Context, repository string, scope *throttleScope) error {
	waiting := q.enqueueRequest(repository, !scope.includesRepository(repository))
	if waiting == nil {
		return nil
	}
	defer trace.StartWait(ctx, trace.PhaseQueue)()
	for ctx.Err() == nil && scope.includesRepository(repository) {
		select {
		case <-waiting.admitted:
			return nil
		case <-time.After(scopeCheckInterval):
		case <-ctx.Done():
		}
	}
	q.cancelRequest(waiting)
	return context.Cause(ctx)
}

// enqueueRequest returns nil if the request is admitted at once.
func (q *admissionQueue) enqueueRequest(repository string, isExempt bool) *waitingRepository {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refillTokensLocked()
	if q.tryAdmitNewRequestLocked(isExempt) {
		return nil
	}
	waiting := q.backlogByName[repository]
	if waiting == nil || q.refilledAt.Sub(waiting.arrivedAt) > newRequestPeriod {
		if q.backlogByName == nil {
			q.backlogByName = map[string]*waitingRepository{}
		}
		waiting = &waitingRepository{name: repository, arrivedAt: q.refilledAt, admitted: make(chan struct{})}
		waiting.element, q.backlogByName[repository] = q.backlog.PushBack(waiting), waiting
	}
	waiting.requestCount++
	q.rate.hasDeferred, q.rate.classifier.hasDeferred = true, true
	if !q.isPolling {
		q.isPolling = true
		time.AfterFunc(backlogPollInterval, q.admitBacklog)
	}
	return waiting
}

func (q *admissionQueue) tryAdmitNewRequestLocked(isExempt bool) bool {
	if q.newRequestTokens < 1 && !isExempt && !q.rate.admitsAllNewRequests() {
		return false
	}
	q.newRequestTokens = max(q.newRequestTokens-1, 0)
	q.rate.admittedCount++
	q.rate.classifier.admittedCount++
	return true
}

// cancelRequest keeps the requests of clients that have left from using admissions.
func (q *admissionQueue) cancelRequest(waiting *waitingRepository) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiting.requestCount--; waiting.requestCount == 0 && waiting.element != nil {
		q.removeRepositoryLocked(waiting)
	}
}

func (q *admissionQueue) removeRepositoryLocked(waiting *waitingRepository) {
	q.backlog.Remove(waiting.element)
	if waiting.element = nil; q.backlogByName[waiting.name] == waiting {
		delete(q.backlogByName, waiting.name)
	}
	close(waiting.admitted)
}

func (q *admissionQueue) admitBacklog() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.refillTokensLocked(); q.backlog.Len() > 0 && q.backlogTokens >= 1; {
		element := q.backlog.Back()
		if q.turnCount++; q.turnCount%oldestTurnPeriod == 0 {
			element = q.backlog.Front()
		}
		next, _ := element.Value.(*waitingRepository)
		q.backlogTokens -= min(float64(next.requestCount), maxAdmissionCost)
		q.rate.classifier.admittedCount++
		q.removeRepositoryLocked(next)
	}
	for q.backlog.Len() > 0 {
		newest, _ := q.backlog.Back().Value.(*waitingRepository)
		if q.refilledAt.Sub(newest.arrivedAt) > newRequestPeriod || !q.tryAdmitNewRequestLocked(false) {
			break
		}
		q.removeRepositoryLocked(newest)
	}
	if q.isPolling = q.backlog.Len() > 0; q.isPolling {
		time.AfterFunc(backlogPollInterval, q.admitBacklog)
	}
}

func (q *admissionQueue) refillTokensLocked() {
	now, hasBacklog := time.Now(), q.backlog.Len() > 0
	q.rate.updateRates(now, hasBacklog)
	elapsed, rate := now.Sub(q.refilledAt), q.rate.getNewRequestRate()
	q.newRequestTokens = min(q.newRequestTokens+rate*elapsed.Seconds(), max(rate*controlInterval.Seconds(), minAdmissionBurst))
	if !q.rate.isLimited() {
		q.newRequestTokens = 1
	}
	// Neither an empty backlog nor a pause of the process accumulates tokens.
	if q.backlogTokens += q.rate.getBacklogRate() * min(elapsed, controlInterval).Seconds(); !hasBacklog {
		q.backlogTokens = 0
	}
	q.refilledAt = now
}

// recordRead takes the result of one attempt of a read of priority High.
func (q *admissionQueue) recordRead(isThrottled bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refillTokensLocked()
	q.rate.recordRead(isThrottled)
}

// recordPermitWait takes the time for which a read of priority High has waited for its permit.
func (q *admissionQueue) recordPermitWait(wait time.Duration) {
	if wait > maxRandomPermitWait {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.rate.classifier.recordQueueing()
	}
}
