package uploadpack

import (
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// fetchRequest is the part of a fetch that is the same in every protocol version.
type fetchRequest struct {
	// format is the format of every ID in the request.
	format         object.Format
	wants, shallow []object.ID
	// limit.Excluded stays empty: excludedRefs must first be resolved.
	limit        revwalk.HistoryLimit
	excludedRefs []string
	filter       revwalk.Filter
	hasFilter    bool
	// firstHaves holds the haves of the first round, if those arrive with the wants.
	firstHaves []object.ID
	// waitsForDone means that the client asks which of its commits the repository has.
	waitsForDone bool
	// offeredTips holds the commits whose history the client downloads from the store.
	offeredTips []object.ID
	// agent is the value of the client's capability of that name.
	agent string
	packOptions
}

// mayOmitShallow reports go-git, which names its shallow commits only in a fetch with a depth.
func (r *fetchRequest) mayOmitShallow() bool { return strings.HasPrefix(r.agent, "go-git/") }

// packOptions selects the encoding of the response.
type packOptions struct {
	isThin, usesOffsetDeltas, includesTags, isQuiet bool
	// sidebandSize is the size of the largest packet, or 0 to send a bare pack.
	sidebandSize int
}

func (r *fetchRequest) limitsHistory() bool {
	return r.limit.Depth > 0 || r.limit.Since > 0 || len(r.excludedRefs) > 0
}

// isDepthOneFetchOf reports whether the request is for commit alone, with depth 1.
func (r *fetchRequest) isDepthOneFetchOf(commit object.ID) bool {
	return r.limit.Depth == 1 && !slices.ContainsFunc(r.wants, func(want object.ID) bool { return want != commit })
}

// mayNeedOnlyHead reports a clone of depth 1, or one that may be a partial clone's request for missing objects.
func (r *fetchRequest) mayNeedOnlyHead(head object.ID) bool {
	return r.limit.Depth == 1 && len(r.shallow) == 0 || r.hasFilter && !r.limitsHistory() && !slices.Contains(r.wants, head)
}

// setFlag applies a v0 capability or a v2 argument, and reports whether it knows name.
func (r *fetchRequest) setFlag(name string) bool {
	switch name {
	case "thin-pack":
		r.isThin = true
	case "ofs-delta":
		r.usesOffsetDeltas = true
	case "include-tag":
		r.includesTags = true
	case "no-progress":
		r.isQuiet = true
	case "deepen-relative":
		r.limit.IsRelative = true
	case "side-band":
		r.sidebandSize = max(r.sidebandSize, protocol.SidebandPacketSize)
	case "side-band-64k":
		r.sidebandSize = protocol.Sideband64kPacketSize
	default:
		return false
	}
	return true
}

// parseArgument parses a line of the form "<name> <value>".
func (r *fetchRequest) parseArgument(line string) (err error) {
	name, value, _ := strings.Cut(line, " ")
	switch name {
	case "want":
		r.wants, err = r.appendID(r.wants, value)
	case "shallow":
		r.shallow, err = r.appendID(r.shallow, value)
	case "deepen":
		var depth int64
		depth, err = parseNumber(name, value) // 0 means "no limit".
		r.limit.Depth = int(min(depth, revwalk.InfiniteDepth))
	case "deepen-since":
		r.limit.Since, err = parseNumber(name, value)
		r.limit.Since = max(r.limit.Since, 1) // 0 would mean "no limit".
	case "deepen-not":
		r.excludedRefs = append(r.excludedRefs, value)
	case "filter":
		err = r.parseFilter(value)
	default:
		err = newUnexpectedLineError(line)
	}
	if err == nil && r.limit.Depth > 0 && (r.limit.Since > 0 || len(r.excludedRefs) > 0) {
		return newRequestError("deepen cannot be combined with deepen-since or deepen-not")
	}
	return err
}

func (r *fetchRequest) appendID(ids []object.ID, text string) ([]object.ID, error) {
	id, err := r.format.ParseID(text)
	if err != nil {
		return nil, newRequestError("%w", err)
	}
	return append(ids, id), nil
}

func (r *fetchRequest) parseFilter(specification string) (err error) {
	if r.hasFilter {
		return newRequestError("the request has more than one filter line; use combine:<filter>+<filter>")
	}
	r.hasFilter = true
	if r.filter, err = revwalk.ParseFilter(specification); err != nil {
		return newRequestError("%w", err)
	}
	return nil
}

func parseNumber(name, text string) (int64, error) {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < 0 {
		return 0, newRequestError("invalid %s %.40q: expected a non-negative integer", name, text)
	}
	return value, nil
}
