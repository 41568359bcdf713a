// Package merge merges branches into a ref for clients that have no clone.
//
// One ref takes only a few dependent updates a second. So each call stores its request in the
// bucket, and the call with the oldest one merges all of them in one push, which also holds their
// outcomes. Nobody is waited for: any call may do that, and the log accepts one. See journal/merge-queue.md.
package merge

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/ingest"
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
	pointers *pointerFinder
	// takeovers holds the prefix of each queue for which MergeForHolder is building a batch.
	takeovers sync.Map
	// openRepository opens the fork of another call's source.
	openRepository func(reponame.Name) *repository.Repository
}

// NewService returns a Service.
func NewService(store objstore.Store, clock *objstore.Clock, openRepository func(reponame.Name) *repository.Repository, ingester *ingest.Service) *Service {
	return &Service{store: store, clock: clock, openRepository: openRepository, ingester: ingester, pointers: newPointerFinder()}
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
	CheckCredential CredentialCheck
}

// CredentialCheck fails if the credential of actor is revoked.
type CredentialCheck func(ctx context.Context, actor string, credential repostate.MergeCredential) error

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
	// Slot holds the push that decided the request. If the request needed none, it is that of the state that decided it.
	Slot uint64
}

// MergeSources returns one Result per source. After an error no ref has
// changed, unless it wraps repolog.ErrOutcomeUnknown.
func (s *Service) MergeSources(ctx context.Context, repo *repository.Repository, request Request) ([]Result, error) {
	return (&call{service: s, request: request, decideEarly: decideIfUnchanged}).run(ctx, repo)
}

// newTarget returns a target without a state.
func (s *Service) newTarget(ctx context.Context, repo *repository.Repository, request Request) *target {
	return &target{
		repo: repo, store: s.store, clock: s.clock, ingester: s.ingester, pointers: s.pointers, openRepository: s.openRepository, spoolBudget: newSpoolBudget(ctx),
		refName: request.Ref, actor: request.Actor, isRefLimited: request.IsRefLimited, policy: request.Policy,
		checkAccess: request.CheckAccess, checkCredential: request.CheckCredential,
	}
}

// newStoredRequest returns request without its sources. Its error depends only on request, and so is that of every copy.
func (s *Service) newStoredRequest(target *target, request Request, observedSlot uint64) (*repostate.MergeRequest, error) {
	if request.Method == repostate.ByRevert && request.AuthorizeDeletion != nil {
		return nil, fmt.Errorf("%w: the method revert deletes no source", commitbuilder.ErrInvalidChange)
	}
	stored := &repostate.MergeRequest{
		Actor: request.Actor, Method: request.Method, Message: request.Message, RequiresUnchangedRef: !request.Old.IsZero(),
		Credential: &request.Credential, DeniedPaths: request.Policy.DeniedPaths, MaxBlobSize: request.Policy.MaxBlobSize,
	}
	stored.CreatedAt, stored.ObservedSlot = repostate.NewTimestamp(s.clock.ReadTime()), min(target.state.Slot, observedSlot)
	if stored.ID = repostate.NewKeyedMergeRequestID(request.ID); request.ID == 0 {
		_, _ = rand.Read(stored.ID[:]) // It never returns an error.
	}
	for _, source := range append([]Source{{}}, request.Sources...) {
		details := repostate.MergeSourceDetails{Message: source.Message}
		if _, err := describeCommit(stored, target.refName, repostate.MergeSource{MergeSourceDetails: details}); err != nil {
			return nil, err
		}
	}
	return stored, nil
}

// resolveRequest sets the sources of resolved, or the reason for its refusal. Its error is no final verdict.
func (t *target) resolveRequest(ctx context.Context, write *commit.Write, request Request, resolved *repostate.MergeRequest) error {
	err := t.checkWritable(ctx, request.Old)
	if err == nil && t.hasForkSource(request) {
		err = t.checkNotReplaced(ctx, write)
	}
	if err == nil {
		resolved.Sources, err = resolveSources(ctx, t, write, request)
	}
	if err == nil {
		err = t.checkDeniedPaths(ctx, resolved.Sources)
	}
	if err == nil && t.hasForkSource(request) {
		err = t.syncState(ctx) // The state lacks the sources that were copied from forks.
	}
	if err == nil && (!request.IsDryRun || request.Precondition.ObservedSlot != nil) { // A late dry run undoes nothing.
		err = t.checkDependencies(ctx, write, resolved)
	}
	if resolved.Refusal = getRefusal(err); !resolved.Refusal.IsAccepted() {
		return nil
	}
	return err
}

// hasForkSource reports whether the resolution of request may copy objects into the target's repository.
func (t *target) hasForkSource(request Request) bool {
	return slices.ContainsFunc(request.Sources, func(source Source) bool { return source.Repository.Name != t.repo.Name })
}

func markOutcomeUnknown(err error) error {
	if errors.Is(err, repository.ErrAdmissionFailed) { // The client's message names this cause.
		return fmt.Errorf("%w: %w", repolog.ErrOutcomeUnknown, err)
	}
	return fmt.Errorf("%w: %s", repolog.ErrOutcomeUnknown, err.Error())
}
