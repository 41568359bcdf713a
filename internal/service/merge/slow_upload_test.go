package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
)

// Each repeated upload takes putDelay too, so an attempt takes 3 times putDelay.
func TestRequestWithSlowUploadsIsMergedBesideInstancesThatLoadCheckpoints(t *testing.T) {
	t.Parallel()
	const putDelay, pushInterval = 70 * time.Second, 47 * time.Second
	const attemptDuration, maxDuration = 3 * putDelay, 8 * putDelay
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store, result := newStore(t), make(chan error, 1)
		busy, idle := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		go func() {
			startedAt := time.Now()
			err := squashSlowly(t, store, putDelay, 8*attemptDuration)
			assert.LessOrEqual(t, time.Since(startedAt), maxDuration)
			result <- err
		}()
		for round := 0; len(result) == 0; round++ {
			time.Sleep(pushInterval)
			pushPastCheckpoints(busy, round)
			pushToMain(t, idle, idle, round)
		}
		require.NoError(t, <-result)
	})
}
