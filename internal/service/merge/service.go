// Package merge merges branches into a ref for clients that have no clone.
//
// One ref takes only a few dependent updates a second. So each call stores its request in the
// bucket, and the call with the oldest one merges all of them in one push, which also holds their
// outcomes. Nobody is waited for: any call may do that, and the log accepts one. See journal/merge-queue.md.
package merge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// MaxSourceCount is the largest number of sources in one request, and in one push.
const MaxSourceCount = 1000

// maxConcurrentReads bounds the store reads that one call starts at once.
const maxConcurrentReads = 256

// Service merges branches. It is safe for concurrent use.
type Service struct {
	store    objstore.Store
	clock    *objstore.Clock
	ingester *ingest.Service
	builders builderTable
	pointers *pointerFinder
}

// NewService returns a Service.
func NewService(store objstore.Store, clock *objstore.Clock, ingester *ingest.Service) *Service {
	return &Service{store: store, clock: clock, ingester: ingester, pointers: newPointerFinder()}
}

// Request merges Sources into Ref, in their order.
type Request struct {
	Actor string
	// Ref is the full name of an existing branch.
	Ref     string
	Sources []Source
	Method  repostate.MergeMethod
	// IsDryRun returns the results and changes no ref.
	IsDryRun bool
	// AuthorizeDeletion, if not nil, makes the call delete the merged branches. It must allow each source that is one.
	AuthorizeDeletion func(refName string) error
	// Message, if empty, names the source and the ref.
	Message string
	// Old, unless zero, is the value that Ref must have.
	Old object.ID
	// IsRefLimited is that of the repostate.Operation.
	IsRefLimited bool
	// Policy applies to what the call copies from other repositories, and to the paths that it merges.
	Policy writelimit.Policy
	// ID, unless 0, gives the copies of a request the answer to the first.
	ID repostate.RequestID
	// Precondition and CheckAccess are those of the commit.Request.
	Precondition commit.Precondition
	CheckAccess  func(context.Context) error
	// Credential is that of Actor. CheckCredential, if not nil, fails for a revoked one, also of another call's request.
	Credential      repostate.MergeCredential
	CheckCredential func(ctx context.Context, actor string, credential repostate.MergeCredential) error
}

// Source is a revision of a repository that the caller may read.
type Source struct {
	Repository *repository.Repository
	Revision   string
	// Message and Author are those of the repostate.MergeSourceDetails.
	Message, Author string
}

// Result is the answer for one source.
type Result struct {
	repostate.MergeResult
	Conflict
	IsSourceDeleted bool
}

// MergeSources returns one Result per source. After an error no ref has
// changed, unless it wraps repolog.ErrOutcomeUnknown.
func (s *Service) MergeSources(ctx context.Context, repo *repository.Repository, request Request) ([]Result, error) {
	return s.mergeSources(ctx, repo, request, decideIfUnchanged)
}

// mergeSources lets decideEarly set the results of the resolved request, before any other call can see it.
func (s *Service) mergeSources(
	ctx context.Context, repo *repository.Repository, request Request, decideEarly func(context.Context, *target, *repostate.MergeRequest),
) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	write := repo.Committer.StartWrite(ctx, commit.Request{ID: request.ID, Precondition: request.Precondition, CheckAccess: request.CheckAccess})
	state, err := write.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	target := &target{repo: repo, store: s.store, ingester: s.ingester, pointers: s.pointers, refName: request.Ref, actor: request.Actor, isRefLimited: request.IsRefLimited}
	target.checkCredential, target.spoolBudget = request.CheckCredential, newSpoolBudget(ctx)
	if err := target.setState(ctx, state); err != nil {
		return nil, err
	}
	target.checkAccess, target.policy = request.CheckAccess, request.Policy
	own, err := s.resolveRequest(ctx, target, request, write.GetObservedSlot())
	if err == nil && own.Refusal.IsAccepted() && slices.ContainsFunc(request.Sources, func(source Source) bool { return source.Repository.Name != repo.Name }) {
		err = target.syncState(ctx) // The state lacks the sources that were copied from forks.
	}
	if err == nil {
		err = authorizeDeletions(own.Sources, request.AuthorizeDeletion)
	}
	if err == nil && request.IsDryRun {
		return target.previewRequest(ctx, own)
	}
	if err == nil {
		err = target.checkDependencies(ctx, write, own)
	}
	if err == nil {
		decideEarly(ctx, target, own)
		err = target.confirmAccess(ctx, own)
	}
	if err != nil {
		return nil, err
	}
	return s.submitRequest(ctx, target, request, own)
}

