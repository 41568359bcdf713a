package merge_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
)

func TestSlowRequestIsMergedBesideInstancesThatLoadCheckpoints(t *testing.T) {
	const attemptDuration, pushInterval, slotsPerCheckpoint = 70 * time.Second, 47 * time.Second, 24
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	var mergeError error
	synctest.Test(t, func(t *testing.T) {
		store, result := newStore(t), make(chan error, 1)
		busy, idle := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		go func() { result <- squashSlowly(t, store, attemptDuration, 8*attemptDuration) }()
		for round := 0; len(result) == 0; round++ {
			time.Sleep(pushInterval)
			for index := range 2 * slotsPerCheckpoint {
				branch := fmt.Sprintf("other-%d-%d", round, index)
				busy.Push(testRepository, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
			}
			synctest.Wait()
			tip := readMain(idle)
			_, err := idle.TryPush(t.Context(), testRepository, "main", tip, maintenancetest.NewCommit(strconv.Itoa(round), tip))
			require.NoError(t, err)
		}
		mergeError = <-result
	})
	knownbug.ExpectFailure(t, mergeError, context.DeadlineExceeded.Error())
}
