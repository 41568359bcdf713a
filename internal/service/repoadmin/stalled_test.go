package repoadmin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func restoreTarget(ctx context.Context, i instance) error {
	_, err := i.admin.Restore(ctx, actor, targetName, repoadmin.RestoreOptions{})
	return err
}

func TestStalledRequestIsRejectedOnlyForACreationAfterItsArrival(t *testing.T) {
	reuseTarget := []request{newCreateRequest(targetName), newDeleteRequest(targetName)}
	reuseSource := []request{newDeleteRequest(sourceName), newCreateRequest(sourceName)}
	for name, testCase := range map[string]struct {
		send         request
		conflict     []request
		expectedCode repostate.VerdictCode
	}{
		"create":        {newCreateRequest(targetName), reuseTarget, repostate.AlreadyExists},
		"restore":       {restoreTarget, reuseTarget, repostate.AlreadyExists},
		"fork target":   {forkSource, reuseTarget, repostate.AlreadyExists},
		"rename target": {renameSource, reuseTarget, repostate.AlreadyExists},
		"fork source":   {forkSource, reuseSource, repostate.NotFound},
		"rename source": {renameSource, reuseSource, repostate.NotFound},
		"delete":        {newDeleteRequest(sourceName), reuseSource, repostate.NotFound},
		"configure":     {newConfigureRequest(repoadmin.Changes{DefaultBranch: "next"}), reuseSource, repostate.NotFound},
	} {
		for _, skew := range []time.Duration{-25 * time.Second, 0, 25 * time.Second} {
			t.Run(fmt.Sprint(name, ", skew ", skew), func(t *testing.T) {
				runWithSource(t, func(t *testing.T, store objstore.Store, stalled instance) {
					writer, err := node.New(store, node.Options{Logs: repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(skew) }}})
					require.NoError(t, err)
					defer writer.Close()
					earlier := instance{stalled.Instance, stalled.admin.WithArrivalTime(time.Now())}
					time.Sleep(2 * time.Second)
					sendRequests(t, instance{admin: writer.Admin}, testCase.conflict...)
					time.Sleep(5 * time.Second)
					later := instance{stalled.Instance, stalled.admin.WithArrivalTime(time.Now())}
					time.Sleep(time.Minute)

					requireCode(t, testCase.expectedCode, testCase.send(t.Context(), earlier))
					require.NoError(t, testCase.send(t.Context(), later))
				})
			})
		}
	}
}

func TestStalledCreationWithinTheResolutionOfTheStoreClock(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		earlier := instance{other.Instance, other.admin.WithArrivalTime(time.Now())}
		time.Sleep(time.Second)
		sendRequests(t, other, newCreateRequest(targetName), newDeleteRequest(targetName))
		later := instance{other.Instance, other.admin.WithArrivalTime(time.Now())}
		time.Sleep(time.Minute)
		other.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())

		requireCode(t, repostate.AlreadyExists, newCreateRequest(targetName)(t.Context(), earlier))
		sendRequests(t, later, newCreateRequest(targetName))
	})
}

func TestStalledCreationIsRejectedIfAnImmediateRepetitionIsUndoneLater(t *testing.T) {
	for _, send := range []request{newCreateRequest(targetName), forkSource} {
		for _, undo := range []request{newDeleteRequest(targetName), newRenameRequest(targetName, thirdName)} {
			runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
				stalled := instance{other.Instance, other.admin.WithArrivalTime(time.Now())}
				sendRequests(t, other, send)
				time.Sleep(2 * time.Second)
				sendRequests(t, other, undo)
				other.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
				requireCode(t, repostate.AlreadyExists, send(t.Context(), stalled))
			})
		}
	}
}
