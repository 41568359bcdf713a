// Package ingest validates the objects and ref updates of a push and commits
// them to a repository's log. It is independent of the transport.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// Options configures a Service. The zero value is valid.
type Options struct {
	Limits Limits
	// Clock follows the store's clock. Nil selects the system clock.
	Clock *objstore.Clock
	// WriteRates is required only if a credential has a write rate.
	WriteRates *writelimit.RateLimiter
	// SpoolDirectory holds the temporary files of large packs; empty selects os.TempDir.
	SpoolDirectory string
	// MaxIndexMemory limits the inflated objects that one push holds; 0 selects 256 MiB.
	MaxIndexMemory int64
	// MergeForHolder, if not nil, tries to end a reservation that has delayed a push for takeoverDelay.
	// The push no longer waits for a holder that isDecided. The error is ignored.
	MergeForHolder func(context.Context, *repository.Repository, repostate.RefLease) (isDecided bool, _ error)
	// FenceWithdrawnSources, if not nil, implements the method of the Service.
	FenceWithdrawnSources func(context.Context, *repository.Repository, *repostate.State, []repostate.RefUpdate) error
	// OnPhase, if not nil, receives the duration of each phase of each push.
	OnPhase func(phase trace.Phase, duration time.Duration)
}

// Service commits pushes. It is safe for concurrent use.
type Service struct {
	options Options
	// endedLeases have outlived their lifetime on the monotonic clock. After a step of the store's clock, the state keeps them.
	endedLeases *leaseSet
}

// NewService returns a Service.
func NewService(options Options) *Service {
	options.Limits.applyDefaults()
	options.MaxIndexMemory = cmp.Or(options.MaxIndexMemory, pack.DefaultMemoryLimit)
	options.Clock = cmp.Or(options.Clock, new(objstore.Clock))
	if options.OnPhase == nil {
		options.OnPhase = func(trace.Phase, time.Duration) {}
	}
	return &Service{options: options, endedLeases: otter.Must(&otter.Options[leaseKey, struct{}]{MaximumSize: maxEndedLeaseCount})}
}

// GetLimits returns the limits in effect, which a transport applies while it parses a request.
func (s *Service) GetLimits() Limits { return s.options.Limits }

// GetRateLimiter returns the write budgets of the instance. A transport admits each request once, however many pushes it makes.
func (s *Service) GetRateLimiter() *writelimit.RateLimiter { return s.options.WriteRates }

// NewSpool returns an empty spool, in which the request of ctx can write its pack. The caller closes it.
func (s *Service) NewSpool(ctx context.Context) *pack.Spool {
	return pack.NewRequestSpool(ctx, s.options.SpoolDirectory)
}

// ReceivePack is for a transport on which the input ends after the pack. The caller closes the result.
func (s *Service) ReceivePack(ctx context.Context, input io.Reader) (*pack.Spool, error) {
	return clientio.Receive(ctx, s.options.SpoolDirectory, input, s.options.Limits.MaxPackSize)
}

