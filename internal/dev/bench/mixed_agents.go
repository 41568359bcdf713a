package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	busiestPushOperation    = pushOperation + ", busiest repository"
	branchesPerPush         = 20_000
	verificationConcurrency = 64
)

// busiestTraffic is the traffic of the busiest repository.
type busiestTraffic struct {
	*mixedRun
	owners []*branchOwner
	// idleOwners holds those of owners that are not pushing.
	idleOwners chan *branchOwner
	main       *mainTraffic
	events     *eventChecker
	remover    *branchRemover
	oldFetches *oldFetches
}

// branchOwner pushes to a succession of branches in its own directory of refs.
type branchOwner struct {
	name, token string
	// current pushes to the newest branch. It is nil before the first push and after a failed one.
	current     *agent
	branchCount int
	// remainingPushCount is 0 once current is finished.
	remainingPushCount int
	// pushedAt precedes the start of the last push.
	pushedAt time.Time
	// digest covers the branches that are not in expiring.
	digest   refDigest
	expiring expiringBranches
}

func formatOwnerName(index int) string { return fmt.Sprintf("agent-%d", index) }

func (t *busiestTraffic) formatInitialBranch(index int) string {
	return fmt.Sprintf("refs/heads/%s/initial-%d", formatOwnerName(index%t.scaleCount(t.Agents)), index)
}

func (m *mixedRun) newBusiestTraffic() (t *busiestTraffic, err error) {
	f, agentCount := m.busiest, m.scaleCount(m.Agents)
	f.hasRealisticSizes = !m.SmallPushes
	t = &busiestTraffic{mixedRun: m, idleOwners: make(chan *branchOwner, agentCount), main: newMainTraffic(m), events: newEventChecker(m)}
	t.remover, t.oldFetches = &branchRemover{mixedRun: m, events: t.events}, &oldFetches{mixedRun: m}
	for index := m.Generator; index < agentCount; index += m.PushGenerators {
		owner := &branchOwner{name: formatOwnerName(index), expiring: expiringBranches{}}
		if owner.token, err = f.server.CreateToken(f.name, "refs/heads/"+owner.name+"/*"); err != nil {
			return nil, err
		}
		for branchIndex := index; branchIndex < m.scaleCount(m.AgentBranches); branchIndex += agentCount {
			update := gitclient.RefUpdate{Name: t.formatInitialBranch(branchIndex)}
			update.New, _ = f.repository.EncodeEmptyCommit(update.Name)
			owner.digest.recordUpdate(update, nil)
		}
		t.owners = append(t.owners, owner)
		t.idleOwners <- owner
	}
	return t, nil
}

// pushInitialBranches pushes those of all generators.
func (t *busiestTraffic) pushInitialBranches(ctx context.Context) error {
	f, branchCount := t.busiest, t.scaleCount(t.AgentBranches)
	t.harness.logf("pushing %d branches", branchCount)
	return runWorkers(ctx, min(runtime.GOMAXPROCS(0), 4), (branchCount+branchesPerPush-1)/branchesPerPush, func(pushIndex int) error {
		var branches []string
		for index := pushIndex * branchesPerPush; index < min((pushIndex+1)*branchesPerPush, branchCount); index++ {
			branches = append(branches, t.formatInitialBranch(index))
		}
		request, err := f.repository.CreateBranches(branches)
		if err != nil {
			return err
		}
		return getPushError(f.getInstanceClient(0).SendPush(ctx, f.name, request))
	})
}

func (t *busiestTraffic) sendTraffic(ctx context.Context, results *recorder) {
	finishStreams := t.events.startStreams(ctx, results)
	defer finishStreams()
	runLoads(results,
		func(results *recorder) { t.main.sendTraffic(ctx, results) },
		func(results *recorder) { t.oldFetches.sendTraffic(ctx, results) },
		func(results *recorder) {
			t.runArrivals(ctx, results, pushStream, t.PushRate, func(next arrival) { t.pushAndFetch(ctx, results, next) })
		})
	t.remover.deletions.Wait()
}

