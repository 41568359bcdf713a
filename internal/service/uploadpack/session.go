package uploadpack

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/clientio"
)

// session is the connection to one client.
type session struct {
	service     *Service
	repo        *repository.Repository
	request     Request
	isStateless bool
	input       *lineReader
	output      io.Writer
	reservation admission.Reservation
	// rangeMemory, unless 0, replaces the repository's estimate while the current fetch reads only a range of pushes.
	rangeMemory int64
	// pending holds the packets that are not yet written. An HTTP/1 server
	// cannot read a request once it has started the response.
	pending []byte
	// isErrorReported means that the pack channel has already sent the error.
	isErrorReported bool
}

func (s *Service) newSession(repo *repository.Repository, request Request, output io.Writer) *session {
	return &session{service: s, repo: repo, request: request, output: output}
}

func (s *session) writeAdvertisement(ctx context.Context) error {
	defer s.reservation.Release()
	if s.request.Version == protocol.Version2 {
		return s.advertiseV2(ctx)
	}
	return s.advertiseV0(ctx)
}

func (s *session) serveRequests(ctx context.Context, input io.Reader) error {
	trace.StartPhase(ctx, trace.PhaseNegotiate)
	ctx, endRequest, err := admission.StartLowPriorityRequest(ctx)
	if err != nil {
		return err
	}
	defer endRequest()
	defer s.reservation.Release()
	if !s.isStateless {
		metered := clientio.NewMeteredReader(ctx, input)
		defer metered.Release()
		return s.parseAndServe(ctx, metered)
	}
	body, err := clientio.Receive(ctx, s.service.options.SpoolDirectory, input, s.service.options.MaxNegotiationBytes+pktline.HeaderSize+pktline.MaxPayloadSize)
	if errors.Is(err, pack.ErrSpool) {
		return err
	} else if err != nil {
		return newRequestError("read the request: %w", err)
	}
	defer body.Close()
	if body.Size() > maxUnadmittedRequestSize {
		if err := s.reserveReadMemory(ctx, body.Size()); err != nil {
			return err
		}
	}
	return s.parseAndServe(ctx, body.NewReader())
}

func (s *session) parseAndServe(ctx context.Context, input io.Reader) error {
	s.input = newLineReader(admission.NewYieldingReader(ctx, input), s.service.options.MaxNegotiationBytes)
	if s.request.Version == protocol.Version2 {
		return s.serveV2(ctx)
	}
	return s.serveV0(ctx)
}

func (s *session) addLine(parts ...string) { s.pending = pktline.AppendLine(s.pending, parts...) }

func (s *session) addControlPacket(packet string) { s.pending = append(s.pending, packet...) }

// writePending writes the pending packets.
func (s *session) writePending() error {
	pending := s.pending
	if s.pending = nil; len(pending) == 0 {
		return nil
	}
	_, err := s.output.Write(pending)
	return err
}

// endResponse releases the memory and sends everything before the session waits for
// the client. The transport of a stateless session flushes by itself, in fewer system calls.
func (s *session) endResponse() error {
	s.reservation.Release()
	if err := s.writePending(); err != nil || s.isStateless {
		return err
	}
	return protocol.FlushOutput(s.output)
}

func (s *session) syncExisting(ctx context.Context) (*repostate.State, error) {
	return s.repo.SyncWithinBudget(ctx, &s.reservation, s.repo.SyncExisting)
}

func (s *session) writeListing(ctx context.Context, state *repostate.State, plan func(repostate.RefView) *advertise.Listing) error {
	listing, err := s.service.options.Refs.BuildResponse(ctx, s.repo, state, &s.reservation, plan)
	if err != nil {
		return err
	}
	if listing.IsGzip {
		s.request.EnableGzip()
	}
	if _, err := listing.WriteTo(s.output); err != nil {
		return err
	}
	return s.endResponse()
}

// reportError sends err, if there is one, to the client and returns it.
func (s *session) reportError(err error) error {
	if err != nil && !s.isErrorReported && protocol.WriteError(s.output, describeError(err)) == nil {
		_ = protocol.FlushOutput(s.output) // The client may be gone.
	}
	return err
}
