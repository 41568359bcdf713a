package merge

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// MergeCommits returns the merged tree, or the zero ID and the conflict.
func MergeCommits(ctx context.Context, objects *odb.View, ours, theirs object.ID) (object.ID, Conflict, error) {
	merger := newCommitMerger(objects, &memoryAccount{})
	var merged mergedTree
	head, err := merger.readHead(ctx, ours)
	if err == nil {
		merged, err = merger.mergeIntoHead(ctx, head, theirs)
	}
	return merged.tree, merged.Conflict, err
}

// RevertCommit returns the commit that undoes source on top of tip. It is the zero value unless the status is Merged.
func RevertCommit(ctx context.Context, objects *odb.View, tip, source object.ID) (reverted object.Commit, _ repostate.MergeStatus, _ Conflict, _ error) {
	b, err := newBatch(ctx, newCommitMerger(objects, &memoryAccount{}), &target{}, tip)
	var merged mergedTree
	if err == nil {
		request := &repostate.MergeRequest{Actor: "agent", Method: repostate.ByRevert, MergeRequestHeader: repostate.MergeRequestHeader{CreatedAt: 1}}
		merged, err = b.applyMethod(ctx, request, repostate.MergeSource{Commit: source})
	}
	if err == nil && merged.status == repostate.Merged {
		reverted, err = b.readCommit(ctx, b.tip)
	}
	return reverted, merged.status, merged.Conflict, err
}

// PrefetchSources runs the first phase of a batch.
func PrefetchSources(ctx context.Context, objects *odb.View, tip object.ID, commits []object.ID) {
	request := &repostate.MergeRequest{}
	for _, commit := range commits {
		request.Sources = append(request.Sources, repostate.MergeSource{Commit: commit})
	}
	newCommitMerger(objects, &memoryAccount{}).prefetchSources(ctx, tip, []*repostate.MergeRequest{request})
}

// ChargeMemory runs work that needs byteCount of memory.
func ChargeMemory(ctx context.Context, byteCount int64) error {
	return runWithinBudget(ctx, 1, 0, func(_ context.Context, memory *memoryAccount) error { return memory.chargeMemory(byteCount) })
}

// QueueSources is MergeSources for a request that would have changed the ref when it arrived, so that the log must decide it.
func (s *Service) QueueSources(ctx context.Context, repo *repository.Repository, request Request) ([]Result, error) {
	decideNothing := func(context.Context, *refHistory, *repostate.MergeRequest) (slotOutcome, bool) {
		return slotOutcome{}, false
	}
	return (&call{service: s, request: request, decideEarly: decideNothing}).run(ctx, repo)
}

// NewNoncanonicalPointerLister returns searches that share a cache. chargedTreeCount is at least the number of trees that a search read.
func NewNoncanonicalPointerLister(objects *odb.View) func(context.Context, object.ID) (oids []string, chargedTreeCount int64, err error) {
	finder := newPointerFinder()
	return func(ctx context.Context, commit object.ID) (oids []string, chargedTreeCount int64, err error) {
		err = runWithinBudget(ctx, 0, maxBatchSize, func(ctx context.Context, memory *memoryAccount) (err error) {
			oids, err = finder.listNoncanonicalPointerOIDs(ctx, "acme/app", objects, []object.ID{commit}, memory)
			chargedTreeCount = memory.usedBytes / memoryPerCopiedObject
			return err
		})
		return oids, chargedTreeCount, err
	}
}

// CompareMergeBases returns the merge bases of theirs with a merge of secondParents into refName: first with the recent updates, and then without.
func (s *Service) CompareMergeBases(
	ctx context.Context, repo *repository.Repository, state *repostate.State, refName string, secondParents []object.ID, theirs object.ID,
) (bases, expected []object.ID, hasForkPoint bool, err error) {
	t := s.newTarget(ctx, repo, Request{Ref: refName})
	if err := t.setState(ctx, state); err != nil {
		return nil, nil, false, err
	}
	merger := t.newMerger(ctx, repo.OpenObjects(t.state), &memoryAccount{}, t.ref.ID, t.readRecentUpdates(ctx))
	ours := revwalk.CommitChain{Base: t.ref.ID}
	for _, id := range secondParents {
		ours.Unstored = append(ours.Unstored, revwalk.UnstoredCommit{SecondParent: id})
	}
	if bases, err = merger.findMergeBases(ctx, ours, theirs); err == nil {
		expected, err = merger.walker.FindMergeBases(ctx, ours, theirs)
	}
	return bases, expected, merger.recent.forkPoints[theirs] != nil, err
}
