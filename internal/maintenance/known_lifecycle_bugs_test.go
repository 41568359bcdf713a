package maintenance_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSweepsFindAPausedOperationOfTheGroupStrategy(t *testing.T) {
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		validatedAt := c.Push(project, "topic", noCommit, topicCommit).Slot
		c.runSweeps(4 * time.Hour)
		author := c.startInstance()
		pause := author.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
		logs := repolog.NewClient(author.Recorder, repolog.Options{Strategy: repolog.Group})
		defer logs.Close()
		var submitErr error
		deletion := startTask(t, func(ctx context.Context) {
			_, submitErr = logs.Open(project).Submit(ctx, repostate.Operation{ValidatedAt: validatedAt, Delete: &repostate.Delete{}}, nil)
		})
		<-pause.Reached
		c.runSweeps(4 * time.Hour)
		pause.Resume()
		<-deletion.done
		require.NoError(t, submitErr)
		require.False(t, c.Sync(project).Exists())
		c.runSweeps(maintenance.DefaultRetention * 3 / 2)
		if packKeys := c.listPacksWithSecret(); len(packKeys) > 0 {
			violation = fmt.Errorf("sweeps keep the deleted repository in %v", packKeys)
		}
	})
	knownbug.ExpectFailure(t, violation, "sweeps keep the deleted repository")
}

func TestSecondCancellationOfARenameIsRejected(t *testing.T) {
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		frozenSlot := c.Submit(project, repostate.Operation{Freeze: &repostate.Freeze{Target: renamed}}).Slot
		c.Submit(project, repostate.Operation{Freeze: &repostate.Freeze{}})
		result, err := c.Open(project).Log.Submit(t.Context(), repostate.Operation{ValidatedAt: frozenSlot, Freeze: &repostate.Freeze{}}, nil)
		require.NoError(t, err)
		if result.Verdict.IsAccepted() {
			violation = errors.New("the log accepts a cancellation on an active repository")
		}
	})
	knownbug.ExpectFailure(t, violation, "accepts a cancellation on an active repository")
}

func TestRedirectThroughAReusedNameDoesNotReadItsWholeLog(t *testing.T) {
	const slotCount = 200
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		renameRepository(c, project, fork)
		for range slotCount {
			c.Submit(fork, repostate.Operation{Fence: &repostate.Fence{}})
		}
		renameRepository(c, fork, renamed)
		c.Submit(fork, repostate.Operation{Create: &repostate.Create{}})
		time.Sleep(time.Minute)
		cold := c.startInstance()
		_, err := cold.Open(project).SyncExisting(t.Context())
		require.ErrorContains(t, err, "renamed to "+string(renamed))
		if readCount := cold.Recorder.GetStats().Counts[objstore.KindGet]; readCount >= slotCount {
			violation = fmt.Errorf("the redirect took %d reads", readCount)
		}
	})
	knownbug.ExpectFailure(t, violation, `the redirect took \d+ reads`)
}
