package receivepack

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// The messages for failures whose details, such as store keys, belong in the server's log only.
const (
	unknownOutcomeFormat = "the outcome of this push is unknown, because %s; " +
		"it may still be applied; run the same push again, or compare the refs with 'git ls-remote'"
	changedAgainMessage = "the outcome of this push is unknown, because it repeats an earlier push with the same Idempotency-Key, " +
		"whose refs have changed since; this copy was not applied; to repeat the change, use a new key"
	possibleResendMessage = "the outcome of this push is unknown, because the same updates by the same user were just applied, " +
		"and git may have sent them twice; compare the refs with 'git ls-remote'"
	failureFormat = "%s; nothing was changed; retry the push"
)

// describeFailure names only the causes on which a client can act.
func describeFailure(err error) string {
	if inputErr, found := errors.AsType[inputError](err); found {
		return "receive pack: " + inputErr.Error()
	}
	if errors.Is(err, errConcurrentRename) {
		return errConcurrentRename.Error()
	}
	if errors.Is(err, commit.ErrUnorderedChange) {
		return "the server was delayed, and the push could undo a change of its refs or repository that may be newer"
	}
	if errors.Is(err, repository.ErrAdmissionFailed) {
		return repository.ErrAdmissionFailed.Error()
	}
	if errors.Is(err, pack.ErrSpool) {
		return "the server has no temporary space for the pack"
	}
	if errors.Is(err, objstore.ErrDenied) {
		return objstore.DenialMessage
	}
	if errors.Is(err, objstore.ErrUnavailable) {
		return "the object store is unavailable"
	}
	if repository.IsDamaged(err) {
		return "stored data is damaged, and an operator must run 'packlog verify'"
	}
	return "the server could not complete the push"
}

// reporter writes the response to one push, in the forms that the client asked for.
type reporter struct {
	output  io.Writer
	request *request
	// sideband is nil unless the client asked for it.
	sideband      *protocol.SidebandWriter
	stopKeepalive func()
	// mayBeCopy means that another request with the same idempotency key may apply the push.
	mayBeCopy bool
}

func newReporter(output io.Writer, request *request) *reporter {
	r := &reporter{output: output, request: request, stopKeepalive: func() {}}
	if request.capabilities.Has("side-band-64k") {
		r.sideband = protocol.NewSidebandWriter(output, protocol.Sideband64kPacketSize)
	}
	return r
}

// startKeepalive sends keepalives until finishPush.
func (r *reporter) startKeepalive() {
	if r.sideband != nil {
		r.stopKeepalive = protocol.StartKeepalive(protocol.DefaultKeepaliveInterval, r.sideband.WriteKeepalive)
	}
}

// finishPush reports the outcome, and returns err joined with any write error.
// After a refusal it reads on, since closing a connection with unread input can
// lose the report. A client ends its input once it has sent its pack or read the report.
func (r *reporter) finishPush(ctx context.Context, input *bufio.Reader, verdict repostate.Verdict, err error) error {
	r.stopKeepalive()
	err = errors.Join(err, r.writeOutcome(verdict, err))
	if err == nil && verdict.IsAccepted() {
		return nil
	}
	if flushErr := protocol.FlushOutput(r.output); flushErr == nil {
		discardInput(ctx, input)
	}
	return err
}

// writeOutcome writes "ng" only for a final rejection. Every other failure is
// a fatal error with no per-ref status.
func (r *reporter) writeOutcome(verdict repostate.Verdict, err error) error {
	if requestErr, found := errors.AsType[requestError](err); found {
		return r.writeFatalError(requestErr.Error())
	}
	if packErr, found := errors.AsType[*ingest.PackError](err); found {
		return r.writeRejection(packErr.Error(), repostate.Verdict{Code: repostate.Invalid, Message: packErr.Error()})
	}
	switch {
	case errors.Is(err, commit.ErrChangedAgain):
		return r.writeFatalError(changedAgainMessage)
	case errors.Is(err, commit.ErrPossibleResend):
		return r.writeFatalError(possibleResendMessage)
	case errors.Is(err, repolog.ErrOutcomeUnknown):
		return r.writeFatalError(fmt.Sprintf(unknownOutcomeFormat, describeFailure(err)))
	case admission.DescribeRefusal(err) != "":
		return r.writeFatalError(admission.DescribeRefusal(err))
	case err != nil && r.mayBeCopy:
		return r.writeFatalError(fmt.Sprintf(unknownOutcomeFormat, describeFailure(err)))
	case repository.IsDamaged(err), errors.Is(err, objstore.ErrDenied):
		return r.writeFatalError(describeFailure(err) + "; nothing was changed")
	case err != nil:
		return r.writeFatalError(fmt.Sprintf(failureFormat, describeFailure(err)))
	case !verdict.IsAccepted():
		return r.writeRejection("ok", verdict)
	default:
		return r.writeStatus("ok", verdict)
	}
}

// writeRejection also sends the reason as a message, which git prints at once:
// it does not read the status if the server stops reading its pack.
func (r *reporter) writeRejection(unpackStatus string, verdict repostate.Verdict) error {
	message := verdict.Message
	if verdict.Ref != "" {
		message = strconv.QuoteToGraphic(verdict.Ref) + ": " + message
	}
	if !r.expectsStatus() {
		return r.writeFatalError(message)
	}
	if r.sideband != nil {
		if err := r.sideband.WriteProgress("error: " + message + "\n"); err != nil {
			return err
		}
	}
	return r.writeStatus(unpackStatus, verdict)
}

func (r *reporter) expectsStatus() bool {
	return r.request.capabilities.Has("report-status") || r.request.capabilities.Has("report-status-v2")
}

// writeStatus serves report-status-v2 too, which differs only for rewritten refs.
func (r *reporter) writeStatus(unpackStatus string, verdict repostate.Verdict) error {
	var status []byte
	if r.expectsStatus() {
		status = pktline.AppendLine(status, "unpack ", toSingleLine(unpackStatus))
		status = append(appendRefStatuses(status, r.request.updates, verdict), pktline.FlushPacket...)
	}
	if r.sideband == nil {
		_, err := r.output.Write(status)
		return err
	}
	_, err := r.sideband.Write(status)
	return cmp.Or(err, r.sideband.Close())
}

func appendRefStatuses(status []byte, updates []repostate.RefUpdate, verdict repostate.Verdict) []byte {
	reason := toSingleLine(verdict.Message)
	for _, update := range updates {
		switch {
		case verdict.IsAccepted():
			status = pktline.AppendLine(status, "ok ", update.Name)
		case verdict.Ref == "" || verdict.Ref == update.Name:
			status = pktline.AppendLine(status, "ng ", update.Name, " ", reason)
		default:
			status = pktline.AppendLine(status, "ng ", update.Name, " atomic push failed: another ref was rejected")
		}
	}
	return status
}

func (r *reporter) writeFatalError(message string) error {
	if r.sideband == nil {
		return protocol.WriteError(r.output, message)
	}
	return cmp.Or(r.sideband.WriteError("error: "+message), r.sideband.Close())
}

func toSingleLine(text string) string { return strings.ReplaceAll(text, "\n", "; ") }
