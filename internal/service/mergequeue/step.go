package mergequeue

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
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
	// startSlot is that of the state on which the step was started.
	startSlot uint64
}

// stepFunc commits at most one change. It returns nil if the plan has none of its kind.
type stepFunc func(context.Context, *step) error

// startStep returns a step for the branch request.Ref. Its push has the actor and the access check of request.
func (s *Service) startStep(ctx context.Context, repo *repository.Repository, state *repostate.State, request merge.Request) (_ *step, err error) {
	request.Actor, request.IsRefLimited = cmp.Or(request.Actor, queueActor), true
	started := &step{Options: &s.options, repo: repo}
	// The read of the refs may use a later state. The sources and the objects of its plan may be absent from an earlier one.
	if err := repo.Log.ReadRefs(ctx, state, func(refs repostate.RefView) { state, started.plan = refs.State, refs.PlanQueue(request.Ref) }); err != nil {
		return nil, err
	}
	started.startSlot = state.Slot
	started.branch, err = s.options.Merger.OpenBranch(ctx, repo, state, request)
	return started, err
}

// isLostRace reports whether err is the rejection of a step that a later slot has outdated.
// Without a later slot, the step would be rejected again, so its rejection is a fault.
func (s *step) isLostRace(err error) bool {
	latest := s.repo.Log.NewCursor().State
	switch code := merge.GetRefusal(err).Code; {
	case code == repostate.Stale, code == repostate.Superseded, code == repostate.Renamed:
		return latest.Slot > s.startSlot
	case code == repostate.NotFound, code == repostate.Invalid, errors.Is(err, odb.ErrNotFound): // An ended entry or an outdated candidate may be pruned.
		return slices.ContainsFunc(s.plan.Entries, func(entry *repostate.QueueEntry) bool {
			queue, index := latest.FindQueueEntry(entry.ID)
			return queue == nil || queue.Entries[index].Candidate != entry.Candidate
		})
	}
	return false
}

func (s *step) ignoreLostRace(err error) error {
	if s.isLostRace(err) {
		return nil
	}
	return err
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
