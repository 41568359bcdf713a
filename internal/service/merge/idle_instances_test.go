package merge_test

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// pushPastCheckpoints creates so many branches that an idle instance catches up by a checkpoint.
func pushPastCheckpoints(instance *maintenancetest.Instance, round int) {
	const slotsPerCheckpoint = 24
	for index := range 2 * slotsPerCheckpoint {
		branch := fmt.Sprintf("other-%d-%d", round, index)
		instance.Push(testRepository, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
	}
	synctest.Wait()
}

// pushToMain reads the tip on advertising, pushes a child on receiving, and returns the duration.
func pushToMain(t *testing.T, advertising, receiving *maintenancetest.Instance, round int) time.Duration {
	start, tip := time.Now(), readMain(advertising)
	_, err := receiving.TryPush(t.Context(), testRepository, "main", tip, maintenancetest.NewCommit(strconv.Itoa(round), tip))
	require.NoError(t, err)
	return time.Since(start)
}

func TestSlowRequestIsMergedBesideInstancesThatLoadCheckpoints(t *testing.T) {
	const attemptDuration, pushInterval = 70 * time.Second, 47 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*attemptDuration)
		defer cancel()
		store := newStore(t)
		busy, idle := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		result := startSecondMerge(ctx, t, store, attemptDuration)
		for round := 0; len(result) == 0; round++ {
			time.Sleep(pushInterval)
			pushPastCheckpoints(busy, round)
			pushToMain(t, idle, idle, round)
		}
		require.NoError(t, <-result)
	})
}

// startSecondMerge merges the branch 0, and starts a merge of the branch 1 on the same instance, whose uploads of packs then take attemptDuration.
func startSecondMerge(ctx context.Context, t *testing.T, store objstore.Store, attemptDuration time.Duration) <-chan error {
	var isSlow atomic.Bool
	instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) && isSlow.Load() && strings.HasSuffix(request.Key, ".pack") {
			ctxtime.Sleep(ctx, attemptDuration)
		}
		return send(ctx)
	}))
	_, err := squashBranch(ctx, instance, "0")
	require.NoError(t, err)
	isSlow.Store(true)
	result := make(chan error, 1)
	go func() {
		_, err := squashBranch(ctx, instance, "1")
		result <- err
	}()
	return result
}

func TestSlowRequestIsMergedIfAnotherInstanceServesEachAdvertisement(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for _, attemptDuration := range []time.Duration{2 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 8*attemptDuration)
			defer cancel()
			store := newStore(t)
			busy, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
			for round := 0; len(result) == 0; round++ {
				time.Sleep(attemptDuration * 67 / 100)
				pushToMain(t, busy, maintenancetest.StartInstance(t, store), round)
				pushPastCheckpoints(busy, round)
			}
			require.NoError(t, <-result, attemptDuration)
		})
	}
}

func TestLeaseDelaysOnlyItsBranchAndOnlyWhileItsCallRuns(t *testing.T) {
	const attemptDuration, remainingCallDuration = 100 * time.Second, 7 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		store := newStore(t)
		busy, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
		time.Sleep(attemptDuration / 4)
		start := time.Now()
		busy.Push(testRepository, "other", maintenancetest.Commit{}, maintenancetest.NewCommit("other"))
		assert.Less(t, time.Since(start), time.Second, "the push to another branch")
		pushPastCheckpoints(busy, 0)

		time.AfterFunc(remainingCallDuration, cancel)
		duration := pushToMain(t, busy, maintenancetest.StartInstance(t, store), 3)
		assert.Greater(t, duration, remainingCallDuration)
		assert.Less(t, duration, remainingCallDuration+11*time.Second, "the lease expires within 10 s")
		assert.Less(t, pushToMain(t, busy, maintenancetest.StartInstance(t, store), 4), time.Second)
		require.ErrorContains(t, <-result, context.Canceled.Error())
	})
}

// pushThroughNode is pushToMain with the ingester of a server, which merges for the holder of a lease.
func pushThroughNode(t *testing.T, instance *maintenancetest.Instance, round int) (time.Duration, repostate.Verdict) {
	startedAt, tip := time.Now(), readMain(instance)
	child := maintenancetest.NewCommit(strconv.Itoa(round), tip)
	request := ingest.Request{Updates: []repostate.RefUpdate{{Name: mainRef, Old: tip.ID, New: child.ID}}, Pack: bytes.NewReader(child.Pack)}
	result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(testRepository), request)
	require.NoError(t, err)
	assert.NotEqual(t, tip, readMain(instance), result.Verdict)
	return time.Since(startedAt), result.Verdict
}

