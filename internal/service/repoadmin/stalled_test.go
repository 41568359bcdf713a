package repoadmin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// orderMargin is the age from which the store's clock proves that a slot precedes a request.
const orderMargin = 2 * time.Second

func sampleStoreClock(i instance) {
	i.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
}

func restoreTarget(ctx context.Context, i instance) error {
	_, err := i.admin.Restore(ctx, actor, targetName, repoadmin.RestoreOptions{})
	return err
}

func TestStalledRequestIsRejectedOnlyForACreationAfterItsArrival(t *testing.T) {
	reuseTarget := []request{newCreateRequest(targetName), newDeleteRequest(targetName)}
	reuseSource := []request{newDeleteRequest(sourceName), newCreateRequest(sourceName)}
	for name, testCase := range map[string]struct {
		send     request
		conflict []request
	}{
		"create":        {newCreateRequest(targetName), reuseTarget},
		"restore":       {restoreTarget, reuseTarget},
		"fork target":   {forkSource, reuseTarget},
		"rename target": {renameSource, reuseTarget},
		"fork source":   {forkSource, reuseSource},
		"rename source": {renameSource, reuseSource},
		"delete":        {newDeleteRequest(sourceName), reuseSource},
		"configure":     {newConfigureRequest(repoadmin.Changes{DefaultBranch: "next"}), reuseSource},
	} {
		for _, skew := range []time.Duration{-25 * time.Second, 0, 25 * time.Second} {
			t.Run(fmt.Sprint(name, ", skew ", skew), func(t *testing.T) {
				runWithSource(t, func(t *testing.T, store objstore.Store, stalled instance) {
					writer, err := node.New(store, node.Options{Logs: repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(skew) }}})
					require.NoError(t, err)
					defer writer.Close()
					sampleStoreClock(stalled)
					earlier := instance{stalled.Instance, stalled.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
					time.Sleep(2 * time.Second)
					sendRequests(t, instance{admin: writer.Admin}, testCase.conflict...)
					time.Sleep(5 * time.Second)
					later := instance{stalled.Instance, stalled.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
					time.Sleep(time.Minute)

					require.ErrorIs(t, testCase.send(t.Context(), earlier), commit.ErrUnorderedChange)
					require.NoError(t, testCase.send(t.Context(), later))
				})
			})
		}
	}
}

func TestStalledCreationWithinTheResolutionOfTheStoreClock(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		earlier := instance{other.Instance, other.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
		time.Sleep(time.Second)
		sendRequests(t, other, newCreateRequest(targetName), newDeleteRequest(targetName))
		time.Sleep(orderMargin)
		sampleStoreClock(other)
		later := instance{other.Instance, other.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
		time.Sleep(time.Minute)
		sampleStoreClock(other)

		require.ErrorIs(t, newCreateRequest(targetName)(t.Context(), earlier), commit.ErrUnorderedChange)
		sendRequests(t, later, newCreateRequest(targetName))
	})
}

func TestStalledCreationIsRejectedIfAnImmediateRepetitionIsUndoneLater(t *testing.T) {
	for _, send := range []request{newCreateRequest(targetName), forkSource} {
		for _, undo := range []request{newDeleteRequest(targetName), newRenameRequest(targetName, thirdName)} {
			runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
				stalled := instance{other.Instance, other.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
				sendRequests(t, other, send)
				time.Sleep(2 * time.Second)
				sendRequests(t, other, undo)
				sampleStoreClock(other)
				require.ErrorIs(t, send(t.Context(), stalled), commit.ErrUnorderedChange)
			})
		}
	}
}
