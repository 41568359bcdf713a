// Package receivepack serves git's push protocol (gitprotocol-pack), for
// stateless and stateful transports alike.
package receivepack

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/ingest"
)

var serverCapabilities = protocol.Capabilities{
	"report-status", "report-status-v2", "delete-refs", "side-band-64k", "quiet", "atomic", "ofs-delta", "push-options",
}

var readerPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// Service serves pushes. It is safe for concurrent use.
type Service struct {
	ingester       *ingest.Service
	advertisements *advertise.Cache
}

// NewService returns a Service that applies the limits of ingester.
func NewService(ingester *ingest.Service, advertisements *advertise.Cache) *Service {
	return &Service{ingester: ingester, advertisements: advertisements}
}

// Pusher is the authenticated sender of a push.
type Pusher struct {
	Actor string
	// AuthorizeRef returns an error if the sender may not update the ref. Nil allows every ref.
	AuthorizeRef func(name string) error
}

func (p Pusher) authorizeUpdates(updates []repostate.RefUpdate) repostate.Verdict {
	for index := 0; p.AuthorizeRef != nil && index < len(updates); index++ {
		if err := p.AuthorizeRef(updates[index].Name); err != nil {
			return repostate.Verdict{Code: repostate.Invalid, Ref: updates[index].Name, Message: err.Error()}
		}
	}
	return repostate.Verdict{}
}

// Advertise returns the advertisement of fresh state. Git has no push in
// protocol v2, so a client that asks for it gets v0.
func (s *Service) Advertise(ctx context.Context, repo *repository.Repository, client advertise.Client) (*advertise.Response, error) {
	state, err := repo.Log.Sync(ctx)
	if err != nil {
		return nil, err
	}
	return s.advertisements.AdvertisePush(state, client, serverCapabilities), nil
}

// Receive reads one push from input and writes its report to output, which may
// have a Flush method and must accept writes while input is being read. It
// reports every failure to the client; the returned error is for the server's
// log. A rejection is not an error.
func (s *Service) Receive(ctx context.Context, repo *repository.Repository, pusher Pusher, input io.Reader, output io.Writer) error {
	buffered := readerPool.Get().(*bufio.Reader)
	defer readerPool.Put(buffered)
	buffered.Reset(input)
	defer buffered.Reset(nil)

	request, err := readRequest(buffered, s.ingester.GetLimits())
	reporter := newReporter(output, request)
	var verdict repostate.Verdict
	switch {
	case err != nil:
		err = errors.Join(err, reporter.writeFatalError(err.Error()))
	case len(request.updates) == 0:
		return nil // The probe before a large request, or a client that is up to date.
	default:
		stopKeepalive := reporter.startKeepalive()
		verdict, err = s.execute(ctx, repo, pusher, request, buffered)
		stopKeepalive()
		err = errors.Join(err, reporter.writeOutcome(verdict, err))
	}
	if (err != nil || !verdict.IsAccepted()) && ctx.Err() == nil {
		discardInput(output, buffered)
	}
	return err
}

func (s *Service) execute(ctx context.Context, repo *repository.Repository, pusher Pusher, request *request, input io.Reader) (repostate.Verdict, error) {
	if verdict := pusher.authorizeUpdates(request.updates); !verdict.IsAccepted() {
		return verdict, nil
	}
	push := ingest.Request{Actor: pusher.Actor, Format: request.format, Updates: request.updates, Options: request.options}
	if request.hasPack() {
		push.Pack = inputReader{input}
	}
	result, err := s.ingester.Push(ctx, repo, push)
	if err != nil {
		return repostate.Verdict{}, fmt.Errorf("push to %s: %w", repo.Name, err)
	}
	return result.Verdict, nil
}
