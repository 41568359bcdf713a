package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

const (
	// stalledOperation is a push that waited for a paused instance, which no server can make faster.
	stalledOperation = pushOperation + ", sent to a paused instance"
	maxAttempts      = 10
)

// BurstFaults measures the burst while collection runs, instances fail, and the store is slow, failing and throttled.
type BurstFaults struct {
	Pushes        int           `help:"Number of agents, each of which pushes once." default:"300" positive:""`
	Spread        time.Duration `help:"Window over which the pushes arrive." default:"2s"`
	InstanceShare float64       `help:"Fraction of the instances that are killed or paused, besides two current combiners." default:"0.1"`
	Pause         time.Duration `help:"Length of a pause." default:"3s"`
	SlowRate      float64       `help:"Fraction of the store requests that take 0.3 to 1 s." default:"0.01"`
	ErrorRate     float64       `help:"Fraction of the store requests that get 503, 409 or no reply." default:"0.01"`
	HAProxy       bool          `name:"haproxy" help:"Push through the haproxy in PATH with deploy/haproxy.cfg, and also cut instances off from the store. Clients never repeat a push."`
	CutOffShare   float64       `help:"With --haproxy, fraction of the instances that are cut off, besides a current combiner." default:"0.05"`
}

// Run runs the workload.
func (w *BurstFaults) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no store and no second instance.
	return h.runOnEachTarget(ctx, defaultInstanceCount, w.runOnFixture)
}

func (w *BurstFaults) addStoreFaults(faults *faultproxy.Faults) {
	setFaultRates(faults, w.SlowRate, w.ErrorRate)
	faults.Throttle = true
}

// setFaultRates makes slowRate of the store requests take 0.3 to 1 s, and errorRate get 503, 409 or no reply.
func setFaultRates(faults *faultproxy.Faults, slowRate, errorRate float64) {
	faults.SlowRate, faults.SlowLatency = slowRate, faultproxy.DurationRange{Min: 300 * time.Millisecond, Max: time.Second}
	faults.UnavailableRate, faults.LostReplyRate, faults.ConflictRate = errorRate/2, errorRate/2, errorRate/2
}

func (w *BurstFaults) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	if h.cluster.Processes == nil {
		return target.ErrNotOwned
	}
	agents, err := f.addAgents(ctx, w.Pushes)
	if err != nil {
		return err
	}
	if err := h.resetInstances(ctx, f, "", true); err != nil {
		return err
	}
	var balancerURL string
	if w.HAProxy {
		balancer, err := h.cluster.StartHAProxy(ctx)
		if err != nil {
			return err
		}
		defer balancer.Kill()
		balancerURL = balancer.URL
	}
	err = h.cluster.RunWithFaults(ctx, w.addStoreFaults, func() error {
		label := fmt.Sprintf("%d pushes in %s under faults", w.Pushes, w.Spread)
		_, err := h.measureRun(ctx, f.server, label, func(results *recorder) { w.runBurst(ctx, h, agents, balancerURL, results) })
		return err
	})
	if err != nil {
		return err
	}
	// Verification then reads only what is in the store.
	if err := h.resetInstances(ctx, f, "", false); err != nil {
		return err
	}
	run := h.Report.Runs[len(h.Report.Runs)-1]
	run.AddFailure(h.checkSingleUpdates(ctx, f.name))
	return h.finishRun(ctx, f, run)
}

// checkSingleUpdates fails if the log of a repository has accepted two updates of one ref.
func (h *Harness) checkSingleUpdates(ctx context.Context, repositoryName string) error {
	events, err := h.cluster.ListEvents(ctx, repositoryName)
	isUpdated := map[string]bool{}
	for _, event := range events {
		for _, update := range event.Updates {
			if isUpdated[update.Ref] {
				return fmt.Errorf("the push to %s was applied again in slot %d", update.Ref, event.Slot)
			}
			isUpdated[update.Ref] = true
		}
	}
	return err
}

