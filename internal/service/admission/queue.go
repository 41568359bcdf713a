// Package admission bounds the number of concurrent requests and shares that
// capacity fairly between repositories.
package admission

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
)

// ErrOverloaded reports that a repository's queue is full.
var ErrOverloaded = errors.New("server overloaded")

// Limits configures a Queue.
type Limits struct {
	// MaxRunning limits the requests that run at once. One repository may use
	// three quarters of it, so that another one finds capacity without waiting.
	MaxRunning int
	// MaxWaiting limits the waiting requests of one repository.
	MaxWaiting int
}

// Queue admits requests. When capacity becomes free, repositories with waiting
// requests take turns; the requests of one repository run in arrival order.
type Queue struct {
	limits           Limits
	maxRunningPerKey int

	mutex        sync.Mutex
	runningCount int
	waitingCount int
	// groups holds only the keys that have a running or waiting request.
	groups map[string]*requestGroup
	// eligible holds, in round-robin order, the groups that have a waiting
	// request and are below maxRunningPerKey.
	eligible list.List
}

// requestGroup is the requests of one key.
type requestGroup struct {
	key          string
	runningCount int
	// waiting holds one channel per request, which is closed to admit it.
	waiting         list.List
	eligibleElement *list.Element
}

// NewQueue returns an empty Queue.
func NewQueue(limits Limits) *Queue {
	return &Queue{
		limits:           limits,
		maxRunningPerKey: limits.MaxRunning - limits.MaxRunning/4,
		groups:           map[string]*requestGroup{},
	}
}

// Acquire blocks until a request for the repository key may run. The caller
// must call release when the request ends; further calls have no effect. The
// error is ErrOverloaded or the cause of ctx's cancellation.
func (q *Queue) Acquire(ctx context.Context, key string) (release func(), err error) {
	admitted := make(chan struct{})
	group, element, err := q.enqueue(key, admitted)
	if err != nil {
		return nil, err
	}
	release = sync.OnceFunc(func() { q.remove(group, element, admitted) })
	select {
	case <-admitted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, context.Cause(ctx)
	}
}

// GetCounts returns the number of running and of waiting requests.
func (q *Queue) GetCounts() (runningCount, waitingCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.runningCount, q.waitingCount
}

func (q *Queue) enqueue(key string, admitted chan struct{}) (*requestGroup, *list.Element, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	group := q.groups[key]
	if group == nil {
		group = &requestGroup{key: key}
		q.groups[key] = group
	} else if group.waiting.Len() >= max(q.limits.MaxWaiting, 1) {
		return nil, nil, fmt.Errorf("%w: the limit of %d queued requests for this repository is reached; retry later",
			ErrOverloaded, q.limits.MaxWaiting)
	}
	element := group.waiting.PushBack(admitted)
	q.waitingCount++
	q.updateGroup(group)
	q.admitWaiting()
	return group, element, nil
}

// remove ends a request, whether it is running or still waiting.
func (q *Queue) remove(group *requestGroup, element *list.Element, admitted chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-admitted:
		group.runningCount--
		q.runningCount--
	default:
		group.waiting.Remove(element)
		q.waitingCount--
	}
	q.updateGroup(group)
	q.admitWaiting()
}

func (q *Queue) admitWaiting() {
	for q.runningCount < q.limits.MaxRunning && q.eligible.Len() > 0 {
		group := q.eligible.Front().Value.(*requestGroup)
		q.eligible.MoveToBack(group.eligibleElement)
		close(group.waiting.Remove(group.waiting.Front()).(chan struct{}))
		q.waitingCount--
		q.runningCount++
		group.runningCount++
		q.updateGroup(group)
	}
}

// updateGroup restores the invariants of q.eligible and q.groups for group.
func (q *Queue) updateGroup(group *requestGroup) {
	isEligible := group.waiting.Len() > 0 && group.runningCount < q.maxRunningPerKey
	if isEligible && group.eligibleElement == nil {
		group.eligibleElement = q.eligible.PushBack(group)
	} else if !isEligible && group.eligibleElement != nil {
		q.eligible.Remove(group.eligibleElement)
		group.eligibleElement = nil
	}
	if group.runningCount == 0 && group.waiting.Len() == 0 {
		delete(q.groups, group.key)
	}
}
