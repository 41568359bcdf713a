package merge_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func TestMergesThatChangeNothingDoNotDelayEachOther(t *testing.T) {
	const branchCount = 40
	history := newAgentHistory(0)
	history.addCommit("conflicting", files{"shared": "theirs"}, "main")
	for index := range branchCount {
		history.addCommit(strconv.Itoa(index), files{"shared": "ours"}, "main")
	}
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		repo, startedAt := instance.Open(testRepository), time.Now()
		sources := []merge.Source{{Repository: repo, Revision: "main"}, {Repository: repo, Revision: "conflicting"}}
		sendRequest := func(index int) []merge.Result {
			request := merge.Request{Actor: "agent", Ref: fmt.Sprint("refs/heads/", index), Sources: sources, ID: repostate.RequestID(index)}
			results, err := instance.Node.Merger.MergeSources(t.Context(), repo, request)
			assert.NoError(t, err)
			return results
		}
		var calls sync.WaitGroup
		var results [branchCount][]merge.Result
		for index := range branchCount {
			calls.Go(func() { results[index] = sendRequest(index) })
		}
		calls.Wait()
		assert.Less(t, time.Since(startedAt), 20*maintenancetest.StoreLatency)
		for _, result := range results {
			assert.Equal(t, repostate.UpToDate, result[0].Status)
			assert.Equal(t, []string{"shared"}, result[1].Paths)
		}

		tip := maintenancetest.Commit{ID: results[1][0].Tip}
		instance.Push(testRepository, "1", tip, maintenancetest.NewCommit("later", tip))
		assert.Equal(t, results[1], sendRequest(1), "a copy gets the first answer")
	})
}

// startSlowInstance returns an instance whose pushes take delayPerByte more for each byte, as if it had to compute them.
func startSlowInstance(t *testing.T, store objstore.Store, delayPerByte time.Duration) *maintenancetest.Instance {
	return maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			ctxtime.Sleep(ctx, delayPerByte*time.Duration(request.Size))
		}
		return send(ctx)
	}))
}

// startCommitter pushes commits to main, with a pause of interval before each.
func startCommitter(t *testing.T, store objstore.Store, interval time.Duration) (stop func()) {
	committer := maintenancetest.StartInstance(t, store)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			time.Sleep(interval)
			tip := readMain(committer)
			_, err := committer.TryPush(t.Context(), testRepository, "main", tip, maintenancetest.NewCommit(strconv.Itoa(index), tip))
			assert.NoError(t, err)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// mergeBranches merges the branches 0 to branchCount-1, repeated up to sourceCount, into main.
func mergeBranches(ctx context.Context, instance *maintenancetest.Instance, branchCount, sourceCount int) error {
	repo, request := instance.Open(testRepository), merge.Request{Actor: "large", Ref: mainRef}
	for index := range sourceCount {
		request.Sources = append(request.Sources, merge.Source{Repository: repo, Revision: strconv.Itoa(index % branchCount)})
	}
	_, err := instance.Node.Merger.MergeSources(ctx, repo, request)
	return err
}

func TestLaterCallsServeASlowRequestThatFillsABatch(t *testing.T) {
	const branchCount = 5
	newStore := exportBranches(t, newAgentHistory(branchCount+1).createRepository(t))
	for _, age := range []time.Duration{0, 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			slow, other := startSlowInstance(t, store, time.Second), maintenancetest.StartInstance(t, store)
			ctx, cancel := context.WithTimeout(t.Context(), age+time.Minute)
			defer cancel()
			var call sync.WaitGroup
			defer call.Wait()
			call.Go(func() { _ = mergeBranches(ctx, slow, branchCount, merge.MaxSourceCount) }) // Its own push outlasts ctx.
			time.Sleep(age + time.Second)
			requireSquash(t, other, strconv.Itoa(branchCount))
			logged, _ := readOutcomes(t, store)
			assert.Contains(t, logged, "large", "age %s", age)
		})
	}
}

// runBesideCommitter calls test while main gets a commit every 2 s.
func runBesideCommitter(t *testing.T, branchCount int, delayPerByte time.Duration, test func(context.Context, *maintenancetest.Instance)) {
	git := newAgentHistory(branchCount).createRepository(t)
	newStore := exportBranches(t, git)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		defer startCommitter(t, store, 2*time.Second)()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		test(ctx, startSlowInstance(t, store, delayPerByte))
	})
}

func TestBatchThatIsSlowerThanTheIntervalBetweenPushesIsMerged(t *testing.T) {
	t.Parallel()
	const callCount = 100
	runBesideCommitter(t, callCount, 50*time.Microsecond, func(ctx context.Context, instance *maintenancetest.Instance) {
		var calls errgroup.Group
		for index := range callCount {
			calls.Go(func() error {
				_, err := squashBranch(ctx, instance, strconv.Itoa(index))
				return err
			})
		}
		assert.NoError(t, calls.Wait())
	})
}

func TestRequestThatIsSlowerThanEveryIntervalBetweenPushesIsMerged(t *testing.T) {
	const sourceCount = 10
	runBesideCommitter(t, sourceCount, time.Millisecond, func(ctx context.Context, instance *maintenancetest.Instance) {
		assert.NoError(t, mergeBranches(ctx, instance, sourceCount, sourceCount))
	})
}

func TestPushesYieldToAMergeThatKeepsLosing(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		defer startCommitter(t, store, 0)()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := squashBranch(ctx, startSlowInstance(t, store, 200*time.Microsecond), "0")
		assert.NoError(t, err)
	})
}

func TestSlowRequestDoesNotBlockLaterCalls(t *testing.T) {
	t.Parallel()
	const branchCount = 30
	runBesideCommitter(t, branchCount+1, 300*time.Microsecond, func(ctx context.Context, instance *maintenancetest.Instance) {
		largeContext, cancel := context.WithCancel(ctx)
		var call sync.WaitGroup
		defer call.Wait()
		defer cancel()
		call.Go(func() { _ = mergeBranches(largeContext, instance, branchCount, merge.MaxSourceCount) })
		time.Sleep(5 * time.Second)
		repo := instance.Open(testRepository)
		request := merge.Request{Actor: "small", Ref: mainRef, Sources: []merge.Source{{Repository: repo, Revision: strconv.Itoa(branchCount)}}}
		_, err := instance.Node.Merger.MergeSources(ctx, repo, request)
		assert.NoError(t, err)
	})
}