// submitRequest waits for the decision of resolved, or of the first copy of request.
func (s *Service) submitRequest(ctx context.Context, target *target, request Request, resolved *repostate.MergeRequest) (_ []Result, err error) {
	own := resolved
	if request.ID != 0 {
		if own, err = s.chooseFirstCopy(ctx, target, request.ID, resolved); err != nil {
			return nil, err
		}
		for index := range own.Sources {
			own.Sources[index].Message, own.Sources[index].Author = request.Sources[index].Message, request.Sources[index].Author
		}
		if err := authorizeDeletions(own.Sources, request.AuthorizeDeletion); err != nil {
			return nil, err
		}
	}
	if err := repoadmin.CheckVerdict(target.repo.Name, own.Refusal); err != nil {
		return nil, err
	}
	call := s.newQueuedCall(target, own, request.Sources)
	call.isCopy = own.ID != resolved.ID
	outcome, err := call.run(ctx)
	if err != nil {
		return nil, err
	}
	results, err := describeOutcome(ctx, target, own, outcome)
	if err == nil && request.AuthorizeDeletion != nil {
		if err := target.deleteSources(ctx, own, results); err != nil {
			return nil, markOutcomeUnknown(fmt.Errorf("the sources are merged, but their deletion failed: %w", err))
		}
	}
	return results, err
}

// resolveRequest fixes the commits and the preconditions of request, or the reason for its refusal.
func (s *Service) resolveRequest(ctx context.Context, target *target, request Request, observedSlot uint64) (*repostate.MergeRequest, error) {
	resolved := &repostate.MergeRequest{
		Actor: request.Actor, Method: request.Method, Message: request.Message, RequiresUnchangedRef: !request.Old.IsZero(),
		Credential: &request.Credential, DeniedPaths: request.Policy.DeniedPaths,
	}
	resolved.CreatedAt, resolved.ObservedSlot = repostate.NewTimestamp(s.clock.ReadTime()), min(target.state.Slot, observedSlot)
	resolved.ID = newMergeRequestID(request.ID)
	for _, source := range append([]Source{{}}, request.Sources...) {
		details := repostate.MergeSourceDetails{Message: source.Message}
		if _, err := describeCommit(resolved, target.refName, repostate.MergeSource{MergeSourceDetails: details}); err != nil {
			return nil, err
		}
	}
	err := target.checkWritable(ctx, request.Old)
	if err == nil {
		resolved.Sources, err = resolveSources(ctx, target, request.Sources)
	}
	if err == nil {
		err = target.checkDeniedPaths(ctx, resolved.Sources)
	}
	if resolved.Refusal = getRefusal(err); !resolved.Refusal.IsAccepted() {
		return resolved, nil
	}
	return resolved, err
}

// describeOutcome repeats each conflicting merge for its paths, which the log does not hold.
func describeOutcome(ctx context.Context, target *target, request *repostate.MergeRequest, outcome repostate.MergeOutcome) ([]Result, error) {
	results := make([]Result, len(outcome.Results))
	objects, remainingPathBytes := target.repo.OpenObjects(target.state), treemerge.MaxPathBytes
	for index, result := range outcome.Results {
		results[index].MergeResult = result
		if result.Status == repostate.Blocked {
			results[index].MissingChecks, _ = target.listMissingChecks(ctx, request.Sources[index].Commit) // The status is the answer.
		}
		if result.Status != repostate.Conflict {
			continue
		}
		var merged mergedTree
		err := odb.ErrNotFound // The objects of a later repository are not read.
		if target.state.DeletedSlot <= request.ObservedSlot {
			err = runWithinBudget(ctx, target.repo.EstimateReadMemory(), 0, func(ctx context.Context, memory *memoryAccount) error {
				repeated, err := newBatch(ctx, newCommitMerger(objects, memory), target, result.Tip)
				if err == nil {
					merged, err = repeated.applyWithinLimits(ctx, request, request.Sources[index])
				}
				return err
			})
		}
		if errors.Is(err, odb.ErrNotFound) && target.hasLostCommits(ctx, request.ObservedSlot, result.Tip, request.Sources[index].Commit) {
			merged = newConflict("the paths are unknown, because a commit was pruned or deleted after the merge")
		} else if err != nil {
			return nil, markOutcomeUnknown(err)
		}
		results[index].Conflict = merged.truncateConflict(&remainingPathBytes)
	}
	return results, nil
}

func markOutcomeUnknown(err error) error {
	return fmt.Errorf("%w: %s", repolog.ErrOutcomeUnknown, err.Error())
}