// checkPushesBesideASlowMerge pushes to main through an instance on the result of wrapStore, while every upload of a merge call takes 2 minutes.
func checkPushesBesideASlowMerge(t *testing.T, wrapStore func(objstore.Store) objstore.Store) (violation error) {
	const attemptDuration, proxyTimeout = 2 * time.Minute, 90 * time.Second
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store, result := newStore(t), make(chan error, 1)
		committer := maintenancetest.StartInstance(t, wrapStore(store))
		go func() { result <- squashSlowly(t, store, attemptDuration, 8*attemptDuration) }()
		for round := 0; len(result) == 0; round++ {
			time.Sleep(17 * time.Second)
			if duration, _ := pushThroughNode(t, committer, round); duration >= proxyTimeout {
				violation = fmt.Errorf("a push yielded for %s, expected less than %s", duration, proxyTimeout)
			}
		}
		require.NoError(t, <-result)
		_, batchCount := readOutcomes(t, store)
		assert.Equal(t, 1, batchCount)
	})
	return violation
}

func TestPushYieldsForLessThanTheTimeoutOfHAProxy(t *testing.T) {
	require.NoError(t, checkPushesBesideASlowMerge(t, func(store objstore.Store) objstore.Store { return store }))
}

// The delay stands for a merge that takes minutes to compute. See journal/bugs/lease-rejects-unchanged-ref.md.
func TestPushYieldsBrieflyToAMergeThatIsSlowOnEveryInstance(t *testing.T) {
	violation := checkPushesBesideASlowMerge(t, func(store objstore.Store) objstore.Store {
		return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if kind, _, _ := keys.ParseDerivedKey(request.Key); kind == keys.MergeRequest && request.Kind == objstore.KindGet {
				ctxtime.Sleep(ctx, 2*time.Minute)
			}
			return send(ctx)
		})
	})
	knownbug.ExpectFailure(t, violation, "^a push yielded for")
}

func TestWaitingPushMergesNoRequestOfARevokedCredential(t *testing.T) {
	const attemptDuration = 3 * time.Minute
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), attemptDuration*14/10)
		defer cancel()
		store := newStore(t)
		committer, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
		time.Sleep(attemptDuration / 2)
		pushToMain(t, committer, committer, 0) // The merge loses its first attempt, and then keeps its lease.
		time.Sleep(15 * time.Second)
		require.NoError(t, revocation.AddEntry(t.Context(), store, revocation.NewSubjectTarget("agent-1"), revocation.Entry{RevokedAt: time.Now()}))
		duration, verdict := pushThroughNode(t, committer, 1)
		assert.Greater(t, duration, 90*time.Second)
		assert.Zero(t, verdict)
		assert.Error(t, <-result)
	})
}

func TestPushYieldsToASlowUploadOnlyUntilTheProxyEndsItsCall(t *testing.T) {
	const attemptDuration, proxyTimeout = 2 * time.Minute, 90 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), proxyTimeout)
		defer cancel()
		store := newStore(t)
		committer, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
		var longestWait time.Duration
		for round := 0; len(result) == 0; round++ {
			time.Sleep(17 * time.Second)
			longestWait = max(longestWait, pushToMain(t, committer, committer, round))
		}
		assert.Greater(t, longestWait, 30*time.Second)
		assert.Less(t, longestWait, proxyTimeout)
	})
}

// The proxy ends each merge call too, and its client repeats it at once.
func TestPushYieldsBrieflyToMergeCallsThatPassThroughHAProxy(t *testing.T) {
	const proxyTimeout, maxCallCount = 90 * time.Second, 8
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for _, attemptDuration := range []time.Duration{40 * time.Second, 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			store, result := newStore(t), make(chan error, 1)
			committer := maintenancetest.StartInstance(t, store)
			go func() {
				err := context.DeadlineExceeded
				for callCount := 0; err != nil && callCount < maxCallCount; callCount++ {
					err = squashSlowly(t, store, attemptDuration, proxyTimeout)
				}
				result <- err
			}()
			for round := 0; len(result) == 0; round++ {
				time.Sleep(17 * time.Second)
				assert.Less(t, pushToMain(t, committer, committer, round), proxyTimeout)
			}
			if err := <-result; attemptDuration < proxyTimeout {
				require.NoError(t, err)
			}
		})
	}
}

func TestMergeThatOutlastsTheTimeoutOfHAProxyRejectsOnlyPushesThatItMakesStale(t *testing.T) {
	const attemptDuration = 2 * time.Minute
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store, result := newStore(t), make(chan error, 1)
		committer := maintenancetest.StartInstance(t, store)
		go func() { result <- squashSlowly(t, store, attemptDuration, 8*attemptDuration) }()
		for round := 0; len(result) == 0; round++ {
			time.Sleep(17 * time.Second)
			tip := readMain(committer)
			pushed, err := committer.TryPush(t.Context(), testRepository, "main", tip, maintenancetest.NewCommit(strconv.Itoa(round), tip))
			require.NoError(t, err)
			assert.NotEqual(t, tip, readMain(committer), pushed.Verdict)
		}
		require.NoError(t, <-result)
	})
}
