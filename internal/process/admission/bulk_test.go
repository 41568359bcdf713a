package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyRecentBulkWorkYieldsToOtherProcesses(t *testing.T) {
	for name, test := range map[string]struct {
		isBulk, isShared bool
		age              time.Duration
		load             float64
		expectedWait     time.Duration
		isPaced          bool
	}{
		"saturated machine": {isBulk: true, age: timeSlice, load: 3, expectedWait: maxMachinePollCount * machinePollInterval, isPaced: true},
		"idle cores":        {isBulk: true, age: timeSlice, load: 0.5, isPaced: true},
		"small fetch":       {age: timeSlice, load: 3},
		"shared load":       {isBulk: true, isShared: true, age: timeSlice, load: 3},
		"old request":       {isBulk: true, age: maxBulkAge, load: 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(BudgetOptions{IsCPUSaturated: func() bool { return false }})
			budget.cpu.readMachineLoad = func() float64 { return test.load }
			ctx := budget.NewContext(t.Context(), "a/app", Low)
			if test.isBulk {
				ctx = WithBulk(ctx, Bulk{StartedAt: time.Now(), HasBurst: func() bool { return true }})
			}
			if test.isShared {
				ctx = NewPromotion().Attach(ctx)
			}
			time.Sleep(test.age)
			start := time.Now()
			Yield(ctx)
			assert.Equal(t, test.expectedWait, time.Since(start), name)
			assert.Equal(t, test.isPaced, IsPaced(ctx), name)
		})
	}
}

func TestMachineLoadExcludesTheReadingThread(t *testing.T) {
	assert.InDelta(t, 0.75, parseMachineLoad("0.52 0.58 0.59 4/467 12345\n", 4), 0)
	assert.Zero(t, parseMachineLoad("", 0))
}
