package uploadpack

import (
	"context"
	"slices"
	"strings"
	"sync"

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
	state, err := s.syncExisting(ctx)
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
		r.agent, _ = r.capabilities.GetValue("agent")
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
	readRound := func() (haveRound, error) { return s.readHaves(&request.fetchRequest) }
	if s.isStateless { // Its only round is answered again after a rename.
		readRound = sync.OnceValues(readRound)
		round, _ := readRound() // The negotiation reports the error.
		request.firstHaves = round.haves
	}
	var negotiated *fetch
	err := s.negotiateWithKeepalives(request.capabilities, func() error {
		return s.followRenames(func() (err error) {
			negotiated, err = s.prepareFetchV0(ctx, &request, readRound)
			return err
		})
	})
	if err != nil {
		return err
	}
	if negotiated == nil {
		return s.endResponse()
	}
	return s.sendPack(ctx, negotiated)
}

// prepareFetchV0 adds the lines that precede the pack. It returns nil if the client expects no pack yet.
func (s *session) prepareFetchV0(ctx context.Context, request *requestV0, readRound func() (haveRound, error)) (*fetch, error) {
	fetch, err := s.openFetch(ctx, &request.fetchRequest, false)
	if err != nil {
		return nil, err
	}
	if request.limitsHistory() {
		if err := s.addShallowUpdateWithinBudget(ctx, fetch); err != nil {
			return nil, err
		}
		s.addControlPacket(pktline.FlushPacket)
	}
	if isComplete, err := s.negotiateV0(ctx, newAcknowledger(s, fetch, request.capabilities), readRound); err != nil || !isComplete {
		return nil, err
	}
	if request.includesTags { // A rename must be found before the first packet is written.
		err = fetch.refreshState(ctx)
	}
	return fetch, err
}

// negotiateV0 answers rounds of have lines, and reports whether the client now expects the pack.
func (s *session) negotiateV0(ctx context.Context, acknowledger *acknowledger, readRound func() (haveRound, error)) (bool, error) {
	for {
		if !s.isStateless {
			acknowledger.fetch.discardReadData()
			if err := s.endResponse(); err != nil {
				return false, err
			}
		}
		round, err := readRound()
		if err != nil || round.end == endedByEndOfInput {
			return false, err
		}
		if err := s.reserveReadMemory(ctx, s.input.byteCount); err != nil {
			return false, err
		}
		isComplete, err := acknowledger.answerRound(ctx, round)
		if err != nil || isComplete || s.isStateless {
			return isComplete, err
		}
	}
}

// maxUnansweredHaveCount is the number of haves that a stateful session answers without a flush packet.
// Git sends one after every 32 haves. Dulwich sends none, and stops only at acknowledgments.
const maxUnansweredHaveCount = 256

// roundEnd is what follows the haves of a round.
type roundEnd uint8

const (
	endedByFlush roundEnd = iota
	endedByDone
	endedByHaveCount
	endedByEndOfInput
)

// haveRound is one round of negotiation.
type haveRound struct {
	haves []object.ID
	end   roundEnd
}

// readHaves reads the have lines of one round.
func (s *session) readHaves(request *fetchRequest) (round haveRound, _ error) {
	if s.input.isAtEnd() {
		return haveRound{end: endedByEndOfInput}, nil
	}
	for s.isStateless || len(round.haves) < maxUnansweredHaveCount {
		kind, line, err := s.input.readLine()
		if line == "done" {
			round.end = endedByDone
		}
		if err != nil || kind == pktline.Flush || round.end == endedByDone {
			return round, err
		}
		id, isHave := strings.CutPrefix(line, "have ")
		if !isHave {
			return round, newUnexpectedLineError(line)
		}
		if round.haves, err = request.appendID(round.haves, id); err != nil {
			return round, err
		}
	}
	round.end = endedByHaveCount
	return round, nil
}
