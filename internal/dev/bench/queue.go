package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	queueCheckName = "ci"
	// queueDirectory holds one file for each merged source.
	queueDirectory = "queued"
)

// Queue measures agents that land through a merge queue, and a CI that follows the event stream.
type Queue struct {
	Entries     int           `help:"Number of entries." default:"1500" positive:""`
	Depth       int           `help:"Number of open entries above which no agent adds one." default:"300" positive:""`
	Rate        float64       `help:"Entries per second that agents add while the queue is below that depth." default:"100" positive:""`
	CIDuration  time.Duration `help:"Time that CI takes for each candidate." default:"2s" name:"ci-duration"`
	FailureRate float64       `help:"Fraction of the sources that fail CI." default:"0.01"`
	Kill        float64       `help:"Fraction of the instances to kill in the first 20 s." placeholder:"FRACTION"`
}

// Run runs the workload.
func (w *Queue) Run(ctx context.Context, h *Harness) error {
	repository, err := h.setUp(ctx, defaultInstanceCount, "default")
	if err != nil {
		return err
	}
	f := h.newFixture(h.cluster, repository)
	f.hasForeignRefs = true // The branches of failed entries remain.
	if err := h.importFixtures(ctx, f); err != nil {
		return err
	}
	history := newQueueHistory(repository.GetHead(), w.Entries)
	for _, index := range h.newRandom(pushStream).Perm(w.Entries)[:int(min(w.FailureRate, 1)*float64(w.Entries))] {
		history.sources[index].isBroken = true
	}
	startSlot, err := w.prepareSources(ctx, h, f)
	if err != nil {
		return err
	}
	var elapsed time.Duration
	run, err := h.measureRun(ctx, f.server, fmt.Sprintf("%d entries, at most %d open", w.Entries, w.Depth), func(results *recorder) {
		var faults sync.WaitGroup
		faults.Go(func() { h.prepareKills(ctx, w.Kill, 20*time.Second)(results) })
		load := &queueLoad{Queue: w, fixture: f, results: results, history: history, openEntries: make(chan struct{}, w.Depth)}
		results.recordFailure(load.run(ctx, startSlot))
		elapsed = time.Since(results.startedAt)
		faults.Wait()
	})
	if err != nil {
		return err
	}
	if w.Kill > 0 { // The balancer avoids the killed instances.
		f.client = f.client.WithURL(h.cluster.GetEndpoints().BalancerURL)
	}
	mergedPaths := history.listMergedPaths()
	run.AddMetric("landings", float64(len(mergedPaths))/elapsed.Seconds(), "/s")
	run.AddMetric("values of the branch, each tested", float64(history.updateCount), "")
	run.AddMetric("candidates per entry", float64(len(history.isBrokenByCandidate))/float64(w.Entries), "")
	run.AddFailure(stockgit.RunInTemporaryRepository(ctx, func(git stockgit.Directory) error { return f.checkLandedFiles(ctx, git, mergedPaths) }))
	return h.finishRun(ctx, f, run)
}

func getQueueBranch(index int) string { return fmt.Sprintf("%s/%d", queueDirectory, index) }

func getQueuePath(index int) string { return fmt.Sprintf("%s/%d/%d", queueDirectory, index%32, index) }

// prepareSources creates a branch with one new file for each entry, sets the rule and warms the instances. It returns the slot of the rule.
func (w *Queue) prepareSources(ctx context.Context, h *Harness, f *fixture) (slot uint64, _ error) {
	h.logf("creating branches: %d", w.Entries)
	head := f.repository.GetHead()
	err := h.cluster.RunWithoutLatency(ctx, func() error {
		return runWorkers(ctx, 16, w.Entries, func(index int) error {
			return f.getInstanceClient(0).CallAPI(ctx, http.MethodPost, f.name+"/commits", map[string]any{
				"ref": getQueueBranch(index), "old": "", "parents": []string{head.ID.String()}, "message": "Add a file",
				"changes": []any{map[string]string{"path": getQueuePath(index), "content": strconv.Itoa(index)}},
			}, nil)
		})
	})
	if err != nil {
		return 0, err
	}
	var description struct{ Slot uint64 }
	rule := map[string]any{"pattern": head.Name, "required_checks": []string{queueCheckName}, "merge_queue": true}
	if err := f.client.CallAPI(ctx, http.MethodPatch, f.name, map[string]any{"ref_rules": []any{rule}}, &description); err != nil {
		return 0, err
	}
	return description.Slot, h.resetInstances(ctx, f, "", true)
}

