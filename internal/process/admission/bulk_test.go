package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyRecentBulkWorkYieldsToOtherProcesses(t *testing.T) {
	for name, test := range map[string]struct {
		isBulk, isShared, isQuiet bool
		age                       time.Duration
		idleShare                 float64
		expectedWait              time.Duration
		isPaced                   bool
	}{
		"saturated machine": {isBulk: true, idleShare: 0.01, expectedWait: maxPause, isPaced: true},
		"busy machine":      {isBulk: true, idleShare: 0.35, expectedWait: maxPause / 4, isPaced: true},
		"idle cores":        {isBulk: true, idleShare: 0.6, isPaced: true},
		"unknown idle time": {isBulk: true, isPaced: true},
		"no pushes":         {isBulk: true, isQuiet: true, idleShare: 0.01},
		"small fetch":       {idleShare: 0.01},
		"shared load":       {isBulk: true, isShared: true, idleShare: 0.01},
		"old request":       {isBulk: true, age: maxBulkAge, idleShare: 0.01},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(BudgetOptions{IsCPUSaturated: func() bool { return false }})
			bootedAt := time.Now().Add(-time.Hour)
			budget.cpu.machine.readIdleTime = func() time.Duration { return time.Duration(test.idleShare * float64(time.Since(bootedAt))) }
			ctx := budget.NewContext(t.Context(), "a/app", Low)
			if test.isBulk {
				ctx = WithBulk(ctx, Bulk{StartedAt: time.Now(), HasBurst: func() bool { return !test.isQuiet }})
			}
			if test.isShared {
				ctx = NewPromotion().Attach(ctx)
			}
			time.Sleep(test.age)
			budget.cpu.machine.measureLoad()
			time.Sleep(minLoadInterval)
			start := time.Now()
			Yield(ctx)
			assert.Equal(t, test.expectedWait, time.Since(start).Round(time.Millisecond), name)
			assert.Equal(t, test.isPaced, IsPaced(ctx), name)
		})
	}
}

func TestIdleTimeIsTheMeanOfTheCores(t *testing.T) {
	assert.Equal(t, 250*time.Second, parseIdleTime("300.25 1000.00\n", 4))
	assert.Zero(t, parseIdleTime("", 0))
}
