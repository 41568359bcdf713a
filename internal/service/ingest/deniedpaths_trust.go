package ingest

import (
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recordTrust adds to trusted what the check has relied on. The log knows only the values of the default branch, so another commit is replaced by one that reaches it.
func (c *pathCheck) recordTrust(ctx context.Context, trusted *repostate.TrustedBranches) error {
	trusted.UsesProtectedBranches = trusted.UsesProtectedBranches || c.usesProtectedBranches
	for _, commit := range object.SortIDs(slices.DeleteFunc(c.trustedCommits, object.ID.IsZero)) {
		head, err := c.findCoveringHead(ctx, commit)
		if err != nil {
			return err
		}
		trusted.Commit = c.state.SelectNewestHead(trusted.Commit, head)
	}
	return nil
}

// findCoveringHead returns a value of the default branch that reaches commit. It prefers a former one, which outlasts an amendment of the tip.
func (c *pathCheck) findCoveringHead(ctx context.Context, commit object.ID) (object.ID, error) {
	if c.state.WasHead(commit) {
		return commit, nil
	}
	if formerHeads := c.state.ListFormerHeads(); len(formerHeads) > 0 {
		last := formerHeads[len(formerHeads)-1]
		// The search for commit, a merge base, has read this history, and was charged for it.
		if isReached, err := c.walker.IsAncestor(ctx, commit, last); isReached || err != nil {
			return last, err
		}
	}
	return c.state.GetHeadID(), nil
}

// findKeptHead returns the repostate.Push.KeptHead of the push. It reads nothing.
func (p *pendingPush) findKeptHead() object.ID {
	updates, state := p.request.Updates, p.basis.state
	if len(updates) != 1 || updates[0].Name != state.Head || !updates[0].MayDiscardObjects() {
		return object.ID{}
	}
	_, storedCommits := (&ancestryProver{parents: p.graph.parents}).walkPushedCommits(object.ID{}, updates[0].New, new(math.MaxInt))
	return state.SelectNewestHead(storedCommits...)
}