// checkLandedFiles requires that stock git finds exactly expectedPaths under queueDirectory in the default branch.
func (f *fixture) checkLandedFiles(ctx context.Context, git stockgit.Directory, expectedPaths []string) error {
	tip, err := f.fetchMerged(ctx, git, nil)
	if err != nil {
		return err
	}
	output, err := git.Run(ctx, "ls-tree", "-r", "--name-only", tip.String(), queueDirectory)
	paths := strings.Fields(output)
	if slices.Sort(paths); err == nil && !slices.Equal(paths, expectedPaths) {
		return fmt.Errorf("the default branch has %d files of sources, which are not the %d of the merged entries", len(paths), len(expectedPaths))
	}
	return err
}

// queueLoad is the agents and the CI of one run.
type queueLoad struct {
	*Queue
	fixture *fixture
	results *recorder
	history *queueHistory
	// openEntries has one element for each entry whose outcome the event stream has not had.
	openEntries chan struct{}
	clients     sync.WaitGroup
}

// run returns when every entry has ended. startSlot precedes the first one.
func (l *queueLoad) run(ctx context.Context, startSlot uint64) error {
	defer l.clients.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(l.fixture.timeout, func() { cancel(fmt.Errorf("no event for %s", l.fixture.timeout)) })
	defer stallTimer.Stop()
	l.clients.Go(func() { l.addEntries(ctx) })
	for position := strconv.FormatUint(startSlot, 10); ctx.Err() == nil; ctxtime.Sleep(ctx, retryDelay) { // The instance of the stream may be killed.
		var violation error
		_ = l.fixture.readEvents(ctx, position, func(data []byte) error {
			stallTimer.Reset(l.fixture.timeout)
			position, violation = l.handleEvent(ctx, data)
			return violation
		})
		if errors.Is(violation, errQueueDrained) {
			return nil
		} else if violation != nil {
			return violation
		}
	}
	return context.Cause(ctx)
}

func (l *queueLoad) addEntries(ctx context.Context) {
	for index := range l.Entries {
		select {
		case <-ctx.Done():
			return
		case l.openEntries <- struct{}{}:
		}
		startedAt := l.history.recordAddition(index)
		l.clients.Go(func() {
			body := map[string]any{"ref": l.history.branch.Name, "source": getQueueBranch(index), "delete_source": true}
			l.post(ctx, "queue call", "/queue", body, startedAt)
		})
		ctxtime.Sleep(ctx, time.Duration(float64(time.Second)/l.Rate))
	}
}

// retryDelay separates the attempts of a request whose instance may have been killed.
const retryDelay = 100 * time.Millisecond

// post records a request as operation. It repeats one without a final answer, under the same idempotency key.
func (l *queueLoad) post(ctx context.Context, operation, path string, body map[string]any, startedAt time.Time) {
	client := l.fixture.client.WithIdempotencyKey("bench")
	for {
		err := client.CallAPI(ctx, http.MethodPost, l.fixture.name+path, body, nil)
		if ctx.Err() != nil { // The last entry has ended.
			return
		}
		if refusal, isAnswer := errors.AsType[*gitclient.StatusError](err); err == nil || l.Kill == 0 || isAnswer && refusal.StatusCode < http.StatusInternalServerError {
			l.results.recordOperation(operation, startedAt, err)
			return
		}
		ctxtime.Sleep(ctx, retryDelay)
	}
}

// testCandidate reports the result of a candidate of the source at index, unless a later candidate has replaced it during the test.
func (l *queueLoad) testCandidate(ctx context.Context, index int, candidate string) {
	if !ctxtime.Sleep(ctx, l.CIDuration) {
		return
	}
	if state := l.history.recordResult(index, candidate); state != "" {
		l.post(ctx, "check call", "/checks", map[string]any{"commit": candidate, "name": queueCheckName, "state": state}, time.Now())
	}
}
