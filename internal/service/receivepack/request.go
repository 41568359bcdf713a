package receivepack

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// observedSlotOption is the push option that states commit.Precondition.ObservedSlot.
const observedSlotOption = "observed-slot"

var errEmptyRequest = errors.New("the client ended its input without a command list")

// requestError refuses a malformed or unauthorized request. The client may see its text.
type requestError struct{ error }

func (e requestError) Unwrap() error { return e.error }

// request is the part of a push that precedes its pack.
type request struct {
	capabilities protocol.Capabilities
	format       object.Format
	updates      []repostate.RefUpdate
	options      []string
	isShallow    bool
	// observedSlot is nil without the observedSlotOption.
	observedSlot *uint64
	// missingLFSObjects is set by the validation.
	missingLFSObjects []string
}

// hasPack reports whether a pack follows: git sends none if it only deletes.
func (r *request) hasPack() bool {
	return slices.ContainsFunc(r.updates, func(update repostate.RefUpdate) bool { return !update.New.IsZero() })
}

// readRequest returns a request also with an error, so that the caller knows
// the capabilities with which to report it.
func readRequest(input io.Reader, limits ingest.Limits) (*request, error) {
	limited := &io.LimitedReader{R: input, N: limits.MaxCommandListSize}
	packets, parsed := pktline.NewReader(limited), &request{}
	err := readSection(packets, func(line string) error {
		if err := parsed.addCommand(line); err != nil {
			return err
		}
		return limits.CheckCommandCount(len(parsed.updates))
	})
	if err == nil && parsed.capabilities.Has("push-options") {
		err = parsed.readOptions(packets, limits)
	}
	switch {
	case err == nil:
		return parsed, nil
	case errors.Is(err, io.EOF) && limited.N == limits.MaxCommandListSize:
		err = errEmptyRequest
	case limited.N == 0:
		err = fmt.Errorf("command list size exceeds the limit of %d bytes; push fewer refs at once", limits.MaxCommandListSize)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		err = errors.New("protocol error: the request ends inside its command list")
	}
	return parsed, requestError{err}
}

// readSection passes the lines before the next flush packet to consume.
func readSection(packets *pktline.Reader, consume func(line string) error) error {
	for {
		kind, line, err := packets.ReadLine()
		switch {
		case err != nil || kind == pktline.Flush:
			return err
		case kind != pktline.Data:
			return fmt.Errorf("protocol error: unexpected control packet %04x", int(kind))
		}
		if err := consume(line); err != nil {
			return err
		}
	}
}

func (r *request) readOptions(packets *pktline.Reader, limits ingest.Limits) error {
	size := 0
	return readSection(packets, func(line string) error {
		if err := limits.CheckReservedOptions(line); err != nil {
			return err
		}
		if err := r.parseObservedSlot(line); err != nil {
			return err
		}
		r.options = append(r.options, line)
		if size += len(line) + 1; size <= limits.MaxOptionsSize {
			return nil
		}
		return limits.CheckOptions(r.options)
	})
}

func (r *request) parseObservedSlot(option string) (err error) {
	name, value, _ := strings.Cut(option, "=")
	if strings.ReplaceAll(name, "_", "-") != observedSlotOption { // The API's spelling must not be ignored.
		return nil
	}
	if r.observedSlot != nil {
		return fmt.Errorf("push option %s is repeated", observedSlotOption)
	}
	r.observedSlot, err = commit.ParseObservedSlot(value)
	return err
}

// addCommand parses "<old> <new> <name>", which the first time may be followed by NUL and capabilities.
func (r *request) addCommand(line string) error {
	if strings.HasPrefix(line, "shallow ") {
		r.isShallow = true
		return nil // The closure check finds every parent that a shallow client cannot send.
	}
	line, capabilities, _ := strings.Cut(line, "\x00")
	if len(r.updates) == 0 {
		if err := r.setCapabilities(capabilities); err != nil {
			return err
		}
	}
	oldText, rest, _ := strings.Cut(line, " ")
	newText, name, hasName := strings.Cut(rest, " ")
	if !hasName {
		return fmt.Errorf("protocol error: expected \"<old ID> <new ID> <ref name>\", got %.200q", line)
	}
	oldID, oldErr := r.format.ParseID(oldText)
	newID, newErr := r.format.ParseID(newText)
	if oldErr != nil || newErr != nil {
		return fmt.Errorf("protocol error: %w", cmp.Or(oldErr, newErr))
	}
	// The state keeps the name, and must not keep the rest of the line.
	r.updates = append(r.updates, repostate.RefUpdate{Name: strings.Clone(name), Old: oldID, New: newID})
	return nil
}

func (r *request) setCapabilities(text string) (err error) {
	r.capabilities = protocol.ParseCapabilities(text)
	if name, found := r.capabilities.GetValue("object-format"); found {
		r.format, err = object.ParseFormat(name)
	}
	return err
}
