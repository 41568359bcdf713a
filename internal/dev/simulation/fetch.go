package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// sendCommand sends one request of protocol version 2.
func (c *client) sendCommand(ctx context.Context, command string, arguments []string) (exchange, *pktline.Reader) {
	input := append(pktline.AppendLine(nil, "command=", command), pktline.DelimiterPacket...)
	for _, argument := range arguments {
		input = pktline.AppendLine(input, argument)
	}
	input = append(input, pktline.FlushPacket...)
	var output bytes.Buffer
	request := c.sendRequest(ctx, fmt.Sprint(command, arguments), func(ctx context.Context, server *instance) error {
		version := uploadpack.Request{Version: protocol.ParseVersion("version=2")}
		return server.UploadPack.ServeStateless(ctx, server.Repositories.Open(c.repository), version, bytes.NewReader(input), &output)
	})
	return request, pktline.NewReader(&output)
}

// listRefs requires the listing to be that of a version that was current during the request.
func (c *client) listRefs(ctx context.Context) (refs refMap, ok bool) {
	initial := c.getLatest()
	hadMoved := c.hasRenamedCopy(initial)
	request, packets := c.sendCommand(ctx, "ls-refs", nil)
	if request.isLost || errors.Is(request.err, repository.ErrNotFound) && request.lacksRepository() || c.reportsCreatedTarget(request) {
		return nil, false
	}
	if request.err != nil {
		c.checkError(request, checkFreshRead)
		return nil, false
	}
	refs = parseListing(packets)
	c.recorder.incrementCount("reply: listing")
	if !slices.ContainsFunc(request.versions, func(v *version) bool {
		isOutdated := hadMoved && v.status == repostate.Frozen && v.frozenSlot == initial.frozenSlot
		return v.exists() && !isOutdated && maps.Equal(v.refs, refs)
	}) {
		c.recorder.reportViolation(checkFreshRead, "%s returned refs that were not current during the request: %v", request.description, refs)
		return nil, false
	}
	return refs, true
}

func parseListing(packets *pktline.Reader) refMap {
	refs := refMap{}
	for kind, line, err := packets.ReadLine(); err == nil && kind == pktline.Data; kind, line, err = packets.ReadLine() {
		if hexID, name, _ := strings.Cut(line, " "); name != "HEAD" {
			refs[name], _ = object.SHA1.ParseID(hexID) // A malformed ID equals no version's.
		}
	}
	return refs
}

// reportsCreatedTarget reports whether request got the new name of a frozen repository, and that name was created.
func (c *client) reportsCreatedTarget(request exchange) bool {
	_, isRenamed := repository.GetRenameTarget(request.err)
	return isRenamed && slices.ContainsFunc(request.versions, c.hasRenamedCopy)
}

// hasRenamedCopy reports whether source is frozen by a rename that has created its target, which may have newer refs.
func (c *client) hasRenamedCopy(source *version) (hasCopy bool) {
	if source.status != repostate.Frozen {
		return false
	}
	c.runLocked(func() {
		hasCopy = slices.ContainsFunc(c.model.logs[source.renameTarget].operations, func(operation acceptedOperation) bool {
			create := operation.Create
			return create != nil && create.Settings.RenamedFrom == c.repository && create.Settings.OriginSlot == source.frozenSlot
		})
	})
	return hasCopy
}

// readCapabilities requires the capabilities, which state the object format, to be those of a repository that existed during the request.
func (c *client) readCapabilities(ctx context.Context) {
	request := c.sendRequest(ctx, "read capabilities", func(ctx context.Context, server *instance) error {
		return server.UploadPack.Advertise(ctx, server.Repositories.Open(c.repository), uploadpack.Request{Version: protocol.Version2}, io.Discard)
	})
	if request.err == nil && !slices.ContainsFunc(request.versions, (*version).exists) {
		c.recorder.reportViolation(checkFreshRead, "%s described a former repository", request.description)
	}
}

// fetchRefs clones the repository, or fetches it into a clone of an earlier version.
func (c *client) fetchRefs(ctx context.Context) {
	c.readCapabilities(ctx)
	var earlier refMap
	if c.random.IntN(2) == 0 {
		c.runLocked(func() { earlier = drawElement(c.random, c.getLog().versions...).refs })
	}
	c.fetchInto(ctx, earlier)
}

// fetchInto requires a complete pack, unless a listed value was pruned or the repository was deleted meanwhile.
func (c *client) fetchInto(ctx context.Context, localRefs refMap) {
	refs, ok := c.listRefs(ctx)
	if !ok || len(refs) == 0 {
		return
	}
	expected, local := c.model.getReachable(refs), c.model.getReachable(localRefs)
	arguments := slices.Concat([]string{"thin-pack", "ofs-delta", "no-progress"}, formatIDs("want ", refs), formatIDs("have ", localRefs), []string{"done"})
	request, packets := c.sendCommand(ctx, "fetch", arguments)
	if request.isLost || request.err != nil {
		if !request.failedOnAbsentObject(expected) && !c.reportsCreatedTarget(request) {
			c.checkError(request, checkFetchable)
		}
		return
	}
	c.recorder.incrementCount("reply: pack")
	_, _, headerErr := packets.ReadLine()
	data, readErr := io.ReadAll(protocol.NewSidebandReader(packets, io.Discard))
	content, parseErr := c.objects.parsePack(data, local, nil)
	if err := errors.Join(headerErr, readErr, parseErr); err != nil {
		c.recorder.reportViolation(checkSelfContained, "%s returned an invalid pack: %v", request.description, err)
	} else if missing := c.objects.listObjects(expected.subtract(local).subtract(content.objects)); len(missing) > 0 {
		c.recorder.reportViolation(checkFetchable, "%s returned a pack without %v", request.description, missing)
	}
}

func formatIDs(prefix string, refs refMap) (lines []string) {
	for _, id := range slices.Compact(slices.SortedFunc(maps.Values(refs), object.ID.Compare)) {
		lines = append(lines, prefix+id.String())
	}
	return lines
}
