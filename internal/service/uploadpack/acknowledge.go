package uploadpack

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// acknowledger answers the have lines of protocol v0 in the mode that the
// client chose: a single ACK, multi_ack or multi_ack_detailed.
type acknowledger struct {
	session *session
	fetch   *fetch
	// isMultiple is true in both multi_ack modes.
	isMultiple, isDetailed bool
	// skipsDone means that the pack follows "ready" without a "done".
	skipsDone bool
	// lastCommon is the last have that the repository has too.
	lastCommon object.ID
}

func newAcknowledger(session *session, fetch *fetch, capabilities protocol.Capabilities) *acknowledger {
	isDetailed := capabilities.Has("multi_ack_detailed")
	return &acknowledger{
		session: session, fetch: fetch, isDetailed: isDetailed,
		isMultiple: isDetailed || capabilities.Has("multi_ack"),
		skipsDone:  isDetailed && capabilities.Has("no-done"),
	}
}

// answerRound answers the haves of round and the packet that ends it. It reports whether the pack comes next.
func (a *acknowledger) answerRound(ctx context.Context, round haveRound) (bool, error) {
	hadCommon := !a.lastCommon.IsZero()
	common, err := a.fetch.addHaves(ctx, round.haves, round.end == endedByDone)
	if err != nil {
		return false, err
	}
	for _, id := range common {
		a.acknowledgeCommon(id)
	}
	if round.end == endedByDone {
		a.addFinalLine()
		return true, nil
	}
	isReady := false
	if a.isMultiple && a.maySignalReady(round, hadCommon) {
		if isReady, err = a.session.checkReadiness(ctx, a.fetch); err != nil {
			return false, err
		}
	}
	if isReady {
		a.signalReady(round.haves)
	}
	if round.end == endedByFlush && (a.isMultiple || a.lastCommon.IsZero()) {
		a.session.addLine("NAK")
	}
	if isReady && a.skipsDone && round.end == endedByFlush {
		a.addFinalLine()
		return true, nil
	}
	return false, nil
}

// maySignalReady reports whether git tests its readiness in round: for an unknown have that follows a common
// one, and at the flush packet after only common ones. Gitoxide hangs if the pack follows any other round.
func (a *acknowledger) maySignalReady(round haveRound, hadCommon bool) bool {
	hasUnknown := false
	for _, id := range round.haves {
		switch {
		case a.fetch.isCommon[id]:
			hadCommon = true
		case hadCommon:
			return true
		default:
			hasUnknown = true
		}
	}
	return round.end == endedByFlush && !hasUnknown
}

func (a *acknowledger) acknowledgeCommon(id object.ID) {
	switch {
	case a.isDetailed:
		a.session.addLine("ACK ", id.String(), " common")
	case a.isMultiple:
		a.session.addLine("ACK ", id.String(), " continue")
	case a.lastCommon.IsZero():
		a.session.addLine("ACK ", id.String())
	}
	a.lastCommon = id
}

// signalReady tells the client to stop sending haves. Plain multi_ack has no
// word for that, and acknowledges the unknown haves instead.
func (a *acknowledger) signalReady(haves []object.ID) {
	if a.isDetailed {
		a.session.addLine("ACK ", a.lastCommon.String(), " ready")
		return
	}
	for _, id := range haves {
		if !a.fetch.isCommon[id] {
			a.session.addLine("ACK ", a.fetch.request.format.FormatID(id), " continue")
		}
	}
}

func (a *acknowledger) addFinalLine() {
	if a.lastCommon.IsZero() {
		a.session.addLine("NAK")
	} else if a.isMultiple {
		a.session.addLine("ACK ", a.lastCommon.String())
	}
}
