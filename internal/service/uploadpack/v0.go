package uploadpack

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
)

var capabilitiesV0 = protocol.Capabilities{
	"multi_ack", "multi_ack_detailed", "thin-pack", "side-band", "side-band-64k", "ofs-delta",
	"shallow", "deepen-since", "deepen-not", "deepen-relative", "no-progress", "include-tag",
	"allow-tip-sha1-in-want", "allow-reachable-sha1-in-want", "filter",
}

// advertiseV0 writes the ref advertisement of protocols v0 and v1.
func (s *session) advertiseV0(ctx context.Context) error {
	state, err := s.repo.SyncExisting(ctx)
	if err != nil {
		return err
	}
	capabilities := capabilitiesV0
	if s.isStateless {
		capabilities = append(slices.Clip(capabilities), "no-done")
	}
	client := advertise.Client{Version: s.request.Version, HTTP: s.isStateless, AcceptsGzip: s.request.EnableGzip != nil}
	return s.writeListing(ctx, state, func(refs repostate.RefView) *advertise.Listing {
		return advertise.PlanFetch(refs, client, capabilities)
	})
}

// requestV0 is the part of a v0 request that precedes the have lines.
type requestV0 struct {
	fetchRequest
	capabilities protocol.Capabilities
}

func (r *requestV0) parseLine(line string) error {
	value, isWant := strings.CutPrefix(line, "want ")
	if !isWant {
		return r.parseArgument(line)
	}
	id, capabilities, _ := strings.Cut(value, " ")
	if len(r.wants) == 0 {
		// Git names no object format here, so the length of the first ID decides.
		if len(id) == 2*object.SHA256.Size() {
			r.format = object.SHA256
		}
		r.capabilities = protocol.ParseCapabilities(capabilities)
		for _, name := range r.capabilities {
			r.setFlag(name)
		}
	}
	var err error
	r.wants, err = r.appendID(r.wants, id)
	return err
}

// serveV0 answers one fetch of protocol v0 or v1, or one round of it if the session is stateless.
func (s *session) serveV0(ctx context.Context) error {
	if s.input.isAtEnd() {
		return nil
	}
	var request requestV0
	if err := s.input.readUntilFlush(request.parseLine); err != nil || len(request.wants) == 0 {
		return err
	}
	fetch, err := s.openFetch(ctx, &request.fetchRequest, false)
	if err != nil {
		return err
	}
	if request.limitsHistory() {
		if err := s.addShallowUpdate(ctx, fetch); err != nil {
			return err
		}
		s.addControlPacket(pktline.FlushPacket)
	}
	if isComplete, err := s.negotiateV0(ctx, fetch, &request); err != nil {
		return err
	} else if !isComplete {
		return s.endResponse()
	}
	return s.sendPack(ctx, fetch)
}

// negotiateV0 answers rounds of have lines, and reports whether the client now expects the pack.
func (s *session) negotiateV0(ctx context.Context, fetch *fetch, request *requestV0) (bool, error) {
	acknowledger := newAcknowledger(s, fetch, request.capabilities)
	for {
		if !s.isStateless {
			if err := s.endResponse(); err != nil {
				return false, err
			}
		}
		if s.input.isAtEnd() {
			return false, nil
		}
		haves, isDone, err := s.readHaves(&request.fetchRequest)
		if err != nil {
			return false, err
		}
		isComplete, err := acknowledger.answerRound(ctx, haves, isDone)
		if err != nil || isComplete || s.isStateless {
			return isComplete, err
		}
	}
}

// readHaves reads have lines up to a flush packet or "done".
func (s *session) readHaves(request *fetchRequest) (haves []object.ID, isDone bool, err error) {
	for {
		kind, line, err := s.input.readLine()
		if err != nil || kind == pktline.Flush || line == "done" {
			return haves, line == "done", err
		}
		id, isHave := strings.CutPrefix(line, "have ")
		if !isHave {
			return nil, false, newUnexpectedLineError(line)
		}
		if haves, err = request.appendID(haves, id); err != nil {
			return nil, false, err
		}
	}
}