// Request is one atomic push.
type Request struct {
	Actor  string
	Format object.Format
	// Updates needs Name, Old and New. Validation computes the other fields. Without updates, the push only adds Pack.
	Updates []repostate.RefUpdate
	Options []string
	// Configure, DependsOnSettings and RetainedIDs are those of the repostate.Push.
	Configure         *repostate.Configure
	DependsOnSettings bool
	RetainedIDs       []object.ID
	// Merges, MergeAnswer and QueueChange are those of the repostate.Operation.
	Merges      *repostate.MergeBatch
	MergeAnswer *repostate.MergeAnswer
	QueueChange *repostate.QueueChange
	// TrustedBranches is set by a caller that has checked the denied paths itself. The verdict is Stale once it no longer holds.
	TrustedBranches *repostate.TrustedBranches
	// SelectLeases, if not nil, returns those of the repository's reservations that may delay the push. It must not modify them.
	SelectLeases func([]repostate.RefLease) []repostate.RefLease
	// Pack is a git pack, possibly thin, or nil. It need not end after the pack.
	// One that has arrived in full should be an io.ReaderAt with a Size method, which saves a copy.
	Pack io.Reader
	// IsShallow means that the client is a shallow clone.
	IsShallow bool
	// ConfirmAccess, if not nil, runs between validation and the upload. Its error ends the push.
	ConfirmAccess func() error
	// OnAccepted is that of the commit.Request.
	OnAccepted func()
	// RequiresRepository rejects the push if it would create the repository.
	RequiresRepository bool
	// RequiresLFSObjects rejects new Git LFS pointers whose objects the client has not uploaded.
	RequiresLFSObjects bool
	// LFSCheckedSlot, unless 0, is the slot on which the caller has checked those pointers itself. A later purge of Git LFS objects rejects the push.
	LFSCheckedSlot uint64
	// OnMissingLFSObjects, if not nil, receives the OIDs of those objects, possibly none, in each validation.
	OnMissingLFSObjects func(oids []string)
	// ImportedPointers, if not nil, collects the missing pointers of an import's pushes. OnMissingLFSObjects
	// is then called only for the push with Updates, and covers all of them.
	ImportedPointers MissingPointers
	// RestoresRefs means that the refs have existed before, possibly under a higher Limits.MaxRefNameLength.
	RestoresRefs bool
	// RequiresFastForward, if not nil, selects refs whose update is rejected if it discards commits.
	RequiresFastForward func(refName string) bool
	// OnMalformedObject, if not nil, admits the invalid trees and .gitmodules blobs that
	// git can transfer, and receives the fault of each, possibly concurrently.
	OnMalformedObject func(error)
	// IsRefLimited is that of the repostate.Operation.
	IsRefLimited bool
	// Policy holds the limits of the sender's credential.
	Policy writelimit.Policy
	// RequestID, unless 0, makes the push apply at most once, and get the verdict of its first copy.
	RequestID repostate.RequestID
	CopyKind  CopyKind
	// MayBeResent means that the client's HTTP library may have sent an earlier copy, also without a RequestID.
	MayBeResent bool
	// Precondition tells which slots the sender has observed.
	Precondition commit.Precondition

	// stopsAtMissingLFSObjects is set by PushWithLFSObjects.
	stopsAtMissingLFSObjects bool
}

// Push validates and commits request, and returns its final verdict: never
// Fenced or Revalidate. The result has no Slot if validation rejected the push.
// A malformed or oversized pack gives a *PackError. After an error nothing has
// changed, unless it wraps repolog.ErrOutcomeUnknown.
func (s *Service) Push(ctx context.Context, repo *repository.Repository, request Request) (result repolog.Result, err error) {
	defer func() {
		traceSlot(ctx, result)
		TraceRefusal(ctx, request.Updates, result.Verdict, err)
	}()
	defer func() {
		if fenceErr := s.FenceDiscardedSources(ctx, repo, result); err == nil {
			err = fenceErr
		}
	}()
	limits := s.options.Limits
	if request.RestoresRefs {
		limits.MaxRefNameLength = RefNameLengthCeiling
	}
	if verdict := limits.checkRequest(&request); !verdict.IsAccepted() {
		return repolog.Result{Verdict: verdict}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transaction := s.newTransaction(ctx, repo, request)
	result, err = transaction.commitPush(ctx)
	if rejection, found := errors.AsType[*rejectionError](err); found {
		result, err = repolog.Result{Verdict: rejection.verdict}, nil
	}
	if packErr, found := errors.AsType[*PackError](err); found && request.RequestID != 0 {
		return transaction.refusePack(ctx, packErr)
	}
	if err == nil && request.RequestID == 0 && request.MayBeResent && result.Verdict.Code == repostate.Stale {
		if err := transaction.checkNotResent(ctx); err != nil {
			return repolog.Result{}, err
		}
	}
	if err != nil || request.RequestID == 0 || result.EndsRequest() {
		return result, err
	}
	return transaction.refusePush(ctx, result.Verdict)
}
