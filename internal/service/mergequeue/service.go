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
	"sync"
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
	// closeTimeout bounds the steps of a short-lived process.
	closeTimeout = 30 * time.Second
)

// Options holds the dependencies of a Service. Only Budget and DrawJitter may be nil.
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
	// IsShortLived is for a process that would exit before its background steps. Close then advances the queues of the repositories that it has written.
	IsShortLived bool
	// DrawJitter returns a random duration below limit, which delays a takeover.
	DrawJitter func(limit time.Duration) time.Duration
}

// Service serves the requests of merge queues, and runs their steps in the background. It is safe for concurrent use.
type Service struct {
	options   Options
	scheduler *scheduler
	// deferredNames is the set of the reponame.Name values whose queues Close advances.
	deferredNames sync.Map
}

// NewService starts no goroutine. The caller closes the result.
func NewService(options Options) *Service {
	if options.DrawJitter == nil {
		options.DrawJitter = rand.N[time.Duration]
	}
	service := &Service{options: options, scheduler: newScheduler()}
	if options.IsShortLived {
		service.scheduler.close()
	}
	return service
}

// Close cancels the running steps, and waits until they have returned.
func (s *Service) Close() {
	s.scheduler.close()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for name := range s.deferredNames.Range {
		if err := s.AdvanceQueues(ctx, s.options.OpenRepository(name.(reponame.Name))); err != nil {
			s.options.Logger.WarnContext(ctx, "the change is saved, and a server will advance the merge queue", "repository", name, "error", err)
		}
	}
	s.deferredNames.Clear()
}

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
	if s.options.IsShortLived {
		s.deferredNames.Store(name, nil)
	} else if operation := result.GetOperation(); operation.ReportCheck != nil || operation.QueueChange != nil {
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
	s.scheduleStep(key, minTakeoverDelay+s.options.DrawJitter(maxTakeoverDelay-minTakeoverDelay), func(_ context.Context, current *step) error {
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
			if !errors.Is(err, errWithdrawalOutdated) {
				s.options.Logger.WarnContext(ctx, "a step of a merge queue failed", "repository", key.repository, "ref", key.ref, "error", err)
			}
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
	if err != nil || !hasActiveQueue(state, key.ref) {
		return err
	}
	current, err := s.startStep(ctx, repo, state, merge.Request{Ref: key.ref})
	if err != nil || len(current.plan.Entries) == 0 {
		return err
	}
	if delay := current.getTimeUntilTimeout(); delay > 0 {
		s.scheduleStep(key.withKind(timeoutTask), delay, commitOutcomes)
	} else if key.kind == takeoverTask {
		run = commitOutcomes
	}
	return current.ignoreLostRace(run(ctx, current))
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
		err = errors.Join(err, s.runSteps(ctx, repo, queue.Ref, steps))
	}
	return err
}

// runSteps runs each of steps on the cached state, until one fails or the queue of refName has no entries.
func (s *Service) runSteps(ctx context.Context, repo *repository.Repository, refName string, steps []stepFunc) error {
	for _, run := range steps {
		state := repo.Log.NewCursor().State
		if !hasActiveQueue(state, refName) {
			break
		}
		current, err := s.startStep(ctx, repo, state, merge.Request{Ref: refName})
		if err == nil && len(current.plan.Entries) > 0 {
			err = current.ignoreLostRace(run(ctx, current))
		}
		if err != nil && !errors.Is(err, errWithdrawalOutdated) { // The next sweep repeats the cancellation, and a landing does not rely on it.
			return err
		}
	}
	return nil
}

// hasActiveQueue is false during a rename, whose target inherits the entries.
func hasActiveQueue(state *repostate.State, refName string) bool {
	return state.Status == repostate.Active && len(state.GetQueue(refName).Entries) > 0
}
