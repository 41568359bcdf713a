package admission

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// enqueueLeases returns count leases, which may be waiting.
func enqueueLeases(t require.TestingT, pool *Pool, repository string, priority Priority, amount int64, count int) (leases []*Lease) {
	for range count {
		lease, err := pool.enqueue(class{repository: repository, priority: priority}, amount)
		require.NoError(t, err)
		leases = append(leases, lease)
	}
	return leases
}

func isGranted(lease *Lease) bool { return lease.repository != nil && lease.position == nil }

func countGranted(leases []*Lease) int {
	return len(leases) - len(slices.DeleteFunc(slices.Clone(leases), isGranted))
}

func TestBusyTenantsLeaveRoomForAnother(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 72, Reserved: 8})
	for _, step := range []struct {
		repository    string
		priority      Priority
		expectedCount int
	}{
		{"a/app", Low, 48}, {"a/fork", Low, 8}, {"a/other", Low, 0}, {"b/app", Low, 6}, {"c/app", Low, 1}, {"a/app", High, 6},
	} {
		assert.Equal(t, step.expectedCount, countGranted(enqueueLeases(t, pool, step.repository, step.priority, 1, 100)), "%+v", step)
	}
}

func TestOrderIsPriorityThenNamespaceThenRepository(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 1})
	names := []string{"z/z", "a/1", "a/1", "a/2", "a/3", "b/1", "b/1"}
	var leases []*Lease
	for _, name := range names {
		leases = append(leases, enqueueLeases(t, pool, name, Low, 1, 1)...)
	}
	names, leases = append(names, "push"), append(leases, enqueueLeases(t, pool, "a/1", High, 1, 1)...)
	var order []string
	for index := 0; index >= 0; index = slices.IndexFunc(leases, isGranted) {
		order = append(order, names[index])
		leases[index].Release()
	}
	assert.Equal(t, []string{"z/z", "push", "a/1", "b/1", "a/2", "b/1", "a/3", "a/1"}, order)
}

func TestLargeLeaseIsNeitherStarvedNorBlocksSmallTenants(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 64})
	busy := enqueueLeases(t, pool, "busy/app", Low, 1, 1000)
	large := enqueueLeases(t, pool, "large/app", Low, 48, 1)
	assert.Equal(t, 1, countGranted(enqueueLeases(t, pool, "small/app", Low, 1, 1)))
	for _, lease := range busy[:48] {
		lease.Release()
	}
	assert.Equal(t, 1, countGranted(large))
}

func TestFullQueueRefusesOnlyItsRepository(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 1, MaxWaiting: 2})
	enqueueLeases(t, pool, "a/app", Low, 1, 3)
	_, err := pool.enqueue(class{repository: "a/app", priority: Low}, 1)
	require.ErrorIs(t, err, ErrOverloaded)
	enqueueLeases(t, pool, "a/fork", Low, 1, 1)
	enqueueLeases(t, pool, "a/app", High, 1, 1)
}

func TestDemotedWorkOvertakesOnlyItsOwnRepository(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 1, MaxWaiting: 2})
	clones, other := enqueueLeases(t, pool, "a/app", Low, 1, 3), enqueueLeases(t, pool, "b/app", Low, 1, 1)
	demoted := getClass(Demote((*Budget)(nil).NewContext(t.Context(), "a/app", High)))
	firstPush, err := pool.enqueue(demoted, 1)
	require.NoError(t, err)
	secondPush, err := pool.enqueue(demoted, 1)
	require.NoError(t, err)
	for index, lease := range []*Lease{clones[0], firstPush, other[0], secondPush, clones[1], clones[2]} {
		require.True(t, isGranted(lease), "lease %d", index)
		lease.Release()
	}
}

func TestCanceledWaitHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(PoolOptions{Capacity: 1})
		first := enqueueLeases(t, pool, "", High, 1, 1)[0]
		ctx, cancel := context.WithTimeout(t.Context(), 1)
		defer cancel()
		_, err := pool.Acquire(ctx, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		first.Release()
		assert.Equal(t, Usage{Capacity: 1}, pool.GetUsage())
	})
}

func TestPoolStaysWithinItsCapacityAndServesEveryLease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity, reserved = 40, 8
		pool := NewPool(PoolOptions{Capacity: capacity, Reserved: reserved})
		leases, amounts := []*Lease{nil}, rapid.Int64Range(0, capacity-reserved)
		t.Repeat(map[string]func(*rapid.T){
			"acquire": func(t *rapid.T) {
				index := rapid.IntRange(0, 7).Draw(t, "tenant")
				leases = append(leases, enqueueLeases(t, pool, fmt.Sprintf("%d/%d", index&1, index&2), Priority(index/4), amounts.Draw(t, "amount"), 1)...)
			},
			"release": func(t *rapid.T) { leases[rapid.IntRange(0, len(leases)-1).Draw(t, "index")].Release() },
			"resize": func(t *rapid.T) {
				if lease := leases[rapid.IntRange(0, len(leases)-1).Draw(t, "index")]; lease != nil && isGranted(lease) {
					lease.TryResize(amounts.Draw(t, "amount"))
				}
			},
			"": func(t *rapid.T) {
				require.LessOrEqual(t, pool.GetUsage().Held, int64(capacity))
				require.LessOrEqual(t, pool.roots[Low].held, int64(capacity-reserved))
			},
		})
		for index := slices.IndexFunc(leases[1:], isGranted); index >= 0; index = slices.IndexFunc(leases[1:], isGranted) {
			leases[1+index].Release()
		}
		require.Equal(t, Usage{Capacity: capacity}, pool.GetUsage())
		require.Empty(t, pool.roots[Low].children)
	})
}

// A request waits only if the capacity or its repository's share is exhausted, and no repository holds more than 3/4.
func TestLimitsHoldUnderRandomArrivalsAndCancellations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity, maxRunningPerRepository = 4, 3
		pool := NewPool(PoolOptions{Capacity: capacity})
		leasesByRepository := map[string][]*Lease{}
		for range 60 {
			name := rapid.SampledFrom([]string{"a/app", "b/app", "c/app"}).Draw(t, "repository")
			leases := leasesByRepository[name]
			if index := rapid.IntRange(-3, len(leases)-1).Draw(t, "index"); index < 0 {
				leasesByRepository[name] = append(leases, enqueueLeases(t, pool, name, Low, 1, 1)...)
			} else {
				leases[index].Release()
				leases[index].Release()
				leasesByRepository[name] = slices.Delete(leases, index, index+1)
			}
			allLeases := slices.Concat(slices.Collect(maps.Values(leasesByRepository))...)
			runningCount := countGranted(allLeases)
			require.LessOrEqual(t, runningCount, capacity)
			require.Equal(t, runningCount, pool.GetUsage().RunningCount)
			require.Equal(t, len(allLeases)-runningCount, pool.GetUsage().WaitingCount)
			for _, leases := range leasesByRepository {
				grantedCount, freeCount := countGranted(leases), capacity-runningCount
				require.LessOrEqual(t, grantedCount, maxRunningPerRepository)
				if freeCount > 0 && (grantedCount == 0 || grantedCount+1 <= 3*(freeCount-1)) {
					require.Len(t, leases, grantedCount, "a lease waits within the share of its repository")
				}
			}
		}
	})
}
