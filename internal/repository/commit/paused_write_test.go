package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// forEachChangedDependency runs test on each kind of write, with operations that change what it depends on, and do not repeat it.
func forEachChangedDependency(t *testing.T, test func(t *testing.T, operation repostate.Operation, changes operations)) {
	setHead := func(name string) repostate.Operation { return newConfigure(repostate.Configure{Head: name}) }
	for name, write := range map[string]lateWrite{
		"push, reused name":           {operation: newPush(3, 1, 0, 3), later: operations{deletion, creation}},
		"Git LFS upload, reused name": {operation: lfsUpload, later: operations{deletion, creation}},
		"branch deletion":             {operation: newPush(2, 1, 2, 0), later: operations{newPush(2, 1, 2, 3), newPush(2, 1, 3, 2)}},
		"setting":                     {operation: setHead("refs/heads/2"), later: operations{setHead("refs/heads/3")}},
	} {
		t.Run(name, func(t *testing.T) { test(t, write.operation, write.later) })
	}
}

func TestWriteThatWaitedDoesNotOverwriteALaterChange(t *testing.T) {
	forEachChangedDependency(t, func(t *testing.T, operation repostate.Operation, changes operations) {
		for _, isPaused := range []bool{false, true} {
			for name, write := range map[string]lateWrite{
				"change at once":                {},
				"change at once, no sample":     {lacksClockSample: true},
				"later change of a slow writer": {laterDelay: stallDuration, writerSkew: -clockSkew},
			} {
				write.operation, write.later, write.isPaused, write.headDelay = operation, changes, isPaused, 10*time.Second
				t.Run(fmt.Sprint(name, ", paused ", isPaused), write.requireRefused)
			}
		}
	})
}

func TestWriteThatWasSentAfterAChangeDuringThePauseApplies(t *testing.T) {
	forEachChangedDependency(t, func(t *testing.T, operation repostate.Operation, changes operations) {
		for name, write := range map[string]lateWrite{
			"at once":              {earlierAge: testLatency},
			"later":                {earlierAge: stallDuration},
			"later, skewed reader": {earlierAge: stallDuration, readerSkew: -clockSkew},
			"later, skewed writer": {earlierAge: stallDuration, writerSkew: clockSkew},
		} {
			write.operation, write.earlier, write.isPaused, write.headDelay = operation, changes, true, 10*time.Second
			t.Run(name, write.requireApplied)
		}
	})
}
