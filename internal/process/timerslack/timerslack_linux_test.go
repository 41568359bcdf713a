package timerslack

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func init() { Raise() }

func TestThreadsThatStartedBeforeMainHaveTheSlack(t *testing.T) {
	const threadCount = 16
	var locked, finished sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			assert.True(t, hasSlack())
			locked.Done()
			locked.Wait()
		})
	}
	finished.Wait()
}