func (t *busiestTraffic) pushAndFetch(ctx context.Context, results *recorder, next arrival) {
	pushClient, fetchClient := t.busiest.newPushAndFetchClients()
	owner := <-t.idleOwners
	err := t.pushCommit(ctx, results, owner, pushClient, next)
	results.recordOperation(busiestPushOperation, next.scheduledAt, err)
	pusher, isFinished := owner.current, owner.remainingPushCount == 0
	branch := finishedBranch{name: pusher.branch, base: pusher.base, tip: pusher.next.Version, pushedAt: owner.pushedAt}
	if pusher.next.Pack = nil; err != nil {
		owner.current = nil
		t.idleOwners <- owner
		return
	}
	if isFinished {
		t.main.offerBranch(branch)
	}
	var expiryCheck sync.WaitGroup
	defer expiryCheck.Wait()
	expiryCheck.Go(func() {
		if isFinished && isExpiringBranch(branch.name) {
			results.recordFailure(t.remover.checkExpiries(ctx, results, owner))
		}
		t.idleOwners <- owner
	})
	measurePushFetch(results, next.scheduledAt, func() error {
		return t.retryOperation(ctx, results, func(ctx context.Context) error {
			return t.fetchUnlessExpired(ctx, fetchClient, pusher, branch.tip.Commit, branch.pushedAt)
		})
	})
	if isFinished && !isExpiringBranch(branch.name) {
		old := oldBranch{
			owner: owner, name: branch.name, base: branch.base.ID, tip: branch.tip.ID,
			objectCount: branch.tip.Counts.Full - branch.base.Counts.Full, isTemporary: pusher.isTemporary,
		}
		if released, isReleased := t.oldFetches.offerBranch(old, next.random); isReleased {
			t.remover.scheduleDeletion(ctx, results, released)
		}
	}
}

// fetchUnlessExpired accepts the absence of a branch whose lifetime has passed.
func (t *busiestTraffic) fetchUnlessExpired(ctx context.Context, client *gitclient.Client, pusher *agent, commit *repogen.Commit, pushedAt time.Time) error {
	err := pusher.fetchCommit(ctx, client, commit)
	if err == nil || !pusher.isTemporary || !t.hasOutlived(pushedAt.Add(-expiryTolerance), 1) {
		return err
	}
	if refs, listErr := client.ListRefs(ctx, t.busiest.name, pusher.branch); listErr != nil || len(refs) > 0 {
		return err
	}
	return nil
}

// startBranch replaces the current branch of owner by one from the tip of the default branch.
func (t *busiestTraffic) startBranch(owner *branchOwner, random *rand.Rand) {
	if owner.remainingPushCount = t.PushesPerBranch; owner.branchCount == 0 { // Otherwise all agents finish their branches together.
		owner.remainingPushCount -= random.IntN(t.PushesPerBranch)
	}
	owner.current = t.remover.newAgent(owner, t.main.getTip().Version)
}

func (t *busiestTraffic) pushCommit(ctx context.Context, results *recorder, owner *branchOwner, client *gitclient.Client, next arrival) error {
	// An agent abandons a branch that may expire during the push.
	if owner.current == nil || owner.remainingPushCount == 0 || isExpiringBranch(owner.current.branch) && t.hasOutlived(owner.pushedAt, 0.5) {
		t.startBranch(owner, next.random)
	}
	pusher := owner.current
	owner.remainingPushCount--
	if err := pusher.preparePush(); err != nil {
		return err
	}
	ctxtime.SleepUntil(ctx, next.scheduledAt)
	update := pusher.getRequest().Updates[0]
	recordOutcome := t.events.expectUpdate(update)
	owner.pushedAt = time.Now()
	err := pusher.pushWithRetries(withDueTime(ctx, next.scheduledAt), client, t.newRetryHandler(ctx, results))
	recordOutcome(err)
	if isExpiringBranch(update.Name) {
		owner.expiring.recordUpdate(update, owner.pushedAt, err)
	} else {
		owner.digest.recordUpdate(update, err)
	}
	return err
}

// verify checks the value of every branch, and fetches the last commit of each agent again.
func (t *busiestTraffic) verify(ctx context.Context, run *report.Run) {
	f, results := t.busiest, &recorder{run: run, histograms: map[string][]report.Histogram{}}
	run.AddFailure(runWorkers(ctx, verificationConcurrency, len(t.owners), func(index int) error {
		owner := t.owners[index]
		err := errors.Join(owner.digest.checkListing(ctx, f.client, f.name, "refs/heads/"+owner.name+"/"), t.remover.checkExpiries(ctx, results, owner))
		if err != nil || owner.current == nil {
			return err
		}
		return t.fetchUnlessExpired(ctx, f.client, owner.current, owner.current.next.Commit, owner.pushedAt)
	}))
	t.remover.addCounts(run)
	t.main.verify(ctx, run)
	run.AddFailure(f.sampleFetch(ctx, f.listSampledPushes()))
	f.verifySamples(ctx, &recorder{run: run})
}
