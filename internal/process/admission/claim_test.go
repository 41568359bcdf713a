package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Every client asks again as soon as its lease ends, and the oldest lease ends first.
func TestNoLeaseStarvesUnderContinuousLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity, reserved, maxAmount = 128, 16, 84
		pool := NewPool(PoolOptions{Capacity: capacity, Reserved: reserved})
		var waiting, running []*Lease
		repositoryNames := map[*Lease]string{}
		enqueue := func(repository string, amount int64, count int) {
			for _, lease := range enqueueLeases(t, pool, repository, Low, amount, count) {
				waiting, repositoryNames[lease] = append(waiting, lease), repository
			}
		}
		drawRepository := func() string {
			return fmt.Sprintf("%d/%d", rapid.IntRange(0, 9).Draw(t, "namespace"), rapid.IntRange(0, 2).Draw(t, "name"))
		}
		for range rapid.IntRange(1, 12).Draw(t, "busyCount") {
			enqueue(drawRepository(), rapid.Int64Range(1, 8).Draw(t, "amount"), 20)
		}
		largeCount := rapid.IntRange(1, 3).Draw(t, "largeCount")
		for range largeCount {
			enqueue(drawRepository(), maxAmount-rapid.Int64Range(0, 70).Draw(t, "reduction"), 1)
		}
		unserved := slices.Clone(waiting[len(waiting)-largeCount:])
		for releaseCount := 0; len(unserved) > 0; releaseCount++ {
			require.Less(t, releaseCount, 20_000, "a lease of %d is starved", unserved[0].amount)
			waiting = slices.DeleteFunc(waiting, func(lease *Lease) bool {
				if isGranted(lease) {
					running = append(running, lease)
					require.LessOrEqual(t, lease.repository.held, int64(capacity/4*3))
					require.LessOrEqual(t, pool.GetUsage().Held, int64(capacity-reserved))
				}
				return isGranted(lease)
			})
			unserved = slices.DeleteFunc(unserved, isGranted)
			oldest := running[0]
			running = running[1:]
			enqueue(repositoryNames[oldest], oldest.amount, 1)
			oldest.Release()
		}
	})
}

func TestBusySiblingDoesNotStarveLargeLease(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 64})
	busy := enqueueLeases(t, pool, "acme/busy", Low, 1, 1000)
	large := enqueueLeases(t, pool, "acme/quiet", Low, 20, 1)
	for _, lease := range busy[:20] {
		lease.Release()
	}
	assert.Equal(t, 1, countGranted(large))
}

func TestLargeWaiterDoesNotBlockItsRepositoryBehindLongLease(t *testing.T) {
	for _, holder := range []string{"acme/app", "acme/sibling", "other/app"} {
		pool := NewPool(PoolOptions{Capacity: 128, Reserved: 16})
		long := enqueueLeases(t, pool, holder, Low, 40, 1)[0]
		large := enqueueLeases(t, pool, "acme/app", Low, 84, 1)[0]
		reads := enqueueLeases(t, pool, "acme/app", Low, 2, 100)
		for index, read := range reads[:50] {
			require.True(t, isGranted(read), "read %d beside a lease of %s", index, holder)
			read.Release()
		}
		long.Release()
		assert.True(t, isGranted(large), "after the lease of %s", holder)
	}
}

func TestLargestLeaseDoesNotWaitForNegligibleLease(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 128, Reserved: 16})
	enqueueLeases(t, pool, "acme/app", Low, 8, 1)
	assert.Equal(t, 1, countGranted(enqueueLeases(t, pool, "acme/app", Low, 84, 1)))
}

func TestResizeDoesNotTakeCapacityOfWaiter(t *testing.T) {
	pool := NewPool(PoolOptions{Capacity: 64})
	growing, finishing := enqueueLeases(t, pool, "a/app", Low, 10, 1)[0], enqueueLeases(t, pool, "b/app", Low, 10, 1)[0]
	large := enqueueLeases(t, pool, "c/app", Low, 48, 1)[0]
	assert.False(t, growing.TryResize(30))
	finishing.Release()
	assert.True(t, isGranted(large))
}

func TestWaitingJobDoesNotMakeMeterFail(t *testing.T) {
	budget := NewBudget(BudgetOptions{Pools: map[Resource]PoolOptions{Disk: {Capacity: 64}}})
	meter := NewDiskMeter(budget.NewContext(t.Context(), "acme/app", Low))
	require.NoError(t, meter.SetSize(20))
	require.Zero(t, countGranted(enqueueLeases(t, budget.pools[Disk], "", Low, 48, 1)))
	assert.NoError(t, meter.SetSize(40))
}

func TestLeaseThatWaitsForItsOwnTenantDelaysNoOtherTenant(t *testing.T) {
	for _, test := range []struct{ holder, other string }{{"acme/app", "other/app"}, {"acme/app", "acme/sibling"}, {"acme/sibling", "other/app"}} {
		pool := NewPool(PoolOptions{Capacity: 128, Reserved: 16})
		enqueueLeases(t, pool, test.holder, Low, 24, 1)
		require.Zero(t, countGranted(enqueueLeases(t, pool, "acme/app", Low, 84, 1)))
		assert.Equal(t, 1, countGranted(enqueueLeases(t, pool, test.other, Low, 48, 1)), "%+v", test)
	}
}
