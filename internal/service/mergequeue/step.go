package mergequeue

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
)

// queueActor is the actor of the steps that no user has requested, except a landing.
const queueActor = "merge-queue"

// step is one attempt to change one queue, on one state.
type step struct {
	*Options
	repo   *repository.Repository
	branch *merge.Branch
	plan   repostate.QueuePlan
}

// stepFunc commits at most one change. It returns nil if the plan has none of its kind.
type stepFunc func(context.Context, *step) error

// startStep returns a step for the branch request.Ref. Its push has the actor and the access check of request.
func (s *Service) startStep(ctx context.Context, repo *repository.Repository, state *repostate.State, request merge.Request) (_ *step, err error) {
	request.Actor, request.IsRefLimited = cmp.Or(request.Actor, queueActor), true
	started := &step{Options: &s.options, repo: repo}
	if started.branch, err = s.options.Merger.OpenBranch(ctx, repo, state, request); err != nil {
		return nil, err
	}
	started.plan, err = readPlan(ctx, repo, state, request.Ref)
	return started, err
}

func readPlan(ctx context.Context, repo *repository.Repository, state *repostate.State, refName string) (plan repostate.QueuePlan, err error) {
	err = repo.Log.ReadRefs(ctx, state, func(refs repostate.RefView) { plan = refs.PlanQueue(refName) })
	return plan, err
}

// hasEntries is false during a rename, whose target inherits the entries.
func (s *step) hasEntries() bool {
	return len(s.plan.Entries) > 0 && s.branch.GetState().Status == repostate.Active
}

// getTimeUntilTimeout is not positive once the first entry has timed out.
func (s *step) getTimeUntilTimeout() time.Duration {
	return s.plan.FirstEntrySince.ToTime().Add(s.branch.GetState().GetCheckTimeout(s.plan.Ref)).Sub(s.Clock.ReadTime())
}

// newPush returns the push that carries change.
func (s *step) newPush(change repostate.QueueChange) ingest.Request {
	change.Ref = s.plan.Ref
	return ingest.Request{QueueChange: &change, Updates: s.plan.ListQueueUpdates(&change)}
}

// commitEnded commits outcomes that do not move the branch.
func (s *step) commitEnded(ctx context.Context, ended ...repostate.QueueStatus) error {
	if len(ended) == 0 {
		return nil
	}
	_, err := s.branch.CommitPush(ctx, s.newPush(repostate.QueueChange{Ended: ended}))
	return err
}

// newMergeRequest returns the request of entry without its message.
func newMergeRequest(entry *repostate.QueueEntry) *repostate.MergeRequest {
	details := repostate.MergeSourceDetails{Ref: entry.Source.Ref, Author: entry.Author, ForkCreatedSlot: entry.ForkCreatedSlot}
	request := &repostate.MergeRequest{
		Actor: entry.Actor, Method: entry.Method, Credential: entry.Credential, DeniedPaths: entry.DeniedPaths, MaxBlobSize: entry.MaxBlobSize,
		Sources: []repostate.MergeSource{{Label: entry.Label, Commit: entry.Source.Commit, MergeSourceDetails: details}},
	}
	request.CreatedAt, request.ObservedSlot = entry.CreatedAt, entry.ObservedSlot
	binary.BigEndian.PutUint64(request.ID[:], uint64(entry.ID))
	return request
}

func listMergeRequests(entries []*repostate.QueueEntry) []*repostate.MergeRequest {
	requests := make([]*repostate.MergeRequest, len(entries))
	for index, entry := range entries {
		requests[index] = newMergeRequest(entry)
	}
	return requests
}
