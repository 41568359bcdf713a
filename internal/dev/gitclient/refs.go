package gitclient

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
)

// maxUncompressedCommandSize is the size above which stock git compresses a fetch request.
const maxUncompressedCommandSize = 1024

// Ref is one line of an ls-refs response.
type Ref struct {
	Name string
	// ID is zero for an unborn HEAD.
	ID object.ID
}

// ListRefs makes the requests of git ls-remote in protocol v2. It returns the
// refs that start with one of prefixes, or all refs if there is none.
func (c *Client) ListRefs(ctx context.Context, repository string, prefixes ...string) ([]Ref, error) {
	if err := c.requestAdvertisement(ctx, repository, uploadPackService, checkCapabilities); err != nil {
		return nil, err
	}
	arguments := appendLines(nil, "peel", "symrefs", "unborn")
	for _, prefix := range prefixes {
		arguments = pktline.AppendLine(arguments, "ref-prefix ", prefix)
	}
	var refs []Ref
	err := c.sendAndRead(ctx, encodeCommand(repository, "ls-refs", arguments), func(body io.Reader, isGzip bool) (err error) {
		refs, err = c.listings.readListing(body, isGzip)
		return err
	})
	return refs, err
}

// readRefs makes two allocations of exact size for a listing of any length: the names share one string.
func readRefs(packets *pktline.Reader) ([]Ref, error) {
	lines := listingBuffers.Get().(*bytes.Buffer)
	defer listingBuffers.Put(lines)
	lines.Reset()
	lineCount := 0
	_, err := readSection(packets, func(line []byte) error {
		lineCount++
		lines.Write(line)
		return lines.WriteByte('\n')
	})
	if err != nil {
		return nil, err
	}
	refs := slices.Grow([]Ref(nil), lineCount)
	for line := range strings.Lines(lines.String()) {
		ref, err := parseRef(strings.TrimSuffix(line, "\n"))
		if err != nil {
			return nil, err
		}
		refs = append(refs, ref)
	}
	return refs, nil
}

func checkCapabilities(packets *pktline.Reader) error {
	isVersion2 := false
	err := readAdvertisement(packets, func(line []byte) error {
		isVersion2 = isVersion2 || string(line) == "version 2"
		return nil
	})
	if err == nil && !isVersion2 {
		return errors.New("server does not advertise protocol version 2")
	}
	return err
}

func parseRef(line string) (Ref, error) {
	value, rest, _ := strings.Cut(line, " ")
	name, _, _ := strings.Cut(rest, " ")
	if value == "unborn" {
		return Ref{Name: name}, nil
	}
	id, err := object.SHA1.ParseID(value)
	return Ref{Name: name, ID: id}, err
}

func appendLines(packets []byte, lines ...string) []byte {
	for _, line := range lines {
		packets = pktline.AppendLine(packets, line)
	}
	return packets
}

// sendCommand sends one protocol v2 command with the packets in arguments.
func (c *Client) sendCommand(
	ctx context.Context, repository, command string, arguments []byte, parse func(*pktline.Reader) error,
) error {
	request := encodeCommand(repository, command, arguments)
	request.parse = parse
	return c.sendRequest(ctx, request)
}

func encodeCommand(repository, command string, arguments []byte) exchange {
	header := pktline.AppendLine(nil, "command=", command)
	header = pktline.AppendPacket(header, agentCapability)
	header = pktline.AppendPacket(header, "object-format=sha1")
	header = append(header, pktline.DelimiterPacket...)
	body := [][]byte{header, arguments, []byte(pktline.FlushPacket)}
	compressed := len(header)+len(arguments)+len(pktline.FlushPacket) > maxUncompressedCommandSize
	if compressed {
		body = [][]byte{compressBody(body)}
	}
	return exchange{repository: repository, service: uploadPackService, body: body, compressed: compressed}
}

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
	return writer
}}

func compressBody(body [][]byte) []byte {
	var compressed bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&compressed)
	// Writes to a bytes.Buffer do not fail.
	for _, part := range body {
		_, _ = writer.Write(part)
	}
	_ = writer.Close()
	return compressed.Bytes()
}
