package chaos

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

const (
	sharedGroupCount = 12
	// maxHistorySize makes a branch start again from a new root, which keeps
	// fetches small and leaves garbage to collect.
	maxHistorySize = 24
)

// client runs one operation at a time.
type client struct {
	*Traffic
	// git sends the token of actor.
	git                       *gitclient.Client
	actor                     int
	random                    *rand.Rand
	repositoryRank, groupRank *rand.Zipf
	// ownGroup holds a branch that no other client updates.
	ownGroup group
	// formerTips holds, for each repository, commits that the client has seen
	// advertised. Most have since become unreachable.
	formerTips map[string][]*commit
	fork       *fork
	// changeDurations holds how long the last lifecycle change of each kind took.
	changeDurations map[historycheck.Kind]time.Duration
	// lastChangeURL is the instance that answered the last lifecycle change.
	lastChangeURL string
	// preferredURL, unless empty, is the instance for the next operation.
	preferredURL string
	stall        *stall
}

// group is the refs that one push may update together.
type group struct {
	prefix string
	refs   []string
}

func newGroup(name string, refCount int) group {
	created := group{prefix: "refs/heads/" + name + "/"}
	for index := range refCount {
		created.refs = append(created.refs, fmt.Sprint(created.prefix, index))
	}
	return created
}

func (t *Traffic) newClient(index int) *client {
	random := rand.New(rand.NewPCG(t.options.Seed, uint64(index)))
	return &client{
		Traffic:         t,
		git:             t.git,
		random:          random,
		repositoryRank:  rand.NewZipf(random, zipfExponent, 1, activeRepositoryCount-1),
		groupRank:       rand.NewZipf(random, zipfExponent, 1, sharedGroupCount-1),
		formerTips:      make(map[string][]*commit),
		changeDurations: make(map[historycheck.Kind]time.Duration),
		ownGroup:        newGroup(fmt.Sprint("own-", index), 1),
	}
}

// newConflictingClient gives every second client the second actor, if there is one.
func (t *Traffic) newConflictingClient(index int) *client {
	created := t.newClient(index)
	if index%2 == 1 && t.options.SecondActorToken != "" {
		created.git, created.actor = t.git.WithToken(t.options.SecondActorToken), 1
	}
	return created
}

func (c *client) isDrawn(percent int) bool { return c.random.IntN(100) < percent }

func isRunning(ctx context.Context, stop <-chan struct{}) bool {
	select {
	case <-stop:
		return false
	default:
		return ctx.Err() == nil
	}
}

func (c *client) sendTraffic(ctx context.Context, stop <-chan struct{}) {
	defer c.keepFinalFork()
	c.updateOwnBranch(ctx, c.ListActiveRepositories()[0]) // Even a run that is short for its machine has pushes.
	for isRunning(ctx, stop) {
		repository := c.ListActiveRepositories()[c.repositoryRank.Uint64()]
		switch choice := c.random.IntN(100); {
		case choice < 45:
			c.updateOwnBranch(ctx, repository)
		case choice < 90:
			c.updateSharedGroup(ctx, repository)
		case choice < 91:
			c.replaceFork(ctx, repository)
		default:
			tips, _ := c.listRefs(ctx, repository, group{})
			c.fetchTips(ctx, repository, tips, c.isDrawn(20))
		}
	}
}

// pushUntilAccepted creates a branch, and reports whether that succeeded before ctx ended.
func (c *client) pushUntilAccepted(ctx context.Context, repository Repository) bool {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		var request pushRequest
		request.addUpdate(newGroup(fmt.Sprint("final-", attempt), 1).refs[0], nil, c.commits.createCommit(&request.pack))
		if outcome := c.sendPush(ctx, repository, &request); outcome != historycheck.OutcomeUnknown && outcome != historycheck.OutcomeExcused {
			return outcome == historycheck.OutcomeOK
		}
	}
	return false
}

// verifyRepository records the final listing and fetches all of it.
func (c *client) verifyRepository(ctx context.Context, repository Repository) {
	for ctx.Err() == nil {
		if tips, listed := c.listRefs(ctx, repository, group{}); listed {
			c.fetchTips(ctx, repository, tips, true)
			return
		}
	}
}

func (c *client) updateOwnBranch(ctx context.Context, repository Repository) {
	tips, listed := c.listRefs(ctx, repository, c.ownGroup)
	if !listed {
		return
	}
	var request pushRequest
	ref := c.ownGroup.refs[0]
	created := c.createSuccessor(&request, tips[ref], nil)
	request.addUpdate(ref, tips[ref], created)
	var outcome historycheck.Outcome
	if created.getFirstParent() != nil && c.isDrawn(15) {
		outcome = c.sendFileChanges(ctx, repository, &request, created)
	} else {
		outcome = c.sendPush(ctx, repository, &request)
	}
	if outcome == historycheck.OutcomeOK && c.isDrawn(30) {
		pushed, _ := c.listRefs(ctx, repository, c.ownGroup) // The push must be visible at once, on any instance.
		c.fetchTips(ctx, repository, pushed, false)
	}
	c.fetchTips(ctx, repository, tips, false)
}

