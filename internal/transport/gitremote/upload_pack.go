package gitremote

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// SelectCommonCommits returns those of commits that the remote has. advertisement is that of UploadPack, and is not empty.
func (r *Remote) SelectCommonCommits(ctx context.Context, advertisement *Advertisement, commits []object.ID) (common []object.ID, err error) {
	defer func() { err = r.wrapError("negotiate", err) }()
	capabilities, err := advertisement.selectCapabilities(advertisement.Format, []string{"multi_ack_detailed"})
	if err != nil {
		return nil, err
	}
	commands := append(encodeNegotiation(capabilities, []object.ID{advertisement.firstID}, commits), pktline.FlushPacket...)
	body, err := r.postToService(ctx, UploadPack, commands, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return parseAcknowledgments(bufio.NewReader(body), advertisement.Format, commits)
}

// OpenPack returns a thin pack that completes the history of wants for a repository that has that of haves. The caller closes the result.
func (r *Remote) OpenPack(ctx context.Context, advertisement *Advertisement, wants, haves []object.ID) (_ io.ReadCloser, err error) {
	defer func() { err = r.wrapError("request the pack", err) }()
	capabilities, err := advertisement.selectCapabilities(advertisement.Format, []string{sidebandCapability}, "multi_ack_detailed", "thin-pack", "ofs-delta", "no-progress")
	if err != nil {
		return nil, err
	}
	body, err := r.postToService(ctx, UploadPack, pktline.AppendLine(encodeNegotiation(capabilities, wants, haves), "done"), nil)
	if err != nil {
		return nil, err
	}
	input := bufio.NewReaderSize(body, pktline.MaxPayloadSize)
	if _, err := parseAcknowledgments(input, advertisement.Format, haves); err != nil {
		_ = body.Close()
		return nil, err
	}
	return &packReader{Closer: body, remote: r, sideband: protocol.NewSidebandReader(pktline.NewReader(input), io.Discard)}, nil
}

func encodeNegotiation(capabilities string, wants, haves []object.ID) (commands []byte) {
	capabilities = " " + capabilities
	for _, id := range wants {
		commands, capabilities = pktline.AppendLine(commands, "want ", id.String(), capabilities), ""
	}
	commands = append(commands, pktline.FlushPacket...)
	for _, id := range haves {
		commands = pktline.AppendLine(commands, "have ", id.String())
	}
	return commands
}

// parseAcknowledgments reads until the end of input or its first sideband packet, and returns those of haves that the remote calls common.
func parseAcknowledgments(input *bufio.Reader, format object.Format, haves []object.ID) (common []object.ID, _ error) {
	const maxBandNumber = 3
	packets := pktline.NewReader(input)
	for range 2*len(haves) + 2 { // Each have can get "common" and "ready".
		start, err := input.Peek(pktline.HeaderSize + 1)
		if len(start) == 0 && errors.Is(err, io.EOF) || err == nil && start[pktline.HeaderSize] <= maxBandNumber {
			break
		}
		_, line, err := readLine(packets)
		if err != nil {
			return nil, err
		}
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "ACK" && fields[2] == "common" {
			id, err := format.ParseID(fields[1])
			if err != nil {
				return nil, err
			}
			common = append(common, id)
		}
	}
	common, _ = object.SplitSortedIDs(object.SortIDs(common), object.SortIDs(slices.Clone(haves)))
	return common, nil
}

// packReader returns the errors of the sideband stream as *Error.
type packReader struct {
	io.Closer
	remote   *Remote
	sideband *protocol.SidebandReader
}

func (r *packReader) Read(buffer []byte) (int, error) {
	count, err := r.sideband.Read(buffer)
	if !errors.Is(err, io.EOF) {
		err = r.remote.wrapError("receive the pack", err)
	}
	return count, err
}
