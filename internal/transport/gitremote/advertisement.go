package gitremote

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
)

// Service is one of git's two server programs.
type Service string

// The services of smart HTTP.
const (
	UploadPack  Service = "git-upload-pack"
	ReceivePack Service = "git-receive-pack"
)

const (
	// maxAdvertisementSize holds about 10 million refs.
	maxAdvertisementSize = 1 << 30
	// maxOtherIDCount bounds Advertisement.OtherIDs, each of which costs the caller a lookup.
	maxOtherIDCount = 1024
	// memoryPerRef covers a selected ref, and the update and result that the caller derives from it, without their names.
	memoryPerRef = 512
	// memoryChargeStep is the unit in which that memory is charged.
	memoryChargeStep   = 64 << 10
	advertisementPath  = "/info/refs"
	sidebandCapability = "side-band-64k"
)

// Ref is an advertised ref.
type Ref struct {
	ID object.ID
	// Peeled is zero unless ID is an annotated tag.
	Peeled object.ID
}

// Advertisement is the state of a remote.
type Advertisement struct {
	Format object.Format
	// Refs holds the selected refs by name.
	Refs map[string]Ref
	// OtherIDs holds values of the branches that were not selected, and other commits that the remote has.
	OtherIDs []object.ID
	// DefaultBranch is empty if it is unknown.
	DefaultBranch string
	// IsShallow means that the remote lacks a part of its history.
	IsShallow bool

	capabilities protocol.Capabilities
	// firstID is zero if the remote has no refs.
	firstID object.ID
	memory  *admission.Meter
}

// Release ends the charge for the memory of the refs.
func (a *Advertisement) Release() { a.memory.Close() }

// ReadAdvertisement keeps the refs for which isSelected is true, and charges their memory to the request of ctx. The caller releases the result.
func (r *Remote) ReadAdvertisement(ctx context.Context, service Service, isSelected func(name string) bool) (*Advertisement, error) {
	const action = "list the refs"
	target := r.baseURL.JoinPath(advertisementPath)
	target.RawQuery = "service=" + string(service)
	body, err := r.sendRequest(ctx, request{method: http.MethodGet, target: target})
	if err != nil {
		return nil, r.wrapError(action, err)
	}
	defer body.Close()
	if !strings.HasSuffix(body.finalURL.Path, advertisementPath) || !strings.HasPrefix(body.contentType, "application/x-"+string(service)+"-advertisement") {
		return nil, r.wrapError(action, errors.New("the URL is not that of a repository on a smart HTTP server"))
	}
	r.baseURL = body.finalURL.JoinPath("../..")
	r.baseURL.RawQuery = ""
	advertisement, err := parseAdvertisement(ctx, body, isSelected)
	if err != nil && !errors.Is(err, admission.ErrOverloaded) {
		err = r.wrapError(action, err)
	}
	return advertisement, err
}

func parseAdvertisement(ctx context.Context, input io.Reader, isSelected func(name string) bool) (*Advertisement, error) {
	parsed := &Advertisement{Refs: map[string]Ref{}, memory: admission.NewRequestMeter(ctx)}
	packets := pktline.NewReader(bufio.NewReader(io.LimitReader(input, maxAdvertisementSize)))
	var usedMemory, chargedMemory int64
	hasHeader := false
	parseLine := func(line string) error {
		if strings.HasPrefix(line, "# service=") {
			hasHeader = true
			return nil
		}
		refCount := len(parsed.Refs)
		if err := parsed.parseLine(line, isSelected); err != nil || len(parsed.Refs) == refCount {
			return err
		}
		if usedMemory += memoryPerRef + 2*int64(len(line)); usedMemory < chargedMemory+memoryChargeStep {
			return nil
		}
		chargedMemory = usedMemory
		_, err := parsed.memory.SetSizeOrOverflow(usedMemory, usedMemory)
		return err
	}
	err := readSection(packets, parseLine)
	if err == nil && hasHeader {
		err = readSection(packets, parseLine)
	}
	if err != nil {
		parsed.Release()
		return nil, err
	}
	return parsed, nil
}

func (a *Advertisement) parseLine(line string, isSelected func(name string) bool) (err error) {
	line, capabilities, hasCapabilities := strings.Cut(line, "\x00")
	if hasCapabilities && a.IsEmpty() { // Only the first ref has them.
		if err := a.setCapabilities(protocol.ParseCapabilities(capabilities)); err != nil {
			return err
		}
	}
	value, name, _ := strings.Cut(line, " ")
	if value == "version" || value == "shallow" {
		a.IsShallow = a.IsShallow || value == "shallow"
		return nil
	}
	id, err := a.Format.ParseID(value)
	if err != nil || id.IsZero() { // An empty repository advertises its capabilities with the zero ID.
		return err
	}
	a.firstID = cmp.Or(a.firstID, id)
	switch tagName, isPeeled := strings.CutSuffix(name, "^{}"); {
	case isPeeled:
		if tag, found := a.Refs[tagName]; found {
			a.Refs[tagName] = Ref{ID: tag.ID, Peeled: id}
		}
	case (name == "HEAD" || strings.HasPrefix(name, "refs/")) && isSelected(name):
		a.Refs[name] = Ref{ID: id}
	case len(a.OtherIDs) < maxOtherIDCount && (!strings.HasPrefix(name, "refs/") || strings.HasPrefix(name, "refs/heads/")):
		a.OtherIDs = append(a.OtherIDs, id)
	}
	return nil
}

func (a *Advertisement) setCapabilities(capabilities protocol.Capabilities) (err error) {
	a.capabilities = capabilities
	for _, capability := range capabilities {
		if target, found := strings.CutPrefix(capability, "symref=HEAD:"); found {
			a.DefaultBranch = target
		}
	}
	if name, found := capabilities.GetValue("object-format"); found {
		a.Format, err = object.ParseFormat(name)
	}
	return err
}

// selectCapabilities returns the list that a request sends: required, and those of optional that the remote offers.
func (a *Advertisement) selectCapabilities(format object.Format, required []string, optional ...string) (string, error) {
	for _, name := range required {
		if !a.capabilities.Has(name) {
			return "", fmt.Errorf("the server lacks the capability %s", name)
		}
	}
	selected := protocol.Capabilities(slices.Clone(required))
	for _, capability := range append(optional, "object-format="+format.String(), protocol.AgentCapability) {
		if name, _, _ := strings.Cut(capability, "="); a.capabilities.Has(name) {
			selected = append(selected, capability)
		}
	}
	return selected.String(), nil
}

// IsEmpty reports whether the remote has advertised no object.
func (a *Advertisement) IsEmpty() bool { return a.firstID.IsZero() }

// readSection passes each line before the next flush packet to parseLine.
func readSection(packets *pktline.Reader, parseLine func(line string) error) error {
	for {
		kind, line, err := readLine(packets)
		if err != nil || kind != pktline.Data {
			return err
		}
		if err := parseLine(line); err != nil {
			return err
		}
	}
}

// readLine is Reader.ReadLine for a packet that must exist. It returns an ERR packet as its error.
func readLine(packets *pktline.Reader) (pktline.Kind, string, error) {
	kind, line, err := packets.ReadLine()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	} else if message, isError := strings.CutPrefix(line, "ERR "); isError {
		err = &protocol.RemoteError{Message: message}
	}
	return kind, line, err
}
