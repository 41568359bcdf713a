package gitremote

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// Command sets the ref Name from Old to New. A zero ID means that the ref is absent.
type Command struct {
	Name     string
	Old, New object.ID
}

// Push is one request to ReceivePack.
type Push struct {
	Format   object.Format
	Commands []Command
	Options  []string
	// Pack is nil if every command is a deletion.
	Pack *io.SectionReader
}

// AcceptsThinPack reports whether a pushed delta may have a base that only the remote has.
func (a *Advertisement) AcceptsThinPack() bool { return !a.capabilities.Has("no-thin") }

// AcceptsOffsetDeltas reports whether a pushed delta may name its base by an offset.
func (a *Advertisement) AcceptsOffsetDeltas() bool { return a.capabilities.Has("ofs-delta") }

// SendPush returns the remote's reason for each ref that it has rejected. After an error, it may have applied any command.
func (r *Remote) SendPush(ctx context.Context, advertisement *Advertisement, push Push) (reasons map[string]string, err error) {
	required := []string{"report-status", sidebandCapability}
	if len(push.Options) > 0 {
		required = append(required, "push-options")
	}
	capabilities, err := advertisement.selectCapabilities(push.Format, required, "quiet")
	if err != nil {
		return nil, r.wrapError("push", err)
	}
	body, err := r.postToService(ctx, ReceivePack, push.encodeCommands(capabilities), push.Pack)
	if err == nil {
		defer body.Close()
		reasons, err = parseReport(body, push.Commands)
	}
	for name, reason := range reasons {
		reasons[name] = r.sanitizeMessage(reason)
	}
	return reasons, r.wrapError("push, which may have been applied", err)
}

func (p *Push) encodeCommands(capabilities string) (encoded []byte) {
	capabilities = "\x00 " + capabilities
	for _, command := range p.Commands {
		encoded, capabilities = pktline.AppendLine(encoded, p.Format.FormatID(command.Old), " ", p.Format.FormatID(command.New), " ", command.Name, capabilities), ""
	}
	encoded = append(encoded, pktline.FlushPacket...)
	if len(p.Options) == 0 {
		return encoded
	}
	for _, option := range p.Options {
		encoded = pktline.AppendLine(encoded, option)
	}
	return append(encoded, pktline.FlushPacket...)
}

// parseReport fails unless the report-status in the sideband stream input covers every command.
func parseReport(input io.Reader, commands []Command) (reasons map[string]string, _ error) {
	isPending := make(map[string]bool, len(commands))
	for _, command := range commands {
		isPending[command.Name] = true
	}
	reasons, unpackStatus := map[string]string{}, ""
	report := pktline.NewReader(protocol.NewSidebandReader(pktline.NewReader(bufio.NewReader(input)), io.Discard))
	err := readSection(report, func(line string) error {
		status, rest, _ := strings.Cut(line, " ")
		name, reason, _ := strings.Cut(rest, " ")
		switch {
		case status == "unpack" && unpackStatus == "":
			unpackStatus = rest
		case !isPending[name] || status != "ok" && status != "ng":
			return fmt.Errorf("unexpected line in the report: %s", line)
		case unpackStatus != "ok":
			reasons[name] = "the remote could not unpack the objects: " + unpackStatus
		case status == "ng":
			reasons[name] = "the remote rejected the update: " + reason
		}
		if status != "unpack" {
			delete(isPending, name)
		}
		return nil
	})
	if err == nil && len(isPending) > 0 {
		err = errors.New("the report lacks the status of a ref")
	}
	if err != nil {
		return nil, err
	}
	return reasons, nil
}
