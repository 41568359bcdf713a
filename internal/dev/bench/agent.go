package bench

import (
	"context"
	"fmt"
	"path"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// agent pushes a chain of commits to its own branch, which starts at the tip of
// the default branch. One goroutine at a time may prepare and push.
type agent struct {
	// isTemporary means that the branch may be deleted and pruned before the run is verified.
	isTemporary bool
	fixture     *fixture
	generator   *repogen.Agent
	branch      string
	token       string
	base        repogen.Version
	// next is the prepared push, and previousID the branch's value before it.
	next       repogen.Push
	previousID object.ID
	// delayedUntil is the end of the last push that a slow instance has delayed.
	delayedUntil time.Time

	mutex   sync.Mutex
	history []*pushRecord
}

// pushRecord is one commit that an agent has started to push.
type pushRecord struct {
	commit *repogen.Commit
	// acknowledgedAt is zero until the server has answered "ok", or has listed the commit.
	acknowledgedAt time.Time
}

func (r *pushRecord) acknowledge() {
	if r.acknowledgedAt.IsZero() {
		r.acknowledgedAt = time.Now()
	}
}

// addAgent adds an agent that has no prepared push yet.
func (f *fixture) addAgent(name string) *agent {
	added := f.newAgent(name, f.repository.GetHeadVersion())
	f.agents[added.branch] = added
	return added
}

// newAgent returns an agent whose branch starts at base, and is not expected in listings.
func (f *fixture) newAgent(name string, base repogen.Version) *agent {
	generator := f.repository.NewAgent(f.seed, name)
	generator.HasRealisticSizes = f.hasRealisticSizes
	return &agent{
		fixture: f, generator: generator, branch: generator.GetBranch(), token: f.server.GetEndpoints().Token,
		base: base, next: repogen.Push{Version: base},
	}
}

func (f *fixture) addUnpreparedAgents(count int) []*agent {
	agents := make([]*agent, count)
	for i := range agents {
		agents[i] = f.addAgent(fmt.Sprintf("agent-%d", len(f.agents)))
	}
	return agents
}

// addAgents adds count agents, each with its first push prepared.
func (f *fixture) addAgents(ctx context.Context, count int) ([]*agent, error) {
	agents := f.addUnpreparedAgents(count)
	return agents, preparePushes(ctx, agents)
}

// limitTokens gives each of agents a token for the directory of its own branch.
func limitTokens(agents []*agent) (err error) {
	for _, limited := range agents {
		if limited.token, err = limited.fixture.server.CreateToken(limited.fixture.name, path.Dir(limited.branch)+"/*"); err != nil {
			return err
		}
	}
	return nil
}

func preparePushes(ctx context.Context, agents []*agent) error {
	return runWorkers(ctx, runtime.GOMAXPROCS(0), len(agents), func(index int) error { return agents[index].preparePush() })
}

// pushOnce sends the prepared push of each of agents, at the offset in arrivals with the same index.
func pushOnce(ctx context.Context, results *recorder, agents []*agent, arrivals []time.Duration) {
	runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
		_ = agents[index].measurePush(ctx, results, pushOperation, scheduledAt)
	})
}

// preparePush creates the agent's next commit. The previous one must have been acknowledged.
func (a *agent) preparePush() (err error) {
	if a.next.Parent != nil {
		a.previousID = a.next.ID
	}
	a.next, err = a.generator.CreateCommit(a.next.Version)
	return err
}

// push sends the prepared push through client, after the advertisement.
func (a *agent) push(ctx context.Context, client *gitclient.Client) error {
	return a.pushWith(ctx, func(ctx context.Context) error {
		return getPushError(client.WithToken(a.token).Push(ctx, a.fixture.name, a.getRequest()))
	})
}

// pushWith records the prepared push, which send transmits.
func (a *agent) pushWith(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, a.fixture.timeout)
	defer cancel()
	ctx, endPush := a.fixture.pushTracer.startPush(ctx, len(a.next.Pack))
	defer endPush()
	a.recordPushStart()
	if err := send(ctx); err != nil {
		return fmt.Errorf("%s: %w", a.branch, err)
	}
	a.fixture.pushCount.Add(1)
	a.fixture.pushedBytes.Add(int64(len(a.next.Pack)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history[len(a.history)-1].acknowledge()
	return nil
}

// recordPushStart makes the prepared push a value that reads may see, whichever process sends it.
func (a *agent) recordPushStart() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history = append(a.history, &pushRecord{commit: a.next.Commit})
}

func (a *agent) getRequest() gitclient.PushRequest { return a.next.GetRequest(a.branch, a.previousID) }

func getPushError(result gitclient.PushResult) error {
	if result.Outcome == gitclient.OutcomeOK {
		return nil
	}
	return fmt.Errorf("%s: %w", result.Outcome, result.Err)
}

// checkValue returns the commit id, which is nil for the zero ID. It fails unless
// id is a value that a read which started at startedAt may see on the branch.
func (a *agent) checkValue(id object.ID, startedAt time.Time) (*repogen.Commit, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, record := range slices.Backward(a.history) {
		if record.commit.ID == id {
			record.acknowledge()
			return record.commit, nil
		}
		if !record.acknowledgedAt.IsZero() && record.acknowledgedAt.Before(startedAt) {
			return nil, fmt.Errorf("%s is at %q, although the push of %s was acknowledged %s before the read started",
				a.branch, id, record.commit.ID, startedAt.Sub(record.acknowledgedAt))
		}
	}
	if !id.IsZero() {
		return nil, fmt.Errorf("%s is at %s, which was never pushed to it", a.branch, id)
	}
	return nil, nil //nolint:nilnil // An absent branch has no commit.
}

// checkVisibility reads the branch through client, and fails if it misses an acknowledged push.
func (a *agent) checkVisibility(ctx context.Context, client *gitclient.Client) error {
	startedAt := time.Now()
	refs, err := client.ListRefs(ctx, a.fixture.name, a.branch)
	if err != nil {
		return err
	}
	var id object.ID
	if len(refs) > 0 {
		id = refs[0].ID
	}
	_, err = a.checkValue(id, startedAt)
	return err
}
