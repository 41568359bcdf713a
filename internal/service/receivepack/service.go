// Package receivepack serves git's push protocol (gitprotocol-pack), for
// stateless and stateful transports alike.
package receivepack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

var serverCapabilities = protocol.Capabilities{
	"report-status", "report-status-v2", "delete-refs", "side-band-64k", "quiet", "atomic", "ofs-delta", "push-options",
}

// Service serves pushes. It is safe for concurrent use.
type Service struct {
	ingester       *ingest.Service
	advertisements *advertise.Cache
}

// NewService returns a Service that applies the limits of ingester.
func NewService(ingester *ingest.Service, advertisements *advertise.Cache) *Service {
	return &Service{ingester: ingester, advertisements: advertisements}
}

// Advertise returns the advertisement of fresh state. Git has no push in
// protocol v2, so a client that asks for it gets v0. Empty writablePatterns stand for every ref.
func (s *Service) Advertise(ctx context.Context, repo *repository.Repository, client advertise.Client, writablePatterns []string) (*advertise.Response, error) {
	var memory admission.Reservation
	defer memory.Release()
	advertise.PrefetchWritableRefs(repo, writablePatterns)
	state, err := repo.SyncWithinBudget(ctx, &memory, repo.SyncForPush)
	if err != nil {
		return nil, err
	}
	repo.Log.Writer.ExpectPush(client.ConfirmAccess)
	repo.Heads.RecordState(state)
	inheritedHeads := repo.ReadInheritedHeads(ctx, state)
	return s.advertisements.BuildResponse(ctx, repo, state, &memory, func(refs repostate.RefView) *advertise.Listing {
		listing := advertise.PlanPush(refs, client, serverCapabilities, writablePatterns)
		listing.AddFormerHeads(refs.SelectInheritedHeads(inheritedHeads))
		listing.AddFormerHeads(repo.Heads.ListProbableBases(refs.State, client.CredentialIssuedAt)...)
		return listing
	})
}

// ServeStateless serves the push in the body of one HTTP request. It reports
// every failure to the client, except an overload before the response has started;
// the returned error is for the server's log. A rejection is not an error.
//
// The response starts after the body has ended, because a proxy stops
// forwarding a request once it has a response. It starts before the push is
// uploaded, because git resends a request whose connection closes without a
// response, and would report the rejection of the copy. With an idempotency key it
// starts with the report or the first keepalive, until which a load balancer can retry.
func (s *Service) ServeStateless(ctx context.Context, repo *repository.Repository, pusher Pusher, body io.Reader, response io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pusher.Precondition = repo.Committer.BindPrecondition(ctx, pusher.Precondition)
	input := acquireReader(body)
	defer releaseReader(input)
	commands := clientio.NewMeteredReader(ctx, input)
	defer commands.Release()
	request, err := readRequest(commands, s.ingester.GetLimits())
	if errors.Is(err, errEmptyRequest) || err == nil && len(request.updates) == 0 {
		return nil // The probe before a large request.
	}
	reporter := newReporter(response, request)
	reporter.mayBeCopy = pusher.IdempotencyKey != ""
	var verdict repostate.Verdict
	var received *pack.Spool
	if err == nil {
		err = s.admitPush(ctx, repo, pusher, request)
	}
	if err == nil {
		received, err = s.ingester.ReceivePack(ctx, inputReader{input})
	}
	discardInput(ctx, input)
	if errors.Is(err, admission.ErrOverloaded) {
		return err
	}
	if err == nil {
		defer received.Close()
		if !reporter.mayBeCopy {
			_ = protocol.FlushOutput(response) // After a failure, writing the report fails too.
		}
		reporter.startKeepalive()
		verdict, err = s.executeFollowingRename(ctx, repo, pusher, request, received)
	}
	reporter.writeWarning(verdict, err)
	return reporter.finishPush(ctx, input, verdict, err)
}

// ServeStateful is ServeStateless for a full-duplex stream, on which the client
// has received the advertisement.
func (s *Service) ServeStateful(ctx context.Context, repo *repository.Repository, pusher Pusher, stream io.ReadWriter) error {
	input := acquireReader(stream)
	defer releaseReader(input)
	commands := clientio.NewMeteredReader(ctx, input)
	defer commands.Release()
	request, err := readRequest(commands, s.ingester.GetLimits())
	if errors.Is(err, errEmptyRequest) || err == nil && len(request.updates) == 0 {
		// A client that is up to date sends a flush packet. One whose refspecs match
		// no ref sends nothing, and fails only if the server's command does.
		return err
	}
	reporter := newReporter(stream, request)
	var verdict repostate.Verdict
	if err == nil {
		err = s.admitPush(ctx, repo, pusher, request)
	}
	if err == nil {
		reporter.startKeepalive()
		verdict, err = s.execute(ctx, repo, pusher, request, inputReader{input})
	}
	reporter.writeWarning(verdict, err)
	return reporter.finishPush(ctx, input, verdict, err)
}

// admitPush applies the write rate, except to a copy that has a verdict.
func (s *Service) admitPush(ctx context.Context, repo *repository.Repository, pusher Pusher, request *request) error {
	defer pusher.Precondition.WatchWait()()
	rateErr := s.ingester.GetRateLimiter().AdmitPush(ctx, pusher.Policy)
	if rateErr == nil {
		return nil
	}
	if id := pusher.getRequestID(request); id != 0 {
		write := repo.Committer.StartWrite(ctx, commit.Request{ID: id, Precondition: pusher.Precondition, CopyHints: commit.CopyHints{ReadFormerState: repo.ReadFormerState}})
		if hasVerdict, err := write.HasVerdict(ctx, request.updates); err != nil || hasVerdict {
			return err
		}
		rateErr = writelimit.DescribeCopy(rateErr)
	}
	return requestError{rateErr}
}

func (s *Service) execute(ctx context.Context, repo *repository.Repository, pusher Pusher, request *request, input io.Reader) (repostate.Verdict, error) {
	if verdict := pusher.authorizeUpdates(request.updates); !verdict.IsAccepted() {
		ingest.TraceRefusal(ctx, request.updates, verdict, nil)
		return verdict, nil
	}
	push := ingest.Request{Actor: pusher.Actor, IsRefLimited: pusher.IsRefLimited, Format: request.format, Updates: request.updates, Options: request.options}
	push.RequestID, push.CopyKind, push.MayBeResent = pusher.getRequestID(request), ingest.SameUpdates, pusher.MayResend
	if request.hasPack() {
		push.Pack, push.RequiresLFSObjects, push.IsShallow = input, true, request.isShallow
		push.OnMissingLFSObjects = func(oids []string) { request.missingLFSObjects = oids }
	} else {
		push.RequiresRepository = true // It only deletes refs.
	}
	push.ConfirmAccess, push.Precondition, push.Policy = pusher.confirmAccess, pusher.Precondition, pusher.Policy
	if request.observedSlot != nil {
		push.Precondition.ObservedSlot = request.observedSlot
	}
	result, err := s.ingester.Push(ctx, repo, push)
	repo.Heads.RecordState(repo.Log.Reader.GetState())
	if _, isPackError := errors.AsType[*ingest.PackError](err); isPackError || err == nil && !result.Verdict.IsAccepted() {
		err = cmp.Or(pusher.confirmAccess(), err) // A rejection reveals refs, and which objects exist.
	}
	if err != nil {
		return repostate.Verdict{}, fmt.Errorf("push to %s: %w", repo.Name, err)
	}
	return result.Verdict, nil
}