// startFaults fails instances and runs collection. stop waits for both to end.
func (w *BurstFaults) startFaults(ctx context.Context, h *Harness, repositoryName string, results *recorder) (injector *faultInjector, stop func()) {
	injector = newFaultInjector(h.cluster, w.Pause)
	var isDone atomic.Bool
	var background sync.WaitGroup
	background.Go(func() {
		injector.failInstances(ctx, h.newRandom(faultStream), w.InstanceShare, w.Spread, killFault, pauseFault)
	})
	combinerFaults := []instanceFault{killFault, pauseFault}
	if w.HAProxy {
		combinerFaults = append(combinerFaults, cutOffFault)
		background.Go(func() { injector.failInstances(ctx, h.newRandom(cutOffStream), w.CutOffShare, w.Spread, cutOffFault) })
	}
	background.Go(func() {
		results.recordFailure(injector.failCombiners(ctx, repositoryName, w.Spread, combinerFaults...))
	})
	background.Go(func() {
		for err := error(nil); err == nil && !isDone.Load(); {
			err = h.cluster.Settle(ctx, repositoryName)
			results.recordFailure(err)
		}
	})
	return injector, func() {
		isDone.Store(true)
		background.Wait()
		injector.finishFaults(results.run)
	}
}

// runBurst pushes through balancerURL, or directly to the instances if that is empty.
func (w *BurstFaults) runBurst(ctx context.Context, h *Harness, agents []*agent, balancerURL string, results *recorder) {
	f := agents[0].fixture
	injector, stopFaults := w.startFaults(ctx, h, f.name, results)
	var retryCount atomic.Int64
	arrivals := drawArrivals(h.newRandom(pushStream), len(agents), w.Spread)
	runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
		if balancerURL != "" {
			results.recordOperation(pushOperation, scheduledAt, agents[index].push(ctx, f.client.WithURL(balancerURL)))
			return
		}
		route := &route{injector: injector}
		err := agents[index].pushWithRetries(ctx, f.client.WithRouter(route.pickURL), func(error) { retryCount.Add(1) })
		if route.isStalled() {
			results.recordOperation(stalledOperation, scheduledAt, err)
		} else {
			results.recordOperation(pushOperation, scheduledAt, err)
		}
	})
	stopFaults()
	results.run.AddMetric("pushes repeated after a lost connection", float64(retryCount.Load()), "")
}

// pushWithRetries is push with retryPush.
func (a *agent) pushWithRetries(ctx context.Context, client *gitclient.Client, prepareRetry func(error)) error {
	return a.pushWith(ctx, func(ctx context.Context) error {
		return retryPush(ctx, client.WithToken(a.token), a.fixture.name, a.getRequest(), prepareRetry)
	})
}

// retryPush repeats request after an error, as a user would. A push whose
// outcome was unknown has succeeded once the advertisement shows its new value.
func retryPush(ctx context.Context, client *gitclient.Client, repository string, request gitclient.PushRequest, prepareRetry func(error)) error {
	update, mayBeApplied := request.Updates[0], false
	for attemptCount := 1; ; attemptCount++ {
		result := client.Push(ctx, repository, request)
		err := getPushError(result)
		if err == nil || attemptCount > 1 && result.Advertised != nil && result.Advertised[update.Name] == update.New {
			return nil
		}
		isRejected := result.Outcome == gitclient.OutcomeRejected || result.Outcome == gitclient.OutcomePossibleResend
		if errors.Is(err, gitclient.ErrStale) || isRejected && !mayBeApplied || attemptCount == maxAttempts || ctx.Err() != nil {
			return err
		}
		// A rejection is right only if an earlier attempt was applied, which the next advertisement shows.
		mayBeApplied = !isRejected && (mayBeApplied || result.Outcome == gitclient.OutcomeUnknown)
		prepareRetry(err)
	}
}
