package admission_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/service/admission"
)

// request is a call of Acquire in its own goroutine.
type request struct {
	key     string
	cancel  context.CancelFunc
	release func()
	err     error
}

func startRequest(queue *admission.Queue, key string) *request {
	ctx, cancel := context.WithCancel(context.Background())
	started := &request{key: key, cancel: cancel}
	go func() { started.release, started.err = queue.Acquire(ctx, key) }()
	synctest.Wait()
	return started
}

func (r *request) isRunning() bool { return r.release != nil }

func (r *request) finish() {
	release := r.release
	r.cancel()
	if release != nil {
		release()
	}
	synctest.Wait()
}

func finishAll(requests []*request) {
	for _, current := range requests {
		current.finish()
	}
}

func TestOneRepositoryLeavesCapacityForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admission.NewQueue(admission.Limits{MaxRunning: 8, MaxWaiting: 100})
		var requests []*request
		for range 50 {
			requests = append(requests, startRequest(queue, "busy"))
		}
		runningCount, waitingCount := queue.GetCounts()
		require.Equal(t, []int{6, 44}, []int{runningCount, waitingCount})

		quiet := startRequest(queue, "quiet")
		require.True(t, quiet.isRunning())
		finishAll(append(requests, quiet))
	})
}

func TestRepositoriesAreAdmittedInRoundRobinOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admission.NewQueue(admission.Limits{MaxRunning: 1, MaxWaiting: 100})
		var requests []*request
		for _, key := range []string{"a", "a", "a", "a", "b", "b", "c"} {
			requests = append(requests, startRequest(queue, key))
		}
		order := ""
		for len(requests) > 0 {
			index := slices.IndexFunc(requests, (*request).isRunning)
			order += requests[index].key
			requests[index].finish()
			requests = slices.Delete(requests, index, index+1)
		}
		require.Equal(t, "abcabaa", order)
	})
}

func TestFullQueueRefusesOnlyItsRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admission.NewQueue(admission.Limits{MaxRunning: 1, MaxWaiting: 1})
		requests := []*request{startRequest(queue, "a"), startRequest(queue, "a"), startRequest(queue, "a"), startRequest(queue, "b")}
		require.NoError(t, requests[1].err)
		require.ErrorIs(t, requests[2].err, admission.ErrOverloaded)
		require.NoError(t, requests[3].err)
		finishAll(requests)
	})
}

// A request waits only if the total or its repository's share is exhausted,
// and neither limit is ever exceeded.
func TestLimitsHoldUnderRandomArrivalsAndCancellations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			const maxRunning, maxRunningPerKey = 4, 3
			queue := admission.NewQueue(admission.Limits{MaxRunning: maxRunning, MaxWaiting: 1000})
			var requests []*request
			defer func() { finishAll(requests) }()
			for range 60 {
				if index := rapid.IntRange(-6, len(requests)-1).Draw(t, "index"); index < 0 {
					requests = append(requests, startRequest(queue, string(rune('a'-index%3))))
				} else {
					requests[index].finish()
					requests[index].finish()
					requests = slices.Delete(requests, index, index+1)
				}
				total, countByKey := 0, map[string]int{}
				for _, current := range requests {
					if current.isRunning() {
						total++
						countByKey[current.key]++
					}
				}
				runningCount, waitingCount := queue.GetCounts()
				require.Equal(t, []int{total, len(requests) - total}, []int{runningCount, waitingCount})
				require.LessOrEqual(t, total, maxRunning)
				for _, current := range requests {
					require.LessOrEqual(t, countByKey[current.key], maxRunningPerKey)
					require.True(t, current.isRunning() || total == maxRunning || countByKey[current.key] == maxRunningPerKey)
				}
			}
		})
	})
}
