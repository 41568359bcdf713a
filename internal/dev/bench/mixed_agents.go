package bench

import (
	"context"
	"fmt"
	"runtime"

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
}

// branchOwner pushes to a succession of branches in its own directory of refs.
type branchOwner struct {
	name, token string
	// current pushes to the newest branch. It is nil before the first push and after a failed one.
	current     *agent
	branchCount int
	// remainingPushCount is 0 once current is finished.
	remainingPushCount int
	digest             refDigest
}

func formatOwnerName(index int) string { return fmt.Sprintf("agent-%d", index) }

func (t *busiestTraffic) formatInitialBranch(index int) string {
	return fmt.Sprintf("refs/heads/%s/initial-%d", formatOwnerName(index%t.scaleCount(t.Agents)), index)
}

func (m *mixedRun) newBusiestTraffic() (t *busiestTraffic, err error) {
	f, agentCount := m.busiest, m.scaleCount(m.Agents)
	f.hasRealisticSizes = !m.SmallPushes
	t = &busiestTraffic{mixedRun: m, idleOwners: make(chan *branchOwner, agentCount), main: newMainTraffic(m), events: newEventChecker(m)}
	for index := m.Generator; index < agentCount; index += m.PushGenerators {
		owner := &branchOwner{name: formatOwnerName(index)}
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
	runLoads(results, func(results *recorder) { t.main.sendTraffic(ctx, results) }, func(results *recorder) {
		t.runArrivals(ctx, results, pushStream, t.PushRate, func(next arrival) { t.pushAndFetch(ctx, results, next) })
	})
}

func (t *busiestTraffic) pushAndFetch(ctx context.Context, results *recorder, next arrival) {
	pushClient, fetchClient := t.busiest.newPushAndFetchClients()
	owner := <-t.idleOwners
	err := t.pushCommit(ctx, results, owner, pushClient, next)
	results.recordOperation(busiestPushOperation, next.scheduledAt, err)
	pusher, version, isFinished := owner.current, owner.current.next.Version, owner.remainingPushCount == 0
	if pusher.next.Pack = nil; err != nil {
		owner.current = nil
	}
	t.idleOwners <- owner
	if err != nil {
		return
	}
	if isFinished {
		t.main.offerBranch(finishedBranch{name: pusher.branch, base: pusher.base, tip: version})
	}
	measurePushFetch(results, next.scheduledAt, func() error {
		return t.retryOperation(ctx, results, func(ctx context.Context) error { return pusher.fetchCommit(ctx, fetchClient, version.Commit) })
	})
}

func (t *busiestTraffic) pushCommit(ctx context.Context, results *recorder, owner *branchOwner, client *gitclient.Client, next arrival) error {
	if owner.current == nil || owner.remainingPushCount == 0 {
		if owner.remainingPushCount = t.PushesPerBranch; owner.branchCount == 0 { // Otherwise all agents finish their branches together.
			owner.remainingPushCount -= next.random.IntN(t.PushesPerBranch)
		}
		owner.branchCount++
		owner.current = t.busiest.newAgent(fmt.Sprintf("%s/%d", owner.name, owner.branchCount), t.main.getTip().Version)
		owner.current.token = owner.token
	}
	pusher := owner.current
	owner.remainingPushCount--
	if err := pusher.preparePush(); err != nil {
		return err
	}
	ctxtime.SleepUntil(ctx, next.scheduledAt)
	update := pusher.getRequest().Updates[0]
	recordOutcome := t.events.expectUpdate(update)
	err := pusher.pushWithRetries(ctx, client, t.newRetryHandler(ctx, results))
	recordOutcome(err)
	owner.digest.recordUpdate(update, err)
	return err
}

// verify checks the value of every branch, and fetches the last commit of each agent again.
func (t *busiestTraffic) verify(ctx context.Context, run *report.Run) {
	f := t.busiest
	run.AddFailure(runWorkers(ctx, verificationConcurrency, len(t.owners), func(index int) error {
		owner := t.owners[index]
		if err := owner.digest.checkListing(ctx, f.client, f.name, "refs/heads/"+owner.name+"/"); err != nil || owner.current == nil {
			return err
		}
		return owner.current.fetchCommit(ctx, f.client, owner.current.next.Commit)
	}))
	t.main.verify(ctx, run)
	run.AddFailure(f.sampleFetch(ctx, f.listSampledPushes()))
	f.verifySamples(ctx, &recorder{run: run})
}
