package merge_test

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func isPackUpload(request objstore.Request) bool {
	return request.Kind == objstore.KindPut && strings.HasSuffix(request.Key, ".pack")
}

// startInstanceWithHook returns an instance that calls hook before each store request that matches.
func startInstanceWithHook(t *testing.T, store objstore.Store, matches func(objstore.Request) bool, hook func()) *maintenancetest.Instance {
	return maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if matches(request) {
			hook()
		}
		return send(ctx)
	}))
}

func TestAdvancedSourceThatIsRewrittenDuringTheUploadIsNotMerged(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other, revisions := maintenancetest.StartInstance(t, store), []string{"descendant", "amended"}
		isRequestOrPack := func(request objstore.Request) bool { return isPackUpload(request) || isRequestUpload(request) }
		var hookCount atomic.Int64
		instance := startInstanceWithHook(t, store, isRequestOrPack, func() {
			if index := int(hookCount.Add(1)) - 1; index < len(revisions) {
				other.Push(testRepository, "0", readBranch(t, other, "0"), readBranch(t, other, revisions[index]))
			}
		})
		base := readMain(other)
		_, err := sendRequest(t.Context(), instance, newKeyedRequest(instance, repostate.BySquash))
		assert.Equal(t, repostate.Stale, getVerdictCode(err), err)
		assert.Equal(t, base, readMain(other))
	})
}

func TestSourceThatAdvancesDuringEveryUploadIsMerged(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other := maintenancetest.StartInstance(t, store)
		var uploadCount atomic.Int64
		instance := startInstanceWithHook(t, store, isPackUpload, func() {
			if count := uploadCount.Add(1); count < 10 {
				tip := readBranch(t, other, "0")
				other.Push(testRepository, "0", tip, maintenancetest.NewCommit(strconv.FormatInt(count, 10), tip))
			}
		})
		assert.Equal(t, repostate.Merged, requireResults(t, instance, newRequest(instance, repostate.BySquash, "0"))[0].Status)
		assert.EqualValues(t, 1, uploadCount.Load())
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}

// The branch 0 may take the workflow of main only while main is the default branch.
func TestMergeObeysDeniedPathsOfADefaultBranchThatChangesDuringTheUpload(t *testing.T) {
	history := newAgentHistory(0)
	history.addCommit("0", files{"shared": "base", "feature": "work"}, "main")
	history.addCommit("main", files{"shared": "base", workflowFile: "2"}, "main")
	newStore := exportBranches(t, history.createRepository(t))
	for newHead, expected := range map[string]repostate.MergeStatus{mainRef: repostate.Merged, "refs/heads/0": repostate.Conflict} {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			other := maintenancetest.StartInstance(t, store)
			var isChanged atomic.Bool
			instance := startInstanceWithHook(t, store, isPackUpload, func() {
				if !isChanged.Swap(true) {
					configureRepository(other, repostate.Configure{Head: newHead})
				}
			})
			request := newRequest(instance, repostate.ByMergeCommit, "main")
			request.Ref, request.Policy = "refs/heads/0", denyingPolicy
			assert.Equal(t, expected, requireResults(t, instance, request)[0].Status, newHead)
		})
	}
}

func TestRenewalThatOverlapsTheEndOfItsMergeReservesNothing(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for attemptDuration := 1400 * time.Millisecond; attemptDuration < 2200*time.Millisecond; attemptDuration += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			slowSlots := objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && request.Kind == objstore.KindCreate {
					ctxtime.Sleep(ctx, 300*time.Millisecond)
				}
				return send(ctx)
			})
			require.NoError(t, <-startSecondMerge(t.Context(), t, slowSlots, attemptDuration))
			time.Sleep(time.Second)
			assert.Empty(t, maintenancetest.StartInstance(t, store).Sync(testRepository).RefLeases, attemptDuration)
		})
	}
}
