package uploadpack

import (
	"context"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
)

// maxRefPrefixCount is the number of prefixes above which ls-refs lists every
// ref, as git does. A prefix is only a hint: the client filters the listing.
const maxRefPrefixCount = 65536

// advertiseV2 writes the capabilities of protocol v2. It needs fresh state,
// because no later response can correct the object format that they state.
func (s *session) advertiseV2(ctx context.Context) error {
	state, err := s.repo.SyncWithinBudget(ctx, &s.reservation, s.repo.SyncExisting)
	if err != nil {
		return err
	}
	for _, line := range []string{
		"version 2", protocol.AgentCapability, "ls-refs=unborn", s.service.getFetchCapability(),
		"server-option", "object-format=" + state.Format.String(),
	} {
		s.addLine(line)
	}
	s.addControlPacket(pktline.FlushPacket)
	return s.endResponse()
}

// commandV2 is the part of a v2 request that precedes the arguments.
type commandV2 struct {
	name   string
	format object.Format
	// hasArguments is false if a flush packet has already ended the request.
	hasArguments bool
}

func (c *commandV2) parseLine(line string) (err error) {
	switch key, value, _ := strings.Cut(line, "="); key {
	case "command":
		if c.name != "" {
			return newRequestError("the request has more than one command")
		}
		c.name = value
	case "object-format":
		if c.format, err = object.ParseFormat(value); err != nil {
			return newRequestError("%w", err)
		}
	case "agent", "server-option", "session-id":
	default:
		return newRequestError("unknown capability %.100q", line)
	}
	return nil
}

func (s *session) serveV2(ctx context.Context) error {
	for !s.input.isAtEnd() {
		s.input.byteCount = 0
		var command commandV2
		end, err := s.input.readSection(command.parseLine)
		if err != nil || end == pktline.Flush && command.name == "" {
			return err
		}
		command.hasArguments = end != pktline.Flush
		switch command.name {
		case "ls-refs":
			err = s.listRefs(ctx, command)
		case "fetch":
			err = s.fetchV2(ctx, command)
		default:
			err = newRequestError("unknown command %.100q: expected ls-refs or fetch", command.name)
		}
		if err != nil || s.isStateless {
			return err
		}
		s.reservation.Release()
	}
	return nil
}

func (s *session) readArguments(command commandV2, parse func(line string) error) error {
	if !command.hasArguments {
		return nil
	}
	return s.input.readUntilFlush(parse)
}

func (s *session) listRefs(ctx context.Context, command commandV2) error {
	query := advertise.ListQuery{AcceptsGzip: s.request.EnableGzip != nil}
	if err := s.readArguments(command, func(line string) error { return parseListArgument(&query, line) }); err != nil {
		return err
	}
	if len(query.Prefixes) >= maxRefPrefixCount {
		query.Prefixes = nil
	}
	advertise.PrefetchRefs(s.repo, query.Prefixes)
	var state *repostate.State
	err := s.followRenames(func() (err error) {
		state, err = s.syncExisting(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if state.Format != command.format {
		return newFormatError(state.Format, command.format)
	}
	return s.writeListing(ctx, state, func(refs repostate.RefView) *advertise.Listing { return advertise.PlanList(refs, query) })
}

func parseListArgument(query *advertise.ListQuery, line string) error {
	switch prefix, isPrefix := strings.CutPrefix(line, "ref-prefix "); {
	case isPrefix:
		if len(query.Prefixes) < maxRefPrefixCount {
			query.Prefixes = append(query.Prefixes, prefix)
		}
	case line == "symrefs":
		query.Symrefs = true
	case line == "peel":
		query.Peel = true
	case line == "unborn":
		query.Unborn = true
	default:
		return newUnexpectedLineError(line)
	}
	return nil
}