func (c *client) updateSharedGroup(ctx context.Context, repository Repository) {
	shared := newGroup(fmt.Sprint("shared-", c.groupRank.Uint64()), historycheck.MaxGroupSize)
	tips, listed := c.listRefs(ctx, repository, shared)
	if !listed {
		return
	}
	refCount := 1
	if c.isDrawn(35) {
		refCount = 2 + c.random.IntN(len(shared.refs)-1)
	}
	var request pushRequest
	order := c.random.Perm(len(shared.refs))
	for position, index := range order[:refCount] {
		ref, sibling := shared.refs[index], shared.refs[order[(position+1)%len(order)]]
		c.addSharedUpdate(&request, ref, tips[ref], c.pickMergeParent(repository, tips[ref], tips[sibling]))
	}
	switch {
	case len(tips) > 0 && c.isDrawn(4):
		c.changeProtection(ctx, repository, shared, c.isDrawn(30))
	case len(request.pack.headers) == 0 && c.isDrawn(50):
		c.sendRefUpdates(ctx, repository, &request)
	default:
		if c.sendPush(ctx, repository, &request) == historycheck.OutcomeOK && c.isDrawn(15) {
			// Independent clients rarely send equal updates, whose answer depends on the actor.
			c.newConflictingClient(c.random.Int()).sendPush(ctx, repository, &request)
		}
	}
	c.fetchTips(ctx, repository, tips, false)
}

// pickMergeParent returns current or a former tip, which makes a push depend on
// objects that the collector may be pruning. It returns nil in place of tip.
func (c *client) pickMergeParent(repository Repository, tip, current *commit) *commit {
	const maxFormerTipCount = 16
	candidates := c.formerTips[repository.Name]
	if current != nil {
		candidates = append(candidates[max(len(candidates)-maxFormerTipCount, 0):], current)
		c.formerTips[repository.Name] = candidates
	}
	if len(candidates) > 0 && c.isDrawn(70) {
		current = candidates[c.random.IntN(len(candidates))]
	}
	if current == tip {
		return nil
	}
	return current
}

// addSharedUpdate mixes in the updates that bring an earlier value back, after
// which a push that is applied a second time would succeed.
func (c *client) addSharedUpdate(request *pushRequest, ref string, tip, merged *commit) {
	switch choice := c.random.IntN(100); {
	case choice < 8 && tip != nil:
		request.addUpdate(ref, tip, nil)
	case choice < 14 && tip.getFirstParent() != nil:
		request.addUpdate(ref, tip, tip.getFirstParent())
	case choice < 20 && tip != nil: // A stale or zero old value.
		request.addUpdate(ref, tip.getFirstParent(), c.createSuccessor(request, nil, nil))
	case choice < 45:
		request.addUpdate(ref, tip, c.createSuccessor(request, tip, merged))
	default:
		request.addUpdate(ref, tip, c.createSuccessor(request, tip, nil))
	}
}

// createSuccessor returns a child of tip, a merge of tip and merged, or a new root.
func (c *client) createSuccessor(request *pushRequest, tip, merged *commit) *commit {
	switch {
	case tip == nil || tip.historySize >= maxHistorySize || c.isDrawn(5):
		return c.commits.createCommit(&request.pack)
	case merged == nil || tip.historySize+merged.historySize >= maxHistorySize:
		return c.commits.createCommit(&request.pack, tip)
	default:
		request.hasMerge = true
		return c.commits.createCommit(&request.pack, tip, merged)
	}
}

// fetchTips fetches the listed commits that no client has fetched yet, or all of them.
func (c *client) fetchTips(ctx context.Context, repository Repository, tips map[string]*commit, fetchAll bool) {
	wants := maps.Clone(tips)
	maps.DeleteFunc(wants, func(_ string, tip *commit) bool { return tip.isFetched.Swap(true) && !fetchAll })
	c.fetchUntilAnswered(ctx, repository, slices.Collect(maps.Values(wants)))
}

func (c *client) fetchUntilAnswered(ctx context.Context, repository Repository, wants []*commit) {
	for len(wants) > 0 && ctx.Err() == nil {
		if c.sendFetch(ctx, repository, wants) != historycheck.OutcomeUnknown {
			return
		}
	}
}
