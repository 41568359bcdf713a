package repoadmin_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// resumeCreationAfterImmediateDeletion repeats and undoes a stalled creation in its first second.
func resumeCreationAfterImmediateDeletion(t *testing.T, writerSkew time.Duration) (violation error) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		writer, err := node.New(store, node.Options{Logs: repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(writerSkew) }}})
		require.NoError(t, err)
		defer writer.Close()
		stalled := instance{other.Instance, other.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
		time.Sleep(time.Millisecond) // The resolution of timestamps.
		sendRequests(t, instance{admin: writer.Admin}, newCreateRequest(targetName), newDeleteRequest(targetName))
		time.Sleep(time.Minute)
		other.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
		if newCreateRequest(targetName)(t.Context(), stalled) == nil {
			violation = errors.New("the stalled creation was applied")
		}
	})
	return violation
}

func TestStalledCreationIsRejectedForACreationInItsFirstSecond(t *testing.T) {
	require.NoError(t, resumeCreationAfterImmediateDeletion(t, 0))
}

func TestStalledCreationIsRejectedForAnImmediateDeletionByASkewedWriter(t *testing.T) {
	require.NoError(t, resumeCreationAfterImmediateDeletion(t, -time.Second))
}

// checkRedirectCost renames the source, runs prepare, and lets freeTarget rename the target before that name is reused.
func checkRedirectCost(t *testing.T, prepare []request, freeTarget request) (violation error) {
	const slotCount = 200
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, append([]request{renameSource}, prepare...)...)
		for range slotCount {
			other.Submit(targetName, repostate.Operation{Fence: &repostate.Fence{}})
		}
		sendRequests(t, other, freeTarget, newCreateRequest(targetName))
		time.Sleep(time.Minute)
		cold := startInstance(t, store)
		_, err := cold.Open(sourceName).SyncExisting(t.Context())
		require.ErrorContains(t, err, "renamed to team/third")
		if readCount := cold.Recorder.GetStats().Counts[objstore.KindGet]; readCount >= slotCount {
			violation = fmt.Errorf("the redirect took %d reads", readCount)
		}
	})
	return violation
}

func TestRedirectThroughARestoredAndReusedNameDoesNotReadItsWholeLog(t *testing.T) {
	require.NoError(t, checkRedirectCost(t, []request{newDeleteRequest(targetName), restoreTarget}, newRenameRequest(targetName, thirdName)))
}

func TestRedirectThroughARenameOfAnEarlierReleaseDoesNotReadItsWholeLog(t *testing.T) {
	violation := checkRedirectCost(t, nil, func(ctx context.Context, server instance) error {
		server.RequireCollect(targetName, maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true, Exhaustive: true}) // It replaces the oldest pack.
		return renameTargetWithoutObservedSlot(ctx, server)
	})
	knownbug.ExpectFailure(t, violation, `the redirect took \d+ reads`)
}
