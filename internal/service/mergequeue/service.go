// Package mergequeue lands changes on a branch only after CI has tested the commit that the branch would get.
//
// The queue is part of the repository's state, and repostate.QueuePlan says what to do next. The instance that has written
// a slot carries out the plan of the resulting state. Any other instance may too, and the log accepts each step once. See docs/merge-queue.md.
package mergequeue

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
)

const (
	// An instance that has seen work waits between minTakeoverDelay and maxTakeoverDelay for the writer of the slot to do it.
	minTakeoverDelay = 3 * time.Second
	maxTakeoverDelay = 10 * time.Second
	// maxAttemptCount bounds the attempts of a task that fails. The next slot, request or sweep starts it again.
	maxAttemptCount = 7
	// maxRoundCount bounds AdvanceQueues. A conflict after a failure takes an outcome, a build and another outcome.
	maxRoundCount = 3
)

// Options holds the dependencies of a Service. Only Budget may be nil.
type Options struct {
	Store          objstore.Store
	Clock          *objstore.Clock
	Logger         *slog.Logger
	Budget         *admission.Budget
	OpenRepository func(reponame.Name) *repository.Repository
	Ingester       *ingest.Service
	Merger         *merge.Service
	// CheckCredential returns an error that wraps ErrRevoked if a credential is no longer valid.
	CheckCredential merge.CredentialCheck
	ErrRevoked      error
}

// Service serves the requests of merge queues, and runs their steps in the background. It is safe for concurrent use.
type Service struct {
	options   Options
	scheduler *scheduler
}

// NewService starts no goroutine. The caller closes the result.
func NewService(options Options) *Service {
	return &Service{options: options, scheduler: newScheduler()}
}

// Close cancels the running steps, and waits until they have returned.
func (s *Service) Close() { s.scheduler.close() }

// ObserveWonSlot starts the steps that state needs. This process has written record, which has produced state. It never blocks.
func (s *Service) ObserveWonSlot(name reponame.Name, record *repostate.SlotRecord, state *repostate.State) {
	for _, queue := range state.Queues {
		key := taskKey{repository: name, ref: queue.Ref}
		s.scheduleStep(key.withKind(endingTask), 0, commitOutcomes)
		s.scheduleStep(key.withKind(buildingTask), 0, commitBuilds)
		if mayWithdrawSource(record, queue) {
			s.scheduleStep(key.withKind(cancelingTask), 0, commitWithdrawals)
		}
	}
}

// mayWithdrawSource reports whether record may have removed commits from the source ref of an entry of queue.
func mayWithdrawSource(record *repostate.SlotRecord, queue *repostate.Queue) bool {
	isDiscarded := map[string]bool{}
	for _, decision := range record.Decisions {
		for index := 0; decision.Operation.Push != nil && index < len(decision.Operation.Push.Updates); index++ {
			if update := &decision.Operation.Push.Updates[index]; update.MayDiscardObjects() && decision.Verdict.IsAccepted() {
				isDiscarded[update.Name] = true
			}
		}
	}
	return len(isDiscarded) > 0 && slices.ContainsFunc(queue.Entries, func(entry *repostate.QueueEntry) bool { return isDiscarded[entry.Source.Ref] })
}

// ObserveResult calls WatchQueues after a check or a step that this process has submitted.
func (s *Service) ObserveResult(name reponame.Name, result repolog.Result) {
	if result.Record == nil || result.State == nil || len(result.State.Queues) == 0 {
		return
	}
	if operation := result.GetOperation(); operation.ReportCheck != nil || operation.QueueChange != nil {
		s.WatchQueues(name, result.State)
	}
}

// WatchQueues covers a crash of the instance that has written the slot of state. It reads the
// state once more after a delay, and carries out the plan of each queue that has made no step since.
func (s *Service) WatchQueues(name reponame.Name, state *repostate.State) {
	for _, queue := range state.Queues {
		s.scheduleTakeover(taskKey{repository: name, ref: queue.Ref, kind: takeoverTask}, state.Slot)
	}
}

