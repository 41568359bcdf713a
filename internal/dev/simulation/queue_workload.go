package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/checks"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/mergequeue"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	queueOperationsPerArrival = 2
	// drainInterval exceeds the delay of a takeover and the duration of the steps that follow it.
	drainInterval = 15 * time.Second
)

// queueWorkload lists the operations of agents, CI and administrators that Options.HasMergeQueue adds.
var queueWorkload = []struct {
	weight int
	run    func(*client, context.Context)
}{
	{12, (*client).queueOwnBranch},
	{3, (*client).queueSharedBranch},
	{20, (*client).testCandidates},
	{2, (*client).cancelEntry},
	{3, (*client).pushCandidate},
	{2, (*client).changeQueueRule},
}

func drawQueueOperation(random *rand.Rand) func(*client, context.Context) {
	var weights []int
	for _, entry := range queueWorkload {
		weights = append(weights, entry.weight)
	}
	return queueWorkload[drawIndex(random, weights)].run
}

func (s *simulation) createMergeQueue(ctx context.Context) {
	s.startOperation(ctx, repositoryNames[0], func(c *client, ctx context.Context) {
		plan := c.newPushPlan(nil)
		root := plan.buildCommit(nil)
		for plan.addUpdate(defaultBranch, root); c.getLatest().refs[defaultBranch].IsZero() && ctx.Err() == nil; {
			c.newClient(c.repository).sendPush(ctx, plan) // The plan may draw an incomplete pack.
		}
		c.setQueueRule(ctx, true)
	})
}

func (c *client) changeQueueRule(ctx context.Context) { c.setQueueRule(ctx, c.random.IntN(5) != 0) }

func (c *client) setQueueRule(ctx context.Context, hasQueue bool) {
	rule := repostate.RefRule{Pattern: defaultBranch}
	if hasQueue {
		rule.RequiredChecks, rule.MergeQueue, rule.CheckTimeoutSeconds = requiredCheckNames, true, drawElement[int64](c.random, 0, 0, 3)
	}
	c.configureRepository(ctx, repoadmin.Changes{RefRules: []repostate.RefRule{rule}})
}

// queueOwnBranch pushes and queues a commit that adds a file, and so conflicts with no other.
func (c *client) queueOwnBranch(ctx context.Context) {
	plan := c.newClient(c.repository).newPushPlan(c.getLatest().refs)
	parent := c.objects.findObject(plan.refs[defaultBranch])
	if parent == nil {
		return
	}
	parentTree, blob := parent.references[0], c.objects.addObject(object.TypeBlob, []byte(c.actor))
	entries, _ := object.ParseTree(object.SHA1, parentTree.content) // The table holds only valid trees.
	// The name sorts after every earlier one.
	entries = append(entries, object.TreeEntry{Name: fmt.Appendf(nil, "queued-%020d-%s", time.Now().UnixNano(), c.actor), Mode: object.ModeFile, ID: blob.id})
	tree := c.objects.addObject(object.TypeTree, object.EncodeTree(entries), append(slices.Clone(parentTree.references), blob)...)
	plan.addUpdate("refs/heads/"+c.actor, c.objects.addCommit(c.actor, tree, parent))
	plan.sendPush(ctx, plan)
	c.addEntry(ctx, "refs/heads/"+c.actor, drawElement(c.random, repostate.ByMergeCommit, repostate.BySquash, repostate.ByRebase, repostate.ByFastForward))
}

// queueSharedBranch queues a branch that other clients rewrite and delete, or the revert of the last landing.
func (c *client) queueSharedBranch(ctx context.Context) {
	if tip := c.objects.findObject(c.getLatest().refs[defaultBranch]); tip != nil && len(tip.references) > 1 && c.random.IntN(2) == 0 {
		c.addEntry(ctx, tip.id.String(), repostate.ByRevert)
		return
	}
	c.addEntry(ctx, drawElement(c.random, branchNames[1:c.scenario.branchCount]...), repostate.ByMergeCommit)
}

func (c *client) addEntry(ctx context.Context, revision string, method repostate.MergeMethod) {
	addition := merge.Request{Actor: c.actor, Ref: defaultBranch, Method: method}
	if method == repostate.BySquash {
		addition.Message = "Land " + c.actor
	}
	if method != repostate.ByRevert && c.random.IntN(2) == 0 {
		addition.AuthorizeDeletion = func(string) error { return nil }
	}
	c.sendQueueRequest(ctx, fmt.Sprintf("queue %s by %v", revision, method), "push", []string{defaultBranch}, func(ctx context.Context, server *instance) error {
		repo := server.Repositories.Open(c.repository)
		addition.Sources = []merge.Source{{Repository: repo, Revision: revision}}
		_, err := server.Queues.AddEntry(ctx, repo, addition)
		return err
	})
}

