package merge_test

import (
	"bytes"
	"context"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestPushIsAcceptedAfterTheMergeThatDelayedItFails(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
		defer cancel()
		store := newStore(t)
		instance, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, time.Hour)
		time.Sleep(4 * time.Second)
		tip := readMain(instance)
		instance.Push(testRepository, "main", tip, maintenancetest.NewCommit("push", tip))
		require.ErrorContains(t, <-result, context.DeadlineExceeded.Error())
	})
}

func TestSlowMergeFinishesBesideMergesWithOld(t *testing.T) {
	const branchCount, attemptDuration = 60, 3 * time.Second
	newStore := exportBranches(t, newAgentHistory(branchCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*attemptDuration)
		defer cancel()
		store := newStore(t)
		result := startSecondMerge(ctx, t, store, attemptDuration)
		defer startMerger(t, store, 2, branchCount, true)()
		assert.NoError(t, <-result)
	})
}

func TestSlowMergeFinishesBesidePushesOfAnInstanceWithAFastClock(t *testing.T) {
	t.Parallel()
	const attemptDuration = 3 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for _, skew := range []time.Duration{objstore.MaxClockSkew + time.Second, 2 * objstore.MaxClockSkew} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*attemptDuration)
			defer cancel()
			store := newStore(t)
			fast, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
			fast.Node.Clock.AddSample(time.Now().Add(skew), time.Now())
			for round := 0; len(result) == 0; round++ {
				tip := readMain(fast)
				child := maintenancetest.NewCommit(strconv.Itoa(round), tip)
				request := ingest.Request{Updates: []repostate.RefUpdate{{Name: mainRef, Old: tip.ID, New: child.ID}}, Pack: bytes.NewReader(child.Pack)}
				_, err := fast.Node.Ingester.Push(t.Context(), fast.Open(testRepository), request)
				require.NoError(t, err)
			}
			assert.NoError(t, <-result, skew)
		})
	}
}

// No other call merges a request from before a pruning.
func TestSlowMergeFromBeforeAPruningFinishesBesideOtherMerges(t *testing.T) {
	const branchCount, attemptDuration = 60, 3 * time.Second
	newStore := exportBranches(t, newAgentHistory(branchCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance, garbage := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("garbage")
		instance.Push(testRepository, "garbage", maintenancetest.Commit{}, garbage)
		instance.Push(testRepository, "garbage", garbage, maintenancetest.Commit{})
		instance.RequireCollect(testRepository, maintenance.Policy{Exhaustive: true})
		require.Greater(t, instance.Sync(testRepository).ValidationFloor, uint64(1))

		slow := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasSuffix(request.Key, ".pack") {
				ctxtime.Sleep(ctx, attemptDuration)
			}
			return send(ctx)
		}))
		defer startMerger(t, store, 1, branchCount, false)()
		ctx, cancel := context.WithTimeout(t.Context(), 5*attemptDuration)
		defer cancel()
		_, err := sendRequest(ctx, slow, newKeyedRequest(slow, repostate.BySquash))
		assert.NoError(t, err)
	})
}