func (s *Service) scheduleTakeover(key taskKey, afterSlot uint64) {
	s.scheduleStep(key, minTakeoverDelay+rand.N(maxTakeoverDelay-minTakeoverDelay), func(_ context.Context, current *step) error {
		switch {
		case len(current.plan.Ended)+len(current.plan.ListUnbuilt()) == 0:
		case current.plan.StepSlot > afterSlot:
			s.scheduleTakeover(key, current.branch.GetState().Slot)
		default:
			s.scheduleStep(key.withKind(endingTask), 0, commitOutcomes)
			s.scheduleStep(key.withKind(buildingTask), 0, commitBuilds)
		}
		return nil
	})
}

// scheduleStep runs run after delay, on the cached state if delay is 0 and otherwise on a fresh one.
func (s *Service) scheduleStep(key taskKey, delay time.Duration, run stepFunc) {
	s.scheduleAttempt(key, delay, run, 1)
}

func (s *Service) scheduleAttempt(key taskKey, delay time.Duration, run stepFunc, attemptNumber int) {
	s.scheduler.schedule(key, delay, func(ctx context.Context) {
		ctx = s.options.Budget.NewContext(trace.WithCause(ctx, trace.CauseMergeAPI), string(key.repository), admission.High)
		err := panicguard.Wrap(func() error { return s.runTask(ctx, key, delay > 0, run) })()
		if err != nil && ctx.Err() == nil {
			s.options.Logger.WarnContext(ctx, "a step of a merge queue failed", "repository", key.repository, "ref", key.ref, "error", err)
			if attemptNumber < maxAttemptCount {
				s.scheduleAttempt(key, time.Second<<(attemptNumber-1), run, attemptNumber+1)
			}
		}
	})
}

// runTask does not repeat a step that the log has rejected: the writer of the slot that outdated it has the next one.
func (s *Service) runTask(ctx context.Context, key taskKey, needsFreshState bool, run stepFunc) error {
	repo, freshness := s.options.OpenRepository(key.repository), repolog.Loaded
	if needsFreshState {
		freshness = repolog.Fresh
	}
	state, err := repo.Log.ReadState(ctx, freshness)
	if err != nil {
		return err
	}
	current, err := s.startStep(ctx, repo, state, merge.Request{Ref: key.ref})
	if err != nil || !current.hasEntries() {
		return err
	}
	if delay := current.getTimeUntilTimeout(); delay > 0 {
		s.scheduleStep(key.withKind(timeoutTask), delay, commitOutcomes)
	} else if key.kind == takeoverTask {
		run = commitOutcomes
	}
	return ignoreLostRace(run(ctx, current))
}

// AdvanceQueues carries out the plans of all queues of repo, for a process that does not wait for its background work.
// It also cancels every entry whose source is withdrawn or whose credential is revoked.
func (s *Service) AdvanceQueues(ctx context.Context, repo *repository.Repository) error {
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	steps := append([]stepFunc{commitWithdrawals}, slices.Repeat([]stepFunc{commitOutcomes, commitBuilds}, maxRoundCount)...)
	for _, queue := range state.Queues {
		for _, run := range steps {
			current, stepErr := s.startStep(ctx, repo, repo.Log.NewCursor().State, merge.Request{Ref: queue.Ref})
			if stepErr == nil && current.hasEntries() {
				stepErr = ignoreLostRace(run(ctx, current))
			}
			if stepErr != nil {
				err = errors.Join(err, stepErr)
				break
			}
		}
	}
	return err
}

// isLostRace reports whether err is the rejection of a step that a later slot has outdated.
func isLostRace(err error) bool {
	code := merge.GetRefusal(err).Code
	return code == repostate.Stale || code == repostate.Superseded
}

func ignoreLostRace(err error) error {
	if isLostRace(err) || merge.GetRefusal(err).Code == repostate.Renamed {
		return nil
	}
	return err
}
