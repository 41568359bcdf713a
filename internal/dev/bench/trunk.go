package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const (
	wonOperation  = pushOperation + ", won"
	lostOperation = pushOperation + ", lost"
)

// Trunk measures agents that rebase onto the default branch and race to update it.
type Trunk struct {
	Agents   int           `help:"Number of agents." default:"16" positive:""`
	Duration time.Duration `help:"Length of the run." default:"20s" positive:""`
}

// Run runs the workload.
func (w *Trunk) Run(ctx context.Context, h *Harness) error {
	return h.runOnEachTarget(ctx, defaultInstanceCount, w.runOnFixture)
}

func (w *Trunk) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	if err := h.resetInstances(ctx, f, "", true); err != nil {
		return err
	}
	head := f.repository.GetHeadVersion()
	race := &trunkRace{fixture: f, sent: map[object.ID]repogen.Version{head.ID: head}, winners: map[object.ID]object.ID{}}
	run, err := h.measureRun(ctx, f.server, fmt.Sprintf("%d agents for %s", w.Agents, w.Duration), func(results *recorder) {
		runConcurrently(w.Agents, func(index int) {
			generator := f.repository.NewAgent(f.seed, fmt.Sprintf("agent-%d", index))
			for err, isFirst := error(nil), true; err == nil && (isFirst || time.Since(results.startedAt) < w.Duration); isFirst = false {
				startedAt := time.Now()
				var operation string
				operation, err = race.attemptPush(ctx, generator)
				results.recordOperation(operation, startedAt, err)
			}
		})
	})
	if err != nil {
		return err
	}
	if won, lost := run.GetOperation(wonOperation), run.GetOperation(lostOperation); won.Count > 0 && lost.Count > 0 {
		run.AddMetric("p50 of losers / winners", lost.P50/won.P50, "x")
		run.AddMetric("p99 of losers / winners", lost.P99/won.P99, "x")
	}
	run.AddFailure(race.checkWinners(ctx))
	return h.finishRun(ctx, f, run)
}

// trunkRace records the commits that were sent for the default branch, and which of them won.
type trunkRace struct {
	fixture *fixture
	mutex   sync.Mutex
	sent    map[object.ID]repogen.Version
	// winners maps each old value to the new value that was acknowledged for it.
	winners map[object.ID]object.ID
	// lostOldValues holds the old value of every rejected push.
	lostOldValues []object.ID
}

// attemptPush reads the branch, builds a commit on it and pushes that. It returns the operation's name.
func (r *trunkRace) attemptPush(ctx context.Context, generator *repogen.Agent) (string, error) {
	f, branch := r.fixture, r.fixture.repository.GetHead().Name
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	parent, err := r.readTip(ctx, branch)
	if err != nil {
		return pushOperation, err
	}
	push, err := generator.CreateCommit(parent)
	if err != nil {
		return pushOperation, err
	}
	r.mutex.Lock()
	r.sent[push.ID] = push.Version
	r.mutex.Unlock()
	return r.recordResult(push, f.client.SendPush(ctx, f.name, push.GetRequest(branch, parent.ID)))
}

// readTip returns the advertised commit. It fails if that misses a winner that was acknowledged before the request.
func (r *trunkRace) readTip(ctx context.Context, branch string) (repogen.Version, error) {
	r.mutex.Lock()
	winnerCount := len(r.winners)
	r.mutex.Unlock()
	advertised, err := r.fixture.client.GetAdvertisedRefs(ctx, r.fixture.name, branch)
	if err != nil {
		return repogen.Version{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tip, isKnown := r.sent[advertised[branch]]
	if !isKnown {
		return tip, fmt.Errorf("%s is at %q, which was never pushed or was rejected", branch, advertised[branch])
	}
	if tip.Generation < winnerCount {
		return tip, fmt.Errorf("%s holds %d pushes, although %d were acknowledged before the read", branch, tip.Generation, winnerCount)
	}
	return tip, nil
}

func (r *trunkRace) recordResult(push repogen.Push, result gitclient.PushResult) (string, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	old := push.Parent.ID
	if result.Outcome == gitclient.OutcomeRejected {
		delete(r.sent, push.ID)
		r.lostOldValues = append(r.lostOldValues, old)
		return lostOperation, nil
	}
	if err := getPushError(result); err != nil {
		return pushOperation, err
	}
	if other, found := r.winners[old]; found {
		return wonOperation, fmt.Errorf("both %s and %s were accepted for the old value %s", other, push.ID, old)
	}
	r.winners[old] = push.ID
	return wonOperation, nil
}

// checkWinners checks that every loser lost to a winner and that the winners form one
// chain. It makes the end of the chain the expected value of the branch.
func (r *trunkRace) checkWinners(ctx context.Context) error {
	f, head := r.fixture, r.fixture.repository.GetHead()
	tip, length := head.ID, 0
	for next, found := r.winners[tip]; found; next, found = r.winners[tip] {
		tip, length = next, length+1
	}
	f.setExpectedHead(tip)
	if length != len(r.winners) {
		return fmt.Errorf("%d pushes were accepted, but only %d form a chain", len(r.winners), length)
	}
	for _, old := range r.lostOldValues {
		if _, found := r.winners[old]; !found {
			return fmt.Errorf("a push with the old value %s was rejected, although none was accepted", old)
		}
	}
	return f.sampleFetch(ctx, []object.ID{tip})
}