// sendQueueRequest runs a call whose success means that the log has accepted an operation of kind. A change of refNames may refuse it as late.
func (c *client) sendQueueRequest(ctx context.Context, description, kind string, refNames []string, serve func(context.Context, *instance) error) {
	request := c.sendRequest(ctx, description, serve)
	for _, name := range refNames {
		request.hasUnseenConflict = request.hasUnseenConflict || c.hasUnseenConflict(request.arrival, newRefRule(repostate.RefUpdate{Name: name}), c.repository)
	}
	c.checkWrite(request, kind, cmp.Or(getRejection(request.err), merge.GetRefusal(request.err)))
}

// listOpenEntries stands for the events that the client has received.
func (c *client) listOpenEntries() (statuses []repostate.QueueStatus) {
	queue := c.getLatest().queue
	for _, id := range queue.entryIDs {
		statuses = append(statuses, queue.statuses[id])
	}
	return statuses
}

// testCandidates reports checks in a random order, for candidates that may be outdated by then. It may replace an earlier result.
func (c *client) testCandidates(ctx context.Context) {
	for _, status := range c.listOpenEntries() {
		for _, name := range requiredCheckNames {
			hasResult := c.getLatest().queue.checks[checkKey{status.Candidate, name}] != repostate.CheckPending
			if status.Candidate.IsZero() || c.random.IntN(3) == 0 || hasResult && c.random.IntN(20) != 0 {
				continue
			}
			state := repostate.CheckState(drawIndex(c.random, []int{1, 20, 2}))
			c.startOperation(ctx, c.repository, func(reporter *client, ctx context.Context) { reporter.reportCheck(ctx, status.Candidate, name, state) })
		}
	}
}

func (c *client) reportCheck(ctx context.Context, commitID object.ID, name string, state repostate.CheckState) {
	c.sendQueueRequest(ctx, fmt.Sprintf("report %s of %.8s as %s", name, commitID, state), "check", nil, func(ctx context.Context, server *instance) error {
		check := logevent.Check{Commit: commitID.String(), Name: name, State: state.String()}
		_, err := checks.Report(ctx, server.Repositories.Open(c.repository), commit.Request{Actor: c.actor}, check)
		return err
	})
}

func (c *client) cancelEntry(ctx context.Context) {
	entries := c.listOpenEntries()
	if len(entries) == 0 {
		return
	}
	id := drawElement(c.random, entries...).ID
	request := c.sendRequest(ctx, "cancel "+id.String(), func(ctx context.Context, server *instance) error {
		_, err := server.Queues.CancelEntry(ctx, server.Repositories.Open(c.repository), mergequeue.Cancellation{Actor: c.actor, ID: id})
		return err
	})
	if request.err == nil && !slices.ContainsFunc(request.versions, func(v *version) bool { return v.queue.statuses[id].State == repostate.EntryCanceled }) {
		c.recorder.reportViolation(checkMergeQueue, "%s succeeded, but the entry is not canceled", request.description)
	}
	if cmp.Or(getRejection(request.err), merge.GetRefusal(request.err)).IsAccepted() {
		c.checkError(request, checkErrorHasCause)
	}
}

// pushCandidate pushes a candidate to defaultBranch directly, whether or not it has passed.
func (c *client) pushCandidate(ctx context.Context) {
	entries, plan := c.listOpenEntries(), c.newPushPlan(c.getLatest().refs)
	if len(entries) == 0 {
		return
	}
	if candidate := c.objects.findObject(drawElement(c.random, entries...).Candidate); candidate != nil {
		plan.addUpdate(defaultBranch, candidate)
		c.sendPush(ctx, plan)
	}
}

// drainMergeQueues runs after the last fault. Once CI passes every candidate, each entry must end without a sweep.
func (s *simulation) drainMergeQueues(ctx context.Context) {
	const maxRoundCount = 5
	s.runOnEachRepository(ctx, func(c *client, ctx context.Context) {
		for roundCount := 0; len(c.listOpenEntries()) > 0 && ctx.Err() == nil; roundCount++ {
			if roundCount == maxRoundCount+len(c.getLatest().queue.statuses)/8 {
				s.recorder.reportViolation(checkProgress, "%s has the open entries %v after %d rounds of CI", c.repository, c.getLatest().queue.entryIDs, roundCount)
			}
			c.passCandidates(ctx)
			ctxtime.Sleep(ctx, drainInterval)
		}
	})
}

func (c *client) passCandidates(ctx context.Context) {
	c.checkError(c.sendRequest(ctx, "list entries", func(ctx context.Context, server *instance) error {
		state, err := repoadmin.LoadExisting(ctx, server.Repositories.Open(c.repository))
		if err == nil {
			server.Queues.WatchQueues(c.repository, state)
		}
		return err
	}), checkErrorHasCause)
	for _, status := range c.listOpenEntries() {
		if queue := c.getLatest().queue; status.Candidate.IsZero() || queue.hasPassed(status.Candidate) && !queue.mayHaveExpiredChecks {
			continue // Another report would start the steps that a takeover must.
		}
		for _, name := range requiredCheckNames {
			c.startOperation(ctx, c.repository, func(reporter *client, ctx context.Context) {
				reporter.reportCheck(ctx, status.Candidate, name, repostate.CheckSuccess)
			})
		}
	}
}
