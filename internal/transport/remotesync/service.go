// Package remotesync fetches refs from another git server into a repository, and pushes refs to one. See journal/remotes.md.
package remotesync

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/refspec"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/gitremote"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// maxRefspecCount bounds the matching, which compares each ref with each refspec.
const maxRefspecCount = 1000

// ErrInvalidRequest is wrapped by the errors that name a fault in the fields of a Request.
var ErrInvalidRequest = errors.New("invalid request")

// defaultFetchRefspecs copies the branches and tags, and discards no commit.
var defaultFetchRefspecs = []string{"refs/heads/*", "refs/tags/*"}

// Options holds the dependencies of a Service.
type Options struct {
	Store        objstore.Store
	Clock        *objstore.Clock
	AllowedHosts httpclient.AllowedHosts
	Ingester     *ingest.Service
	LFS          *lfs.Handler
	// Revocations may be nil.
	Revocations *auth.Revocations
}

// Service runs transfers. It is safe for concurrent use.
type Service struct {
	options Options
	client  *gitremote.Client
	jobs    *jobRunner
}

// NewService returns a Service. The caller closes it.
func NewService(options Options) *Service {
	return &Service{options: options, client: gitremote.NewClient(options.AllowedHosts), jobs: newJobRunner(recordStore{options.Store, options.Clock})}
}

// Close cancels the transfers, and waits for their end.
func (s *Service) Close() {
	s.jobs.close()
	s.client.Close()
}

// Request is a fetch or a push, by a client whose Grant has scope write on Repository.
type Request struct {
	Repository *repository.Repository
	Grant      *auth.Grant
	// Precondition applies to a fetch.
	Precondition commit.Precondition
	// URL and Authorization are the arguments of gitremote.Client.NewRemote.
	URL, Authorization string
	Refspecs           []string
	// Prunes deletes each ref that matches the destination of a pattern, and has no source.
	Prunes      bool
	PushOptions []string
	// DescribeError returns the form in which a repetition receives an error of Fetch or Push.
	DescribeError func(error) *RetainedError
}

// transfer is the state of one run of a Request.
type transfer struct {
	Request
	options  *Options
	remote   *gitremote.Remote
	refspecs []refspec.Refspec
	// earlierRejections are results of an earlier run, which no caller has received.
	earlierRejections []Result
}

// Fetch copies refs from the remote, with their objects and Git LFS objects, and returns a Result for each destination.
// It may create the repository. It continues after the end of ctx, and a repetition of request on any instance waits for it.
func (s *Service) Fetch(ctx context.Context, request Request) ([]Result, error) {
	if len(request.Refspecs) == 0 {
		request.Refspecs = defaultFetchRefspecs
	}
	return s.runTransfer(ctx, gitremote.UploadPack, request, runFetch)
}

// Push is Fetch in the other direction.
func (s *Service) Push(ctx context.Context, request Request) ([]Result, error) {
	return s.runTransfer(ctx, gitremote.ReceivePack, request, runPush)
}

func (s *Service) runTransfer(ctx context.Context, service gitremote.Service, request Request, run func(context.Context, *transfer) ([]Result, error)) ([]Result, error) {
	t, err := s.newTransfer(request)
	if err != nil {
		return nil, err
	}
	runAdmitted := func(ctx context.Context, earlier earlierJob) ([]Result, error) {
		ctx, endRequest, err := admission.StartLowPriorityRequest(ctx)
		if err != nil {
			return nil, err
		}
		defer endRequest()
		defer t.Repository.Account.AdmitWrite(ctx)()
		if t.earlierRejections = earlier.rejections; earlier.exists { // The earlier run has changed refs since the arrival of this one.
			t.Precondition = commit.Precondition{ObservedSlot: t.Precondition.ObservedSlot}
		}
		t.Precondition = t.Repository.Committer.BindPrecondition(ctx, t.Precondition)
		if err := t.confirmAccess(ctx); err != nil {
			return nil, err
		}
		return run(ctx, t)
	}
	return s.jobs.runJob(ctx, job{recordKey: t.getRecordKey(service), run: runAdmitted, describeError: request.DescribeError})
}

// getRecordKey covers all that decides the outcome, except the remote's credential: a guess could be tested against a stored hash.
func (t *transfer) getRecordKey(service gitremote.Service) string {
	grant := t.Grant
	encoded, _ := json.Marshal([]any{ // Every field has an encoding.
		service, t.remote.GetURL(), t.Refspecs, t.Prunes, t.PushOptions, t.Precondition.ObservedSlot, grant.Subject, grant.Refs, grant.MergeRefs, grant.Limits,
	})
	return keys.GetDerivedKey(t.Repository.Name, keys.RemoteTransfer, fmt.Sprintf("%x", sha256.Sum256(encoded)))
}

func (s *Service) newTransfer(request Request) (_ *transfer, err error) {
	t := &transfer{Request: request, options: &s.options}
	if len(request.Refspecs) == 0 || len(request.Refspecs) > maxRefspecCount {
		return nil, fmt.Errorf("%w: expected 1 to %d refspecs, got %d", ErrInvalidRequest, maxRefspecCount, len(request.Refspecs))
	}
	for _, text := range request.Refspecs {
		spec, err := refspec.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		}
		t.refspecs = append(t.refspecs, spec)
	}
	limits := s.options.Ingester.GetLimits()
	if err := errors.Join(limits.CheckOptions(request.PushOptions), limits.CheckReservedOptions(request.PushOptions...)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	t.remote, err = s.client.NewRemote(request.URL, request.Authorization)
	return t, err
}

func (t *transfer) confirmAccess(ctx context.Context) error {
	return t.options.Revocations.FinishCheck(ctx, t.Grant)
}
