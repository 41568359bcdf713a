package repoadmin_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestStalledCreationIsRejectedForACreationInItsFirstSecond(t *testing.T) {
	var violation error
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		stalled := instance{other.Instance, other.admin.WithArrivalTime(time.Now())}
		sendRequests(t, other, newCreateRequest(targetName), newDeleteRequest(targetName))
		time.Sleep(time.Minute)
		other.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
		if newCreateRequest(targetName)(t.Context(), stalled) == nil {
			violation = errors.New("the stalled creation was applied")
		}
	})
	knownbug.ExpectFailure(t, violation, "was applied")
}

func TestRedirectThroughARestoredAndReusedNameDoesNotReadItsWholeLog(t *testing.T) {
	const slotCount = 200
	var violation error
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, renameSource, newDeleteRequest(targetName), restoreTarget)
		for range slotCount {
			other.Submit(targetName, repostate.Operation{Fence: &repostate.Fence{}})
		}
		sendRequests(t, other, newRenameRequest(targetName, "team/third"), newCreateRequest(targetName))
		time.Sleep(time.Minute)
		cold := startInstance(t, store)
		_, err := cold.Open(sourceName).SyncExisting(t.Context())
		require.ErrorContains(t, err, "renamed to team/third")
		if readCount := cold.Recorder.GetStats().Counts[objstore.KindGet]; readCount >= slotCount {
			violation = fmt.Errorf("the redirect took %d reads", readCount)
		}
	})
	knownbug.ExpectFailure(t, violation, `the redirect took \d+ reads`)
}
