package uploadpack

import (
	"context"
	"strings"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/trace"
)

// requestV2 holds the arguments of the fetch command.
type requestV2 struct {
	fetchRequest
	isDone bool
	// uriSchemes holds the schemes of the packfile URIs that the client accepts.
	uriSchemes []string
}

func (r *requestV2) parseLine(line string) (err error) {
	switch id, isHave := strings.CutPrefix(line, "have "); {
	case isHave:
		r.firstHaves, err = r.appendID(r.firstHaves, id)
	case strings.HasPrefix(line, "packfile-uris "):
		r.uriSchemes = strings.Split(strings.TrimPrefix(line, "packfile-uris "), ",")
	case line == "done":
		r.isDone = true
	case line == "wait-for-done":
		r.waitsForDone = true
	case !r.setFlag(line):
		err = r.parseArgument(line)
	}
	return err
}

func (r *requestV2) getCause() trace.Cause {
	switch {
	case len(r.firstHaves) > 0:
		return trace.CauseFetch
	case r.hasFilter || r.limitsHistory():
		return trace.CauseCheckout
	default:
		return trace.CauseClone
	}
}

// fetchV2 answers the fetch command of protocol v2.
func (s *session) fetchV2(ctx context.Context, command commandV2) error {
	var request requestV2
	request.format, request.sidebandSize = command.format, protocol.Sideband64kPacketSize
	if err := s.readArguments(command, request.parseLine); err != nil {
		return err
	}
	if len(request.wants) == 0 && !request.waitsForDone {
		return nil
	}
	ctx = trace.WithCause(ctx, request.getCause())
	var negotiated *fetch
	err := s.followRenames(func() (err error) {
		negotiated, err = s.prepareFetchV2(ctx, &request)
		return err
	})
	if err != nil {
		return err
	}
	if negotiated == nil {
		return s.endResponse()
	}
	if err := s.addPackfileURIs(ctx, negotiated, &request); err != nil {
		return err
	}
	s.addLine("packfile")
	return s.sendPack(ctx, negotiated)
}

// prepareFetchV2 adds the sections that precede the pack. It returns nil if
// the negotiation needs another round.
func (s *session) prepareFetchV2(ctx context.Context, request *requestV2) (*fetch, error) {
	fetch, err := s.openFetch(ctx, &request.fetchRequest, request.includesTags)
	if err != nil {
		return nil, err
	}
	if isComplete, err := s.negotiateV2(ctx, fetch, request); err != nil || !isComplete {
		return nil, err
	}
	if request.limitsHistory() { // Otherwise the section would be empty and optional, and dulwich takes it for an empty pack.
		s.addLine("shallow-info")
		if err := s.addShallowUpdateWithinBudget(ctx, fetch); err != nil {
			return nil, err
		}
		s.addControlPacket(pktline.DelimiterPacket)
	}
	return fetch, nil
}

// negotiateV2 adds the acknowledgments section if the client expects one, and
// reports whether the pack follows.
func (s *session) negotiateV2(ctx context.Context, fetch *fetch, request *requestV2) (bool, error) {
	// With wait-for-done the client asks which commits the repository has, so the answer must be fresh.
	common, err := fetch.addHaves(ctx, request.firstHaves, request.isDone || request.waitsForDone)
	if err != nil || request.isDone || len(request.firstHaves) == 0 {
		return err == nil, err
	}
	isReady := false
	if request.waitsForDone { // RemoveKnownParents needs the commits, which isReady reads otherwise.
		err = fetch.retryAfterPruning(ctx, func() error { return fetch.walker.PreloadCommits(ctx, fetch.query.Haves) })
	} else {
		isReady, err = s.checkReadiness(ctx, fetch)
	}
	if err != nil {
		return false, err
	}
	s.addLine("acknowledgments")
	// As in git, the ACK of a commit stands for its parents too.
	for _, id := range fetch.walker.RemoveKnownParents(common) {
		s.addLine("ACK ", id.String())
	}
	if len(common) == 0 {
		s.addLine("NAK")
	}
	if isReady {
		s.addLine("ready")
		s.addControlPacket(pktline.DelimiterPacket)
	} else {
		s.addControlPacket(pktline.FlushPacket)
	}
	return isReady, nil
}
