package gitclient

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// FetchOptions selects the objects of a fetch or clone.
type FetchOptions struct {
	// Depth limits the history; 0 selects all of it.
	Depth int
	// Filter is a partial clone filter such as "blob:none".
	Filter string
	// IsSelfContained refuses a thin pack.
	IsSelfContained bool
	// Output receives the pack if it is not nil.
	Output io.Writer
}

// FetchRequest is one protocol v2 fetch.
type FetchRequest struct {
	Wants, Haves []object.ID
	FetchOptions
}

// FetchResult describes a received pack whose checksum is correct.
type FetchResult struct {
	ObjectCount int
	PackSize    int64
	// Shallow holds the commits whose parents the server omitted.
	Shallow []object.ID
}

// CloneResult is the answer to a clone.
type CloneResult struct {
	Refs  []Ref
	Wants []object.ID
	FetchResult
}

// Clone makes the requests of git clone. As in git, a depth selects only the
// branch of HEAD, and an empty repository sends no fetch.
func (c *Client) Clone(ctx context.Context, repository string, options FetchOptions) (CloneResult, error) {
	refs, err := c.ListRefs(ctx, repository, "HEAD", "refs/heads/", "refs/tags/")
	if err != nil {
		return CloneResult{}, err
	}
	result := CloneResult{Refs: refs}
	if options.Depth == 0 {
		result.Wants = make([]object.ID, 0, len(refs))
	}
	for _, ref := range refs {
		switch {
		case ref.ID.IsZero():
		case options.Depth == 0:
			result.Wants = append(result.Wants, ref.ID)
		case ref.Name == "HEAD":
			// git wants both HEAD and the branch that it points to.
			result.Wants = append(result.Wants, ref.ID, ref.ID)
		}
	}
	if len(result.Wants) == 0 {
		return CloneResult{Refs: refs}, nil
	}
	result.FetchResult, err = c.Fetch(ctx, repository, FetchRequest{Wants: result.Wants, FetchOptions: options})
	return result, err
}

// Fetch sends the fetch command. With request.Haves it negotiates for one round,
// and sends "done" in a second request if the server is not ready by then.
func (c *Client) Fetch(ctx context.Context, repository string, request FetchRequest) (FetchResult, error) {
	var result FetchResult
	parse := func(packets *pktline.Reader) error { return result.readResponse(packets, request.Output, c.hashes) }
	arguments := request.encodeArguments()
	if len(request.Haves) > 0 {
		if err := c.sendCommand(ctx, repository, "fetch", arguments, parse); !errors.Is(err, errNoPack) {
			return result, err
		}
	}
	err := c.sendCommand(ctx, repository, "fetch", appendLines(arguments, "done"), parse)
	return result, err
}

// FetchMissingBlobs makes the requests of a partial clone's lazy fetch. output may be nil.
func (c *Client) FetchMissingBlobs(ctx context.Context, repository string, blobs []object.ID, output io.Writer) (FetchResult, error) {
	if err := c.requestAdvertisement(ctx, repository, uploadPackService, checkCapabilities); err != nil {
		return FetchResult{}, err
	}
	return c.Fetch(ctx, repository, FetchRequest{Wants: blobs, FetchOptions: FetchOptions{Filter: "blob:none", Output: output}})
}

// PrepareFetch returns a function that fetches wants. It encodes the request once, which is costly for many of them.
func (c *Client) PrepareFetch(repository string, wants []object.ID) func(context.Context) (FetchResult, error) {
	encoded := encodeCommand(repository, "fetch", appendLines(FetchRequest{Wants: wants}.encodeArguments(), "done"))
	return func(ctx context.Context) (result FetchResult, err error) {
		request := encoded
		request.parse = func(packets *pktline.Reader) error { return result.readResponse(packets, nil, c.hashes) }
		err = c.sendRequest(ctx, request)
		return result, err
	}
}

func (r FetchRequest) encodeArguments() []byte {
	const idPacketSize = pktline.HeaderSize + len("want \n") + 40
	var arguments []byte
	if !r.IsSelfContained {
		arguments = appendLines(arguments, "thin-pack")
	}
	arguments = appendLines(arguments, "no-progress", "ofs-delta")
	if r.Depth > 0 {
		arguments = appendLines(arguments, "include-tag", "deepen "+strconv.Itoa(r.Depth))
	}
	if r.Filter != "" {
		arguments = appendLines(arguments, "filter "+r.Filter)
	}
	arguments = slices.Grow(arguments, (len(r.Wants)+len(r.Haves)+1)*idPacketSize)
	return appendIDs(appendIDs(arguments, "want ", r.Wants), "have ", r.Haves)
}

func appendIDs(packets []byte, prefix string, ids []object.ID) []byte {
	for _, id := range ids {
		packets = pktline.AppendHeader(packets, len(prefix)+hex.EncodedLen(len(id.Bytes()))+len("\n"))
		packets = append(hex.AppendEncode(append(packets, prefix...), id.Bytes()), '\n')
	}
	return packets
}

var errNoPack = errors.New("fetch response has no packfile section")

func (r *FetchResult) readResponse(packets *pktline.Reader, output io.Writer, hashes *hashMemo) error {
	for {
		kind, header, err := readLine(packets)
		switch {
		case err != nil:
			return err
		case kind != pktline.Data:
			return errNoPack
		case string(header) == "packfile":
			return r.readPack(protocol.NewSidebandReader(packets, io.Discard), output, hashes)
		}
		if kind, err = readSection(packets, r.parseSectionLine); err != nil {
			return err
		} else if kind != pktline.Delimiter {
			return errNoPack
		}
	}
}

func (r *FetchResult) parseSectionLine(line []byte) error {
	value, found := strings.CutPrefix(string(line), "shallow ")
	if !found {
		return nil
	}
	id, err := object.SHA1.ParseID(value)
	if err != nil {
		return fmt.Errorf("shallow line: %w", err)
	}
	r.Shallow = append(r.Shallow, id)
	return nil
}
