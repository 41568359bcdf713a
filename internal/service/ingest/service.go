// Package ingest validates the objects and ref updates of a push and commits
// them to a repository's log. It is independent of the transport.
package ingest

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The phases that Options.OnPhase reports.
const (
	// PhaseQueue is the wait for admission.
	PhaseQueue = "queue"
	// PhaseIndex is receiving and indexing the pack, reads of thin bases included.
	PhaseIndex = "index"
	// PhaseValidate is the rest of the sync, the closure check and the ref checks.
	PhaseValidate = "validate"
	// PhaseCommit is the upload and the wait for a verdict in the log.
	PhaseCommit = "commit"
)

// Options configures a Service. The zero value is valid.
type Options struct {
	Limits Limits
	// SpoolDirectory holds the temporary files of large packs; empty selects os.TempDir.
	SpoolDirectory string
	// Admit, if not nil, blocks until a push to repositoryName may use CPU and memory.
	Admit func(ctx context.Context, repositoryName string) (release func(), err error)
	// OnPhase, if not nil, receives the duration of each phase of each push.
	OnPhase func(phase string, duration time.Duration)
}

// Service commits pushes. It is safe for concurrent use.
type Service struct {
	options Options
	// largeBuffers is the semaphore of every bufferGuard.
	largeBuffers chan struct{}
}

// NewService returns a Service.
func NewService(options Options) *Service {
	options.Limits.applyDefaults()
	if options.Admit == nil {
		options.Admit = func(context.Context, string) (func(), error) { return func() {}, nil }
	}
	if options.OnPhase == nil {
		options.OnPhase = func(string, time.Duration) {}
	}
	return &Service{options: options, largeBuffers: make(chan struct{}, 1)}
}

// GetLimits returns the limits in effect, which a transport applies while it parses a request.
func (s *Service) GetLimits() Limits { return s.options.Limits }

// Request is one atomic push.
type Request struct {
	Actor  string
	Format object.Format
	// Updates needs Name, Old and New. Validation computes the other fields.
	Updates []repostate.RefUpdate
	Options []string
	// Pack is a git pack, possibly thin, or nil. It need not end after the pack.
	Pack io.Reader
	// RequiresRepository rejects the push if it would create the repository.
	RequiresRepository bool
	// IsRefLimited is that of the repostate.Operation.
	IsRefLimited bool
	// ObservedSlot, unless 0, is the slot of the first fresh state that the caller read for this request.
	ObservedSlot uint64
}

// Push validates and commits request, and returns its final verdict: never
// Fenced or Revalidate. The result has no Slot if validation rejected the push.
// A malformed or oversized pack gives a *PackError. After an error nothing has
// changed, unless it wraps repolog.ErrOutcomeUnknown.
func (s *Service) Push(ctx context.Context, repo *repository.Repository, request Request) (result repolog.Result, err error) {
	defer func() { TraceRefusal(ctx, request.Updates, result.Verdict, err) }()
	if verdict := s.options.Limits.checkRequest(&request); !verdict.IsAccepted() {
		return repolog.Result{Verdict: verdict}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, err = s.newTransaction(ctx, repo, request).run(ctx)
	if rejection, found := errors.AsType[*rejectionError](err); found {
		return repolog.Result{Verdict: rejection.verdict}, nil
	}
	return result, err
}
