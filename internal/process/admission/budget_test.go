package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOversizedReservationRunsAloneOrIsRefused(t *testing.T) {
	budget := NewBudget(BudgetOptions{Pools: map[Resource]PoolOptions{Memory: {Capacity: 100, Reserved: 20}}, MaxRequestMemory: 90})
	ctx := budget.NewContext(t.Context(), "a/app", Low)
	_, err := Reserve(ctx, Memory, 91)
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = Reserve(ctx, Memory, 90)
	require.NoError(t, err)
	assert.EqualValues(t, 60, budget.GetPools()[Memory].GetUsage().Held)
}

func TestRequestsPastTheirShareAreRefusedAtOnce(t *testing.T) {
	budget := NewBudget(BudgetOptions{Pools: map[Resource]PoolOptions{Requests: {Capacity: 4 * connectionSize}}})
	for index, repository := range []string{"a/app", "a/app", "a/app", "a/app", "b/app"} {
		_, _, err := StartLowPriorityRequest(budget.NewContext(t.Context(), repository, High))
		assert.Equal(t, index == 3, err != nil, "request %d", index)
	}
}

func TestOnlyLowPriorityYieldsAndIsNeverStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			priority          Priority
			isSaturated       bool
			runTime, expected time.Duration
		}{
			{High, true, timeSlice, 0}, {Low, false, timeSlice, 0}, {Low, true, timeSlice / 2, 0},
			{Low, true, timeSlice, maxCPUPollCount * cpuPollInterval},
		} {
			ctx := NewBudget(BudgetOptions{IsCPUSaturated: func() bool { return test.isSaturated }}).NewContext(t.Context(), "a/app", test.priority)
			time.Sleep(test.runTime)
			getClass(ctx).account.cpu.ungatedSlices.AllowN(time.Now(), ungatedSliceCount)
			start := time.Now()
			Yield(ctx)
			assert.Equal(t, test.expected, time.Since(start), "%+v", test)
		}
	})
}

func TestJobThatHoldsItsShareOfDiskCanUseTemporaryFiles(t *testing.T) {
	budget := NewBudget(BudgetOptions{Pools: map[Resource]PoolOptions{Disk: {Capacity: 128, Reserved: 16}}})
	ctx := budget.NewContext(t.Context(), "", Low)
	_, err := Reserve(ctx, Disk, GetMaxAmount(ctx, Disk))
	require.NoError(t, err)
	require.NoError(t, NewDiskMeter(ctx).SetSize(10))
	require.NoError(t, NewDiskMeter(ctx).SetSize(10))
	require.ErrorIs(t, NewDiskMeter(ctx).SetSize(10), ErrOverloaded)
}

func TestSharesOfHugeCapacityDoNotOverflow(t *testing.T) {
	for exbibytes := int64(1); exbibytes <= 7; exbibytes++ {
		budget := NewBudget(BudgetOptions{Pools: map[Resource]PoolOptions{Disk: {Capacity: exbibytes << 60}}})
		meter := NewDiskMeter(budget.NewContext(t.Context(), "acme/app", Low))
		require.NoError(t, meter.SetSize(1))
		assert.NoError(t, meter.SetSize(2), "%d EiB", exbibytes)
	}
}
