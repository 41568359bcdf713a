package gitclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

const pushCapabilities = "report-status-v2 side-band-64k quiet object-format=sha1 " + agentCapability

// Outcome is what a client knows about the effect of a push.
type Outcome int

const (
	// OutcomeUnknown means that no complete report arrived: the push may take effect, even later.
	OutcomeUnknown Outcome = iota
	// OutcomeOK means that the server reported "ok" for every ref.
	OutcomeOK
	// OutcomeRejected means that the server reported "ng" for every ref.
	OutcomeRejected
	// OutcomePartial means that the server reported "ok" for some refs and "ng" for others.
	OutcomePartial
	// OutcomeNotSent means that the advertisement failed or did not match the old values.
	OutcomeNotSent
	// OutcomePossibleResend means that the server took a stale push for a possible copy of an applied one.
	// A Client never resends, so it is right only if another request of the same subject applied equal updates.
	OutcomePossibleResend
)

// possibleResendText is in the error that packlog sends in place of "ng" for OutcomePossibleResend.
const possibleResendText = "git may have sent them twice"

func (o Outcome) String() string {
	return [...]string{"unknown", "ok", "ng", "partial", "not sent", "possible resend"}[o]
}

// ErrStale reports that the advertised value of a ref is not RefUpdate.Old.
var ErrStale = errors.New("stale info")

// RefUpdate is one command of a push. The zero ID means that the ref is absent.
type RefUpdate struct {
	Name     string
	Old, New object.ID
}

// PushRequest is the body of one push.
type PushRequest struct {
	Updates []RefUpdate
	// Pack may be thin. It is nil if every update is a deletion.
	Pack []byte
}

// PushResult is the answer to a push.
type PushResult struct {
	Outcome Outcome
	// Err gives the cause of every outcome except OutcomeOK.
	Err error
	// Advertised holds the values that Push saw for the updated refs; absent refs are omitted.
	Advertised map[string]object.ID
}

// Push requests the advertisement and, like git push --force-with-lease, sends
// request only if every old value matches it.
func (c *Client) Push(ctx context.Context, repository string, request PushRequest) PushResult {
	names := make([]string, len(request.Updates))
	for i, update := range request.Updates {
		names[i] = update.Name
	}
	advertised, err := c.GetAdvertisedRefs(ctx, repository, names...)
	if err != nil {
		return PushResult{Outcome: OutcomeNotSent, Err: err}
	}
	for _, update := range request.Updates {
		if actual := advertised[update.Name]; actual != update.Old {
			err := fmt.Errorf("%w: %s is advertised at %q, expected %q", ErrStale, update.Name, actual, update.Old)
			return PushResult{Outcome: OutcomeNotSent, Err: err, Advertised: advertised}
		}
	}
	result := c.SendPush(ctx, repository, request)
	result.Advertised = advertised
	return result
}

// GetAdvertisedRefs requests the receive-pack advertisement and returns the
// values of those refs in names that exist. It receives all of the advertisement,
// but parses it only until it has found every name.
func (c *Client) GetAdvertisedRefs(ctx context.Context, repository string, names ...string) (map[string]object.ID, error) {
	requested := make(map[string]bool, len(names))
	for _, name := range names {
		requested[name] = true
	}
	values := make(map[string]object.ID, len(names))
	err := c.requestAdvertisement(ctx, repository, receivePackService, func(packets *pktline.Reader) error {
		return readAdvertisement(packets, func(line []byte) (err error) {
			line, _, _ = bytes.Cut(line, []byte{0})
			if id, name, _ := bytes.Cut(line, []byte{' '}); requested[string(name)] {
				values[string(name)], err = object.SHA1.ParseID(string(id))
			}
			if err == nil && len(values) == len(requested) {
				return errStopReading
			}
			return err
		})
	})
	return values, err
}

// SendPush sends request without requesting the advertisement first.
func (c *Client) SendPush(ctx context.Context, repository string, request PushRequest) PushResult {
	var result PushResult
	err := c.sendRequest(ctx, exchange{
		repository: repository,
		service:    receivePackService,
		body:       [][]byte{encodeCommands(request.Updates), request.Pack},
		parse: func(packets *pktline.Reader) (err error) {
			result, err = readReport(packets, request.Updates)
			return err
		},
	})
	if remote, isRemote := errors.AsType[*protocol.RemoteError](err); isRemote && strings.Contains(remote.Message, possibleResendText) {
		return PushResult{Outcome: OutcomePossibleResend, Err: err}
	}
	if err != nil {
		return PushResult{Outcome: OutcomeUnknown, Err: err}
	}
	return result
}

func encodeCommands(updates []RefUpdate) []byte {
	var commands []byte
	capabilities := "\x00 " + pushCapabilities
	for _, update := range updates {
		command := object.SHA1.FormatID(update.Old) + " " + object.SHA1.FormatID(update.New) + " " + update.Name
		commands = pktline.AppendPacket(commands, command+capabilities)
		capabilities = ""
	}
	return append(commands, pktline.FlushPacket...)
}

// readReport parses report-status. It fails unless the report has a status for every update.
func readReport(packets *pktline.Reader, updates []RefUpdate) (PushResult, error) {
	statuses := make(map[string]string, len(updates))
	var reasons []string
	report := pktline.NewReader(protocol.NewSidebandReader(packets, io.Discard))
	_, err := readSection(report, func(line []byte) error {
		status, rest, _ := strings.Cut(string(line), " ")
		if status == "ok" || status == "ng" {
			name, _, _ := strings.Cut(rest, " ")
			statuses[name] = status
		}
		if status == "ng" || status == "unpack" && rest != "ok" {
			reasons = append(reasons, string(line))
		}
		return nil
	})
	if err != nil {
		return PushResult{}, err
	}
	counts := map[string]int{}
	for _, update := range updates {
		counts[statuses[update.Name]]++
	}
	switch {
	case counts[""] > 0:
		return PushResult{}, fmt.Errorf("report has no status for %d of %d refs: %q", counts[""], len(updates), reasons)
	case counts["ng"] == 0:
		return PushResult{Outcome: OutcomeOK}, nil
	case counts["ok"] == 0:
		return PushResult{Outcome: OutcomeRejected, Err: errors.New(strings.Join(reasons, "; "))}, nil
	}
	return PushResult{Outcome: OutcomePartial, Err: errors.New(strings.Join(reasons, "; "))}, nil
}
